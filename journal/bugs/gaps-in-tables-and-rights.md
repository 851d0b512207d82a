# Gaps in tables and rights

These are **open**, and have no test. Their authors and testers, which were models, found them.

| Gap | Cause | What could mend it |
|---|---|---|
| A user with no rights can spend any key | A key belongs to the whole catalog, and a write that has nothing to do spends it too | Keys for each user, but a retry by a colleague would then commit twice. The access log shows who spent one |
| An old disk that comes and goes within a key's lookup hides its mark | The checks before and after both see the right disk. This is by reading | A witness beside each read would only narrow the gap. One listing would have to show both, and a listing may leave a mark out |
| After a `REVOKE` and then a `DROP` of the table, the owner of a materialized view can read its old rows again, and pass them on by making a table of that name | The grants go with the table, and a new table of its name counts as its successor. This is by reading | Keep a dropped table's grants for as long as stored rows come from it |

[Trino's dialect](../../docs/reference/trino-dialect.md) lists the answers that still differ.
