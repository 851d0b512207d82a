# A keyed file is one transaction

## The problem

Up to 0.6.0, the statements of a keyed file committed one by one, under the keys `K`, `K#2` and so on. A retry or an
overlapping day then met a file that was half applied, and about 3,000 lines guessed which tables were scratch tables
and which were summaries ([what a keyed file may read](what-a-keyed-file-may-read.md), [keeping newer
work](keeping-newer-work.md)). Each round of fixes added a case. A tester, which was a model, then showed two failures
that needed no fault. Overlapping days of one file all succeeded, and their tables matched no serial order. And a late
day committed its facts, was refused at its summary, and stayed so. No further case could mend the first, since nothing
compared what one statement had read with what a later one wrote.

## Who owns the private files

A statement must be planned from the rows that the one before wrote: its scan needs their files, bounds and sizes. So a
transaction can't be planned at once, and its files exist for a long time before any commit names them.

| Option | Why it lost or won |
|---|---|
| Each statement is a job that ends without a commit, and a logged transaction pins those jobs | A commit could then name other jobs' objects. The seal, the check before it, the sweep, the key, the pins, a cancel, the limits and an accepted loss would each need a second owner |
| Each statement's job resumes the one before, and so takes over its folder | It needs no new record, but each job repeats all earlier stages in its plan, and an ordinary step would look like a failure |
| Inline each statement's query into the later ones | `MERGE` and `UPDATE` work on files and positions, and an inlined query runs twice, with other random numbers |
| Plan the later statements on a worker | Workers have neither Calcite nor the catalog |
| **One job, to which the client adds stages** | All files are segments of one job, so everything in the first row already works. The log needs one field on the submit record, and the seal nothing |

The scheduler knows only that a job is *open*, which stage each phase starts at, and who may add the next
(`PhaseRules`). A private head is made by an ordinary stage, and is just its last segment. `verify/models/phases.pml`
checks the rules in 589 states. It shows that a loss must end the job already while the job waits for its next phase,
since the client may have read the result.

A phase takes statements until one needs an earlier one's rows. So a `BEGIN` that 0.6.0 accepted is still one plain job,
also at level 6, and a single statement takes the path that it took before.

## The net commit

Publishing the private head itself would be simplest, but only while nobody else commits. It would also publish every
file that the transaction replaced. `NetCommitter` instead takes the difference between the first snapshot and the last
private one, and adds it to the current head as one snapshot. Each private snapshot's summary carries what its statement
read and replaced, because a `MERGE`'s range of keys and an overwrite's partitions are known only on the worker.

A table whose difference is empty keeps its head, but is still checked for conflicts and rights. My first thought was to
leave it out of the writes. Then a `DELETE` that finds nothing would make its table a mere read, and two files could each
miss the other's write.

A transaction that only appends to a table passes over other appends that have used none of its tables. Each snapshot
says what its statement has used. That has to include the other tables that the statement *wrote*: an append that comes
with an overwrite of our summary can't be ordered after us.

## The one guard

A resume, or a send under a key that has failed, is refused if others have changed what it overwrites, deletes, drops,
renames or rolls back. The exceptions for summaries, staging tables and partitions that a statement reads are gone. That
has a price, which the old scenarios show:

| Scenario | 0.6.0 | Now |
|---|---|---|
| A stopped run's staged rows, in 13 shapes of file | The next day was refused, or in one shape loaded them | The next day runs |
| A late day whose summary a later day has rebuilt | It ran if the summary was one plain `SELECT`, and was otherwise left half applied | It is refused whole, and runs with `--replace-newer` |
| A late day that swaps tables by renames, or has its day in a template | It replaced newer rows | It is refused |
| A retry that overwrites partitions which it reads | It ran | It is refused, and runs with `--replace-newer` |
| An overwrite that stamps its rows with `now()` and meets a conflict | It was tried again | It is refused, and runs with `--replace-newer` |

The last row is the one that I like least. A try keeps the first one's clock, so that an hourly job does not load another
hour, and with an old clock it may not replace newer rows. Telling a stamp from a cut-off needs the analysis that has
gone.

The notes of a failed send used to leave with its job, after about one night at the target's load. The leader now stores
them in the bucket as the job ends, and again before it forgets the job. I first stored them only then, believing that
a lost log's notes are passed over anyway. That is so only if commits were lost too. The report of the failure does not
wait for that write, so a log that is lost within that moment still takes the notes with it.

## A sender that has gone

An open job holds its key. If it waited for ever, a workflow's retry would join it and hang. Failing it as a conflict
would throw its work away, and leave a statement that could still commit. So the leader fails it and keeps its work, once
it waits for a phase and its sender has been silent for 20 s. A send that had joined it then takes its place.

## What went wrong on the way

- A transaction that only creates tables pins nothing, so its first phase went out with no transaction at all. The leader
  never admitted it, and its commit stage waited for ever. `RandomFilesTest`, which compares random files with the same
  statements run in turn, found that with its very first statement.
- Each phase numbers its statements from zero, so two phases that read one file shared its limit on bad records.
- A kept planning task would have counted the later phases' stages as its own plan, for a resume to inherit. I found
  this and the last by reading.

A tester, which was a model, then found eight more in its first half hour:

| Find | Fix |
|---|---|
| A plain `CREATE TABLE` under a temporary table's name made another temporary one, and stored nothing | It is refused, and so is any use of that name after its transaction |
| A step stored the id of a private snapshot, from `$snapshots` | That read is refused |
| A retry replaced newer rows after the log was lost | The notes are stored as the job ends |
| A query's `--retry` missed a late file of a step that also read a temporary table | Such a step counts as reading all of its other tables |
| A refused retry noted what it found under a name that the first send lacked, and so passed when it was sent again | Only the first failed send's notes count, and its time stands for every other name |
| A send that failed in planning had room for two names' notes, and a time sees no replaced view or renamed table | It leaves as many closings as its notes need |
| A retry dropped a column that others had written since | A dropped column counts as all of the table's rows |
| An overwrite of an empty partition passed for a load, so a transaction that had read that partition doubled its rows | Its snapshot names its own table as used |

Time still stands for a name that the first send did not write, as in a mended file or under `DROP SCHEMA … CASCADE`. The
cure is for each entry to know the place in the catalog at which it got its name.

## What is left

[Later work](gateways-drive-statements.md) has ended all of this, and the faults of the guard above.

The client still drives the phases, so a detached file needs its command until the last is planned. All the state that
it holds follows from the first listing of the catalog and the phases' last segments, so a gateway could take over once
that listing is stored. The job's notes and recipe are still in the first line of its source, since a 0.6.0 scheduler
must be able to read them below level 7.

A tester found that each phase listed plain files anew, so that a load log could name a file which was never loaded.
Ending the try on any difference would starve a file whose folder is always being filled. The first fix let each folder keep
the files of its first listing. That was wrong: the tester then had one put add to two folders, of which an earlier phase had
read one, and a statement saw half of that put. Now an earlier listing is used whole if it has all that a later phase needs.
Otherwise the new one is used, and the transaction fails if they differ where both looked. The tester has not tried that.
Two spellings of one location are still listed apart.

One of the tester's finds is open. The client and the scans read private objects as plain inputs, so the leader never learns that storage has lost one.
The job fails instead of computing it again. If the client needs that object, each retry inherits the broken work
until the failed job is cancelled.
