# The log and the bucket vouch for each other

## Problem

The vote floor repairs one member's old disk from the other two. Nothing noticed when the whole log
or the whole bucket went back. Scheduler folders that were copied mid-job and restored after the job
had succeeded ran it again, failed it on its own manifest, and swept the published files. An old
bucket gave a sum of 14 for 1,014. Two clusters on one bucket both published version 1 of a path.

## Options

| Option | Why not, or why |
|---|---|
| One object that holds the log's index, overwritten | A late write or a deposed leader puts an older number back, which looks just like an old bucket. Stores differ on conditional writes |
| Compare each job's manifest with the log | A request for each remembered job, and blind to an old bucket that only lacks inputs. A prune looks like a loss |
| A marker for every log entry | A write for each batch of commits, for work that can simply be done again |
| **Numbered markers with a nonce, each intended before it is written and confirmed afterwards** | Chosen. Every key is written once, so a late write changes nothing, and a crash at any step leaves a state that both sides can explain |

A marker costs two log records, one write and one listing, and all who are waiting share it. One is
written before a success is reported and before a sweep deletes, and one follows a submit, a cancel
and a `put`. The cost does not depend on the number of tasks.

## Details that matter

- **The listing comes between the write and the confirmation.** With the listing first, a bucket
  that went back just before the write would get the new marker, and the evidence would be gone.
- **A suspicious listing is judged only after a record has gone through the log.** A deposed leader
  sees its successor's markers and has no intent for them. It cannot log, so it never raises the
  alarm. The mutation `hasty_alarm` takes this out, and the simulator reports it.
- **A loss is not logged.** It is what the last listing showed, so putting the right disk back ends
  it with no command. It cannot heal falsely, since no marker is written while it lasts.
- **The nonce identifies a history, and the cluster's id only words the message.** So the id can be
  derived from the cluster's secret, which every member already has, and changing the secret does no
  harm. A cluster from before markers needs no migration: its first leader finds none and writes one.
- **Accepting a loss jumps 1,000 numbers ahead,** so a marker that the lost history or the previous
  owner still has on its way lands below the floor.
- **Markers alone do not protect published files.** A log can go back to a moment after the last
  marker and before a manifest, and an operator can accept a loss. So every sweep also reads the
  job's own manifest first, and a job whose manifest exists is logged as succeeded.
- **Unfinished jobs fail when a loss is accepted.** In the lost history one may have been cancelled,
  or lost its JAR, or have been sealed with files that are now gone.

## What went wrong

The first search for a job's own manifest could answer late, after the same leader had sealed the
job and written the manifest, and then logged success with no marker. Two of 3,000 seeds found it.

## Work between two markers

A job finished, unwatched, on an old copy of the store's disk. Its check and its manifest went to the copy, and the
marker after them found the loss. When the right disk came back only that marker was repeated, so the job succeeded
with no result. A marker vouched for the disk, and not for the work before it.

| Option | |
|---|---|
| Do the work between a marker's write and its listing | All jobs share one marker at a time, so a long check would hold up every other job |
| A marker of its own before the manifest too | A third marker for each job, which shows nothing that the check's does not |
| **A new marker, the check, a listing, the seal, the manifest, a marker; all void if any listing since the start was in doubt** | Chosen. After a doubt or a failover the step is done again behind a new marker |

The marker before the check must be new. A copy that was made after the submit has every older marker, so it would pass
for the disk. The marker after the manifest stays, to show a later return to a copy from between the two.

No marker can show a disk that was there for the manifest's write alone, so the manifest is also asked for by name after
the last marker. Without the first marker 20 of 219 seeds fail, and without the repeat of the manifest 21 of 687.

A job pays two more log records, a write, two listings and a `HEAD`. With the look at its folder, `bench small` gave medians of
136 and 194 ms against 107 and 87 ms for 0.2.0, on a machine so busy that only the direction is sure.

## A task that misses its input

A task often meets an old bucket before the leader does. It found its input gone, and bad input ends
a job at once, so putting the right disk back came too late. Now a report of bad input or of a lost
object waits for one listing of the markers. If that shows a loss, the attempt ends as returned, costs
nothing and rolls nothing back. No task is granted during a loss, so the job simply waits.

That left one window: the right disk could come back between the task's read and the listing. Trying
all bad input twice would double the work before every honest failure. But a read is pinned by its ETag, so
an old bucket can only make a file missing or changed. Only that gets a second try, which begins after the
listing has shown the right disk. To fail the job, the old bucket must now come and go unseen twice with no
checkpoint between. Having the leader look for the file itself has the same limit, and needs another chore.

## Unreachable is not stale

Status requests share one listing for 250 ms, and wait for it for at most 2 s. Making them wait for
storage would hide a job's reason for waiting exactly when storage is that reason. `get` and `put`
first went on with a note if no scheduler answered, so that published data stayed readable. But a power
cut that brings back an old disk also takes the schedulers down, and a script sees only the exit status.
They now fail as unreachable, and `--unchecked` keeps the data readable for whoever asks for that.

## Cost

`./mayfly bench small` on 32 idle cores, three alternating runs of each build: the median one-task job
took 109, 116 and 113 ms before, and 139, 134 and 126 ms after. That includes reading its output
before the seal. Logging the intent together with the seal would save one round of the log, at the
price of a second way to start a marker; it was not built.

The job's success is now proposed straight behind the confirmation, so the two share a round of the log.
That is safe because the log applies them in order, and the only record that can make it refuse the
confirmation, an accepted loss, also fails the job.
