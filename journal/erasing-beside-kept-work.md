# Erasing rows while a failed job keeps its work

## The problem

0.5.0 made two promises that can't both hold. A failed job keeps its work, and the snapshots that it read, for a day. And deleted rows leave the bucket seconds after their
snapshots expire. [Any reader could use the first against the second](bugs/l64-readers-failed-job-keeps-erased-rows.md). Two safety rules are fixed: no file goes while a job that pinned a snapshot
with it has not ended, and a job that can be resumed has not ended. So where the snapshot of a failed job is erased, that job must end. Everywhere else it need not.

The scheduler could not tell the cases apart. It parses no Iceberg, and every expiry releases all earlier heads, even one that expires no snapshot.

## The options

They were weighed by reasoning. The second and the last were built.

| Option | |
|---|---|
| Give up the work only if its user has lost the right to read | Every other reader can still delay an erasure |
| Give it up at any release | A nightly expiry with the default of seven days ended every resume, and freed nothing that the job had read |
| Let kept work pin nothing | It breaks the rules, and leaves copies of the rows in the job's segments |
| Drop only the tasks that read the table | The job could still be resumed, so it breaks the same rules. The scheduler also does not know which tasks read what |
| Refuse the expiry, and name the job | A reader could then stop the owner, and fail another job each day |
| Have the leader compare the release lists with the tasks' payloads | It would parse payloads, and each new leader would read them all again |
| **The expiry reports what survives** | Chosen |

An expiry's commit stage reports two things: the version from which every current snapshot stays, and whether only appends and compactions followed the snapshots that go. A job whose snapshot stays pins
nothing that was released. If no row is erased, the files wait for the job, as in 0.5.0. Only otherwise is the work given up. A read of the past says so, since its version does not name its snapshot.

The scheduler keeps the highest of each, since a file that a harmless expiry released can hold a row that a later one erases.

## What is left

An erasure in one partition ends the work of a job that read another, if it also takes that job's snapshot. A refresh of a materialized view counts as an erasure even if its input only grew.
The simulator's expiries always empty their table, so only the tests of the core and of the system reach a snapshot that survives.
