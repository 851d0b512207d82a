# Committing to another catalog

## The problem

A firm could not move one job at a time, since Mayfly wrote only its own tables. Other engines commit through a REST
catalog, and leave a lost answer to the user, whose retry may then load the day twice. Public reports of Iceberg writers
show three ways to go wrong: a resend meets its own commit as a conflict, files are deleted after an unknown outcome, and
clean-up removes the try that won. The goal was Mayfly's promises at such a catalog, for at most a second more.

The log can't be the commit there. So the seal fixes a request that can apply only once, and the log then learns what
became of it.

## What makes a request apply once

| Option | Why not |
|---|---|
| Require the branch's snapshot | A roll-back makes that true again, and a late copy then undoes the roll-back. This is the model's `NO_NUMBER` |
| The REST specification's idempotency keys | They are optional, expire, and are kept in memory by Iceberg's own server |
| A mark in the snapshot's summary, as Flink has | It goes when the snapshot expires |
| **A new sequence number, and a property** | This was chosen. The number makes it apply once, and the property outlasts an expiry |

Iceberg does not check the number of a snapshot that has no parent, so a table with none first gets an empty one. At first
such a snapshot did not count as having taken our number either. A tester, which was a model, showed that every
`CREATE OR REPLACE` by Spark then needed an administrator. It counts now, since our snapshot and the property are looked for first.

A refused request is not yet harmless, since a roll-back may let a late copy apply. So the gateway takes its number with an
empty snapshot before the job makes another request. That snapshot goes on the main branch. One on no branch would disturb
nobody, but it would need a parent that may have expired, or an empty list that misleads a reader who travels to it.

If the rival's snapshot expires before a gateway looks, the outcome is hidden. An unchanged property would strongly suggest
that ours did not apply, but anyone may set a property, and a wrong guess loads a day twice. So an administrator decides.
It takes an expiry within moments of a commit, or gateways that are down for as long as the table keeps its snapshots.

## Where the request is kept

I first thought of an entry for each table, since rounds, copies and rebuilds then need no change. But an entry goes by
name, and a table that is renamed or attached twice would have two unsettled requests. So there is a *ledger* by UUID
beside the entries, which ordinary commits change. The seal is one such commit and the outcome another. The ledger holds
the request's bytes and its catalog's address, so that it can be settled after its job, its catalog's entry or the job's
folder has gone.

Success could be reported when the log has the outcome, which would save two trips to the store. A lost log would then
settle the request again, and might find it hidden. I kept the second round.

## After a restore

`accept-loss` keeps a request that either the log or the bucket has. If both go back together, only the table's property
shows it. The design asked that keyed writes then be refused. A write with no key would overwrite the property, and a
job that was running at the backup would commit again. So all writes are refused until an administrator adopts the commit.

The property's name has the cluster's id, so that two clusters can write one table. But a new cluster that takes a backup
over has another id, and would not have looked at its forerunner's property. So a commit's name also has a hash of the
attached catalog's entry, which a takeover keeps. That fails only if the catalog is attached anew as well.

The restore also rules out sweeping by the log. A restored log shows a job as running whose files the table already has, and
would delete them when the job ends. The model's `SWEEPS_BY_THE_LOG` finds that. My second idea was to sweep
the jobs that a leader had seen start, but a reservation in the backup can start in both histories. My third was to sweep
the unsent files of the attempts that a leader has granted, when their job ends. That passed 3,000 seeds, and failed one of them after a
change that drew new runs. A job was cancelled, the sweep's delete was delayed, a restore revived the job, and it committed the file
that the delete then took. `SWEEPS_UNSENT` now shows it. The cluster's own bucket is safe from this only because a restore
replaces it.

No wait closes that gap, since a backup of any age can revive a job. So a leader deletes only files that no checkpoint
named, after the last zombie. The price is that a failed job leaves all its saved files, which the table's owner removes
as orphans.

## Where the files are written

Workers could write into the job's folder as usual, and the gateway copy what a sealed request names. No zombie would then
write among the firm's files, and a removed orphan could be copied again. But a terabyte is 8,000 copies between the seal
and the commit. So workers write in place, with keys that name the bucket. Neither design was timed.

## What the checks found

| Check | Size | Found |
|---|---|---|
| `outside.pml` | 1.3 million states, and eight looser readings that each fail | A second unsettled request breaks nothing in the model, since sequence numbers keep the two apart. One at a time is needed only to read the property |
| The simulator | 15,000 seeds and 609 simulated hours. Five mutations are each caught within 300 seeds | A job never ran its commit stage again if the leader had changed since its seal, which stopped 20 of the first 266 seeds. And the late delete above |
| Real processes, with Iceberg's server and pyiceberg | 27 cases, with the leader and the gateways killed or paused before and after the catalog applies | Nothing more |
| The same, by a tester | | A resume committed its kept files to a new table of the old name, in whose folder they did not lie |
| Reading the code again | | A look and the request that followed it had one id, so a very late report of the look could have settled the request. And a catalog that took 2 s cost a job its turn, so that all waiting jobs ran their commit stages in vain |

## The cost

`AttachedCommitTimes` sends a keyed `INSERT` of an aggregate 15 times to each kind of table, with S3's latency and a catalog
that takes 50 ms for a call. Both runs shared a busy machine, and the main job was not timed at its full size.

| Run | Mayfly's table: median, and slowest | The other catalog's |
|---|---|---|
| 1 | 0.89 and 1.35 s | 1.45 and 2.17 s |
| 2 | 0.85 and 1.68 s | 1.26 and 2.22 s |

A request is overtaken if a rival commits between the gateway's look and its send, which is about half a second. So a
table that another engine writes several times a second can starve Mayfly, which gives up after 50 requests for each of a
statement's tries. Inserts form no groups there, so a table takes one or two of Mayfly's commits a second.

## Other engines' view of our own tables

A head is cut from 120 snapshots to 20, which fails an incremental reader whose last snapshot was among them. Keeping even
a minute in the head would make it 2 MB at 50 commits a second, and every statement reads it. So the gateway's REST catalog
puts the newest archives back as it answers, for 7 days or 8 MiB, and commits cost what they did.
