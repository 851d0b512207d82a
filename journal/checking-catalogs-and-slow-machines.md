# Checking attached catalogs, upkeep, scratch buckets and slow machines

Two testers, both models that had written none of the code, read it and ran real processes for about an hour, while it was still changing.

## What they found

| Find | State |
|---|---|
| After a failure in planning, a keyed retry overwrote Spark's fast-forward, roll-back or swapped table | Fixed |
| A colleague's or an administrator's retry erased newer rows, in Mayfly's own tables too | Fixed |
| After a roll-back and an expiry, a retry overwrote the restored rows, in own tables too | Fixed. The fix refused a sound retry after an earlier roll-back, which is [fixed too](bugs/earlier-roll-back-gets-a-retry-refused.md) |
| `--retry` missed a change of an attached table | Fixed |
| Resumed work committed files that lay in another table's folder | Fixed |
| `--explain` of a `CREATE TABLE` created it at the other catalog | Fixed |
| Spark's `CREATE OR REPLACE` during a request blocked the table until an administrator acted | Fixed |
| `ADD COLUMN` in a transaction failed, since a class that workers read had come to name Iceberg's types | Fixed, and a test now looks at every such class |
| [Upkeep](upkeep-without-a-timer.md) passed over a role's table, could be billed to another user, and stopped for an hour after a conflict | Fixed. No tester ran the role's case again |
| Upkeep gets an output's `--retry` refused | [Fixed](bugs/upkeep-gets-an-outputs-retry-refused.md) |
| One shut scratch bucket stopped the sweep of the others, one sick bucket failed a job, and erased rows stayed in them after a restart | Fixed |

Their other runs gave no wrong row. They had 1,881 keyed commits beside Spark behind a lying proxy, 172 held races, 15 restores, about 350 jobs of upkeep, 49 faults of schedulers with 26 hand-overs,
72 queries with damaged scratch objects or lost workers, 262 odd text tables, 23 set-ups of certificates, and the upgrade from 0.6.0 and back.

They did not try equality deletes, OAuth or signed requests, a takeover of a bucket, five schedulers, a name with several addresses, a crowd of workers, or the page in a browser. Neither confirmed that a twin or an early merge had fired.

The counter of each operator's rows broke materialized views and some windows for a while, since two operators cast their inputs. I had run only the nearest tests.

## Tests that changed

| Test | How | The second reader |
|---|---|---|
| `RefreshTest` | It forces its level of mergers, and no longer tries seeds. A second case has the old costs, with 120 ids for 600 | Found its early merges gone, hence that case |
| `DialTest` | Four expectations follow the worker's new timers, and one waits 1,250 ms for 500 | Found one weaker, so later dials have a test of their own |
| `LateAnswersTest` | It no longer asserts that a client stays with one address | Slightly looser |
| `BoundariesTest` | A worker may load BoringSSL's bindings | Slightly looser |
| `StrayReadTest`, another spool | Its fault no longer fired once sorts spilled in fewer objects, so it checks twelve seeds | As strict |

Many new tests of attached catalogs, scratch buckets and slow leaders were not seen to fail without their change.

## Leads

These were not shown. The [first](bugs/accept-loss-takes-over-a-tables-upkeep.md) and the [last](bugs/attached-table-stays-its-creators.md) later were.

- The expiry of `accept-loss` may make the administrator the user of a table's upkeep, and a restored table's retention may expire its history at once.
- An attached catalog's prefix must not overlap a scratch bucket. That refusal has no test.
- In nine slowdowns the leader did not hand over within 14 s, perhaps because the others had just handed over themselves.
- Two queries failed for memory on workers of 400 MB, which was not compared with 0.6.0.
- A schema's grant option can't grant an attached table that has no entry yet.
