# Gaps in tables and rights

These are **open**, and have no test. Their authors and testers, which were models, found them.

| Gap | Cause | What could mend it |
|---|---|---|
| A user with no rights can spend any key | A key belongs to the whole catalog, and a write that has nothing to do spends it too | Keys for each user, but a retry by a colleague would then commit twice. The access log shows who spent one |
| An old disk that comes and goes within a key's lookup hides its mark | The checks before and after both see the right disk. This is by reading | Nothing was tried |

[Trino's dialect](../../docs/trino-dialect.md) lists the answers that still differ.
