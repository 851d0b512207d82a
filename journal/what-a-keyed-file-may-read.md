# What a keyed file may read

## The problem

Each statement of a keyed file commits by itself. One that read a staging table could get another day's rows, after a retry or when two
days overlapped, and spend its key on them.

## Options

| Option | Why it lost or won |
|---|---|
| Run the staging step again | Its key would commit twice |
| Read the table as of the version that the file left | Right for staging. But a file that appends a day and then rebuilds a summary would put an old summary over a newer one |
| Refuse unless the table still has that version | Simple, but it stops a backfill whose days each overwrite and read their own partition |
| Refuse if another commit has touched the data files that the statement reads | Chosen. It is the test that already finds conflicts |

None was timed. A commit's summary already names the versions that it made, and each snapshot states its version, so this needs no new
format and covers keys that 0.5.0 spent.

## The rule

- A table that the file created must still be that table, and a view must still have its query.
- If the file creates, overwrites or empties a table, before or after the statement, no other commit may have added or removed a file
  that the statement reads. Two days' appends can share one snapshot, so added files are also told apart by their job's folder.
- Otherwise others may add rows, but may not remove files from the partitions that the file wrote.
- A materialized view that the file refreshed after filling a table must still have that refresh's rows.
- A rename counts as a read of the whole table.
- `UPDATE`, `DELETE` and `MERGE` may read their own table freely, since they take its rows nowhere else.

A table that the file only renames into place is not checked, since no commit says which table a rename moved. Rows that were
there before the file's first write are not refused either, even if it empties the table afterwards: a file that drains an inbox looks the same.
