# Deleting the files of tables

## The problem

No file of a table was ever deleted, so a user's rows could not be erased. An expiry may release millions of files,
a query may read them for days, and a log or a bucket may go back in time meanwhile. The scheduler parses no
Iceberg, and all that it holds needs a bound. [docs/internals/catalog.md](../docs/internals/catalog.md#deleting-files) has the result. Only
the chosen designs were built, and the others lost on reasoning.

## Who names the files

| Option | Against |
|---|---|
| Keys in the log | A million take 80 MB in every snapshot |
| List the table's folders, and delete what no snapshot names | A listing can't tell an orphan from a file that is about to be committed |
| `DROP` runs a job that reads the metadata | A table with damaged metadata could not be dropped, and a view would need a worker |
| **An expiry writes lists, and each copy names the entry's previous one** | A `DROP` reads each of its table's copies twice, one after the other |

So the log holds three versions for each entry: released, closed and deleted. Many expiries share that record, and a
reader holds up only those after its version. A pin is of a version and not of a snapshot, since the scheduler knows
no snapshots. It is coarser, but a job's transaction already names it.

Refusing old plans as soon as an expiry is served would be simpler than closing versions by a record. But a view
that is refreshed often would then send its readers back to plan again and again.

A first sketch deleted each head whose version is below the closed one. After an accepted loss an entry's version
jumps and its head stays, so that would delete a pinned head. A copy now names the head that it replaced.

## Deletion makes a rebuild harder

A rebuild used to go back to the last commit after which nothing is missing. With deletion, one rotten file of table A
would take it back to before table B's expiry. There B lacks files too, so it would go on back to before B was made.
And a paused leader may still send the deletes of a commit that the rebuild gives up.

| When a release follows the missing file | Against |
|---|---|
| Go back anyway | The above. `CUT_ACROSS_RELEASE` in `releases.pml` loses a live file |
| Roll back only the damaged table | Half a transaction stays, and that table's own expiry has the same trouble |
| Drop the damaged table | Ten years of rows go for one file |
| **Keep every commit, and tell the operator that the table is damaged** | Somebody must mend it, as for rot without any loss |

If the release's own copy is lost, nothing tells of it. So heads are deleted first, and a rebuild checks every head.
Each delete also asks for that copy and the newest marker first, so that it does nothing on an older disk.

Two gaps remain. That question and the delete are two requests, as for [the sweep](bugs/sweep-reaches-another-disk.md).
And if an earlier copy is missing, `--give-up-commits` gives up a release whose copy is there. A delete of a paused
leader could then still land, until its marker is tidied away.

## Bounds of the rebuild

It read every copy that was ever written, and held their names. It now starts from a summary. The price is that files
from before that summary are not checked. Starting from the last but one leaves at least 1,000 commits that
are. A cluster whose history holds fewer jobs writes summaries more often, which is how tests reach them. If all summaries are
lost, the rebuild still replays every copy.

At first the older marks were skipped too, and the simulator's partial buckets were made to keep them. A second reader saw that this hid a broken promise: a restored
bucket that lacked one mark would commit that key again. The rebuild now reads each older copy once for its keys, a thousand names at a time, and the simulator
loses marks again. So its memory is bounded, but its time grows with the commits.

Released files are missing by right, and may be millions. A count or a sum of hashes would need no memory, but a key that
is released twice would look like damage. The rebuild instead holds 100,000 missing keys, clears them against the later lists,
and takes another pass for the next.

An old log may show a job as running that committed before the summary. Failing it would sweep a live table's files, so it
is forgotten. The first version forgot only unfinished jobs. The simulator found a reservation that expired while the
loss awaited its operator, and whose job had committed in the lost history.

## Three gaps that were closed later

**A paused leader could delete a live file.** It checks the disk and then deletes. If a copy from before the releasing commit went missing meanwhile,
`--give-up-commits` went back to a state that needed the file. No token can stop a late delete, so each deletion now waits for a summary that has its
commit, and a rebuild starts from that if a copy is missing. It costs one more summary for each round of deletions, and a release waits 5 s for its round.

**A list could release another table's file,** since job code writes it. A listed object now goes only if one of that entry's commits added it. The price is
a walk through the table's copies, back to the oldest file that is released, and a lost copy keeps the older files for good. This guards against bugs only:
job code has the bucket's keys, and a list can still name a live file of its own table. Mayfly's own lists were not seen to do so.
`UpkeepTest.racingJobsLeaveTheRowsOfTheirOrderOfCommitsAndNoGarbage` compares a table's files with those of its snapshots after each expiry, and passed with
`-Dmayfly.racingSteps=600 -Dmayfly.seed=100`. A second task that checks the list would be job code too.

**Files from before the summary were not checked.** `EarlierObjects` now follows each table's copies back, and clears the missing files against its later lists.
Such a file leaves its table damaged, and costs no commit. The simulator's partial buckets now lack files of any age. Eight tables are walked at once, but
one table's copies are read in turn, since each names the one before. That is dear. With a table of 10,000 commits, `accept-loss` took 42 s with no latency, and had not
ended after 23 minutes under `--profile aws`. One pass over the listed copies, many at a time, should mend that, but it needs one bound on memory for all tables, and is not built.

## With 10,000 tables

These are medians of nine, in seconds, under `--profile aws`, with everything on four cores of a busy machine.

| | `CREATE` | `INSERT` | `SELECT` | `DESCRIBE` | `GRANT` | `DROP` | Counting all tables |
|---|---|---|---|---|---|---|---|
| 9 tables | 0.62 | 1.00 | 2.87 | 0.07 | 0.53 | 0.47 | 0.03 |
| 10,009 tables | 0.59 | 0.92 | 2.83 | 0.08 | 0.59 | 0.53 | 0.15 |

The `SELECT` includes fetching and removing its result. `accept-loss` on an emptied log took 12 s. Creating the tables took 90
clients 654 s, so the whole catalog takes about 15 commits a second, most likely because copies are written one after the other.
That run also showed that a busy cluster tidies a marker away within seconds. A long deletion would have started again and
again, so it now goes on beside the next marker.

## Shares

A fixed share must be large for a team that has 10,000 tables under one user, and then a few users fill the catalog. Letting
each hold as much as stays free gives the first a half and the second a quarter, and needs no setting. An entry counts against
the user who made it larger and not its owner, since anyone can give an entry away.

## Outputs and tables

`prune` deletes the folder of the job that a damaged manifest is named after. Whoever had the bucket's keys could name a
table's job. Such jobs now have ids of their own form, which no manifest's key can hold. In turn, a list of released
objects reaches only folders of that form. It can still name another table's file, so it takes a trusted user's code to write one.
