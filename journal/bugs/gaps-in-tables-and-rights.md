# Gaps in tables and rights

These are **open**, and have no test. Their authors and testers, which were models, found them.

| Gap | Cause | What could mend it |
|---|---|---|
| A user with no rights can spend any key | A key belongs to the whole catalog, and a write that has nothing to do spends it too | Keys for each user, but a retry by a colleague would then commit twice. The access log shows who spent one |
| An old disk that comes and goes within a key's lookup hides its mark | The checks before and after both see the right disk. This is by reading | Nothing was tried |
| A paused leader can delete a live file after commits were given up | It checks the disk and then deletes. A copy must be missing too. This is by reading | Nothing was tried |
| After a `REVOKE`, the owner of a materialized view can open its old rows again, by replacing a plain view that it reads or by making a table with the old one's name | Stored rows are judged by what their query's names mean now. A name that means nothing closes the view to others, and no refresh stores rows that the owner may not read, so the owner could have copied these rows anyway | Each refresh could log the ids of the tables that it read |

[Trino's dialect](../../docs/reference/trino-dialect.md) lists the answers that still differ.
