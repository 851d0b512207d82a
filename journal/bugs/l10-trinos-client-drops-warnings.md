# Trino's Python client, and so dbt, dropped the warnings of a write

**Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it showed.** `cursor.warnings` was empty after a repeat, and dbt showed plain success for a model that had left out bad records.

**Cause.** That client keeps only the warnings of the first response, which came before anything was planned. dbt shows only a statement's update type and count.

**Fix.** For that client, a keyed write's first response waits for a planner to look up the key, which starts nothing. For dbt, the update type carries the warnings.
The example's macros raise them for every statement, since an incremental model reads its input in one whose outcome dbt does not show.

| Other way | Why not |
|---|---|
| Run the statement before the first response, or redirect until it has ended | The client sends its statement again if that response is lost, so a write with no key would run twice |
| Look up the key without a planner | A colleague's key counts by the statement's hash, which takes the parser |
| Put warnings in every client's update type | Programs compare it with `INSERT` |
| Let the table own the lists of bad records | They quote rejected values, which no `DELETE` could erase |

**Still open.** A first run's bad records are known only at its end, so that client has them only in `cursor.stats["warnings"]`. So it has a repeat that joined a running send, or that found no
planner in 10 s. A write keeps the count and no list. A load of no rows spends its key, as every write does: otherwise a late copy of it could still add rows after it had been reported as done.

Three prototypes were then run against a real cluster, the first two as a proxy before its gateway, with version 0.333 of that client. None was kept.

| Prototype | What happened |
|---|---|
| The first request is redirected, and its response is the statement's last | `cursor.warnings` had the bad records. But when that response was lost, the client sent the same bytes again, and the insert ran twice |
| The redirect also sets a cookie, which marks such a repeat | A lost response did no harm. But two cursors of one connection share their cookies, so two inserts were both confirmed and only one ran |
| The sweep spares a write's lists | They could be read. But nothing names them, so they stayed after `DROP TABLE`, with the rejected values. Keeping them needs an owner, an expiry, rights and a command, which is a new feature |

**Tests.** `test_trinos_client_has_the_warning_of_a_repeat`, which was marked as failing before, and `test_a_write_and_its_repeat_warn_of_bad_records` in the Python package.
`check_warnings` in `verify/examples/run` uses the real dbt, and `test_trinos_client_has_the_warning_of_bad_records` and `FindingsTest.aWriteKeepsItsListToo` are marked as expected to fail.

**Cost.** One more trip to a planner and the leader for each keyed write of that client.
