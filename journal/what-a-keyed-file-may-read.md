# What a keyed file may read

This describes 0.6.0. Since 0.7.0, [a keyed file is one transaction](a-file-is-one-transaction.md).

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

## The first rule

- A table that the file created must still be that table, and a view must still have its query.
- If the file creates, overwrites or empties a table, before or after the statement, no other commit may have added or removed a file
  that the statement reads. Two days' appends can share one snapshot, so added files are also told apart by their job's folder.
- Otherwise others may add rows, but may not remove files from the partitions that the file wrote.
- A materialized view that the file refreshed after filling a table must still have that refresh's rows.
- A rename counts as a read of the whole table.
- `UPDATE`, `DELETE` and `MERGE` may read their own table freely, since they take its rows nowhere else.

A table that the file only renames into place is not checked, since no commit says which table a rename moved. Rows that were
there before the file's first write are not refused either, even if it empties the table afterwards: a file that drains an inbox looks the same.

## The second rule

The first rule refused files that only share a table, which 0.5.0 ran. It took any `DELETE` or overwrite for a claim to the whole table, and any
rewritten data file for a change of the file's rows. [tables.md](../docs/reference/tables.md#several-statements) has the rule that replaced it.

| Option | Why it lost or won |
|---|---|
| Check only tables that the file creates or empties | A file that stages its day with `UPDATE settings … WHERE id = 1` would load another day |
| Call a table shared if the statement reads data files from before the file | The answer depends on how rows lie in files. A small shared table has one file, which every `UPDATE` rewrites |
| Compare rows in the client | It needs a bound, which one full data file passes |
| Let each statement claim only what it replaces, and compare rows with a query where files don't settle it | Chosen |

These were reasoned about, and none was timed. The query runs only where the first rule refused. It groups the rows of the data files that the file and
the others removed and added. An `UPDATE` that gives a row the values that it had leaves no trace there. If fewer rows differ than the commits reported, every row
of the rewritten files counts as the file's own.

A file is still refused if others have changed the very rows that it wrote, since staging by `UPDATE` is the same request. A statement that writes only to the table that it
reads is exempt, because whatever takes the rows from there is checked.

A rename is traced through the note in its job's source. A conditional `DELETE` claims its rows if the file also inserts or merges, in either order.

## A rule that was undone

For a while, a file that inserted, read and then emptied its table was refused if other rows were there, since a stopped run might have left them. That was a guess at
intent. It [refused sound files halfway](bugs/keyed-rebuild-is-refused-after-its-rename.md), and it missed leftovers that the file's own `DELETE` or `UPDATE` had rewritten.

## Staged rows

The reader can't tell leftovers from an inbox, but their writer can. A file that will remove what it adds says so in the snapshot's summary, under a hash of its key. While those data
files are live, that file has not ended.

| Option | Why it lost or won |
|---|---|
| Find the writer from each data file's folder, and read its job's source | A colleague may not read it, and the history forgets it |
| Refuse the statement that reads the marked rows | Both days are then stuck: day 5 has added its rows, so day 4's retry is refused too |
| Refuse the commit that would stage rows among them | Chosen. It can't race, and day 4 and then day 5 go on under their keys |

None was timed. Such an insert commits by itself, not in a group. Rows from a statement that was sent alone are not marked, since that is how an inbox is filled.

## Rows that a file may leave

A `DELETE` by a subquery, or by a condition that no bounds prove, may leave some of the file's rows. A mark on those would stop every later day for good.

| Option | Why it lost or won |
|---|---|
| Mark only what is surely removed | Built first. It missed those files, and every run id of over 16 characters |
| Ask whether the key of that `DELETE` has committed | The mark would have to hold a key and its statement's hash, for any reader of the table |
| Have the last `DELETE` say in its snapshot that the file has cleared up | Chosen. It makes a snapshot even if it finds no rows |

Such a `DELETE` counts only if the text ties it to the file's own rows, since a cleaning or a retention would otherwise hold up the next day behind a stopped one. A tester, a model, showed that the text is not enough: `WHERE day = $day - 90` and a cleaning by a subquery
marked a table of facts, and held up every later night. So the parameter must be the only constant, and such rows are marked only in a table that was empty. A file that reads only what it
deletes claims nothing, since bounds can't tell its long id from another run's. A mark also holds the table's name, so rows that a rename has put into place are ordinary ones.
