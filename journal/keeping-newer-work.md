# Keeping newer work

## The problem

The leader refused a resume that would undo newer work, by comparing the failed plan's writes with the catalog. That missed writes which
only the new plan had, everything after the heir's reservation, and changes of rows. A try after a conflict could also put an older
clock's rows over a newer one's.

## Where to check

| Option | Why it lost or won |
|---|---|
| In the leader, for every try | It drops the failed plan when the heir starts, so this needs a new field in the log. It parses no Iceberg, so it could only refuse a whole table |
| In planning alone | An `INSERT OVERWRITE` with no `PARTITION` does not know its partitions until its rows are written |
| In planning for names, and in the commit stage for rows | Chosen. Each plan notes the id and version under each name that it writes, in its recipe |

A wrong guess was that a `CREATE OR REPLACE` conflicts with an insert into the table that it replaces. It does so only if it reads that
table, so a resumed one now declares that read.

The leader's check stays, for programs that call `Submission.resuming` and for jobs that 0.5.0 left, which have no notes.

## Which clock

A refresh means "the query's rows now", so each try reads the clock anew. The conflict's time would not do, since a detached refresh may
be tried hours later. It reads the clock only after the view's head. That also covers a refresh at the end of a long file, which meets
no conflict at all.

For an overwrite, a new clock would silently load another day or hour, and the old one would undo newer rows. Those are two intentions
behind one request, so it is refused. A statement that reads its own table, as `UPDATE` and `MERGE` do, works on the rows that it finds,
and keeps its clock and its tries. Refusing those too [stopped ordinary upserts](bugs/upsert-that-stamps-its-rows-is-not-tried-again.md).

A `DELETE` and an `INSERT` in one transaction read their table, but the `INSERT` has not seen the rows. They are compiled under both clocks, and are tried again only if the two plans differ in
nothing but constant columns. Comparing only their filters would have missed `count(*) FILTER (WHERE seen <= now())`.

## Retries under a key

A new send of a failed key is checked against the failed job's notes, as a resume is. Two cases are left out. A send that arrives between two tries after a conflict would be refused while its
statement commits. And a table that a later statement of the file names is a staging table to the next day too, so every late retry of such a file would need a new key.
