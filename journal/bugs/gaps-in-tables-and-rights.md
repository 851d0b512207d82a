# Gaps in tables and rights

These are **open**, and have no test. Their authors and testers, which were models, found them.

| Gap | Cause | What could mend it |
|---|---|---|
| A user with no rights can spend any key | A key belongs to the whole catalog, and a write that has nothing to do spends it too | Keys for each user, but a retry by a colleague would then commit twice. The access log shows who spent one |
| An old disk that comes and goes within a key's lookup hides its mark | The checks before and after both see the right disk. This is by reading | A witness beside each read would only narrow the gap. One listing would have to show both, and a listing may leave a mark out |
| A statement that was planned on a materialized view's old rows, and is admitted or resumed after a refresh, is judged by where the new rows came from. Its user could read the old rows when it was planned | The catalog keeps only the last refresh's sources. This is by reading | Admit a read of a materialized view only at its newest version, so that no such job could be resumed after a refresh |
| If two tables behind one materialized view swap their names while it is refreshed, the rights on each count for the other's rows until the next refresh | The sources' names are recorded at the seal. This is by reading | Log each read's name as it was planned, which changes the log's format |
| An administrator's materialized view reads another's. While it is refreshed, the table behind the inner one is dropped and made again, and the inner one is refreshed. The outer one's readers then see the dropped table's rows | The seal copies the inner view's newest sources, not those of the version that was read. A tester reproduced it. With any other owner, the refresh is refused | Log the sources with each read, which changes the log's format. To close the outer view whenever the inner one has moved would also close it after any two refreshes that overlap |

[Trino's dialect](../../docs/reference/trino-dialect.md) lists the answers that still differ.
