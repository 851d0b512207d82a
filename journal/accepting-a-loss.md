# Accepting a loss into a true state

## Problem

`accept-loss` adopted any manifest that it found, and left succeeded jobs alone. But a manifest can reach a restored
disk without its files, because the leader's write was on its way when the old disk died. Such a manifest hid the
backup's good version. Jobs whose results were gone still showed as succeeded, and their keys returned them.

The write itself can't be stopped. It is sent before any look could show the new disk, and a store may apply it
long afterwards. So whatever mends the path must also hold against a copy that arrives later.

## Options

None was timed.

| Option | |
|---|---|
| Delete the manifest | A late copy brings it back as the newest |
| Write a marker that voids that one version | Every reader must learn of it. A tool that follows `manifest.md` and takes the highest key would still fail |
| Copy the good version's files under a new job | The scheduler would carry bulk bytes |
| **Publish the good manifest again under a higher version, with the same job and files** | Chosen. Readers need no change. With no good version, a tombstone does the same |

The price is that two versions can now name the same files. A prune therefore leaves the files of a version whose job has a later one at the path.

## Order

The survey only reads. The log then gets a record for each path, and only after that is anything written.
The other order was tried first, on paper: a leader that died between the two would find a higher version on its second
survey, and take the lost jobs for replaced ones.

A removal that the loss undid is not made again. A backup is often restored for just that reason.

## One disk

A survey is true of one disk, and a chore is retried on whichever disk storage has next. Markers can't tell disks apart while the log
and the bucket disagree. So `accept-loss` stores an empty witness under a new name, and looks for it before and after each chore.
A write is a staged upload, which only the disk that began it can complete. A witness that took several tries may lie on two disks,
so another is stored. One that is stored when nobody has asked for 25 s is dropped.

Between the first record and the last change, the log says what is true of that disk alone. It then trusts no bucket, even the
one that was right before. The other choice was to undo the records, but unfinished jobs have failed by then.

## Several disks

A job below the newest whole version was either pruned, or lost at an earlier acceptance on that disk. The simulator's `ManyDisks` tried four ways to tell.

| Option | Failing seeds | |
|---|---|---|
| A result keeps the marker at which it was lost | Not run | It forgets that once a better disk has been accepted, so going back to the first revives the job |
| It keeps the range of markers in which it was lost | 21 of 198 | A second loss overwrites the range. Some of these seeds failed by the late listing below |
| The log keeps which acceptance followed which, by each disk's highest marker | 3 of 3,000 | A marker that is being retried lands on the next disk too, and passes it off as the last one. A log that goes back forgets it all |
| **Each disk keeps a list of the jobs that were given up on it** | 0 of 4,000 | Chosen. It replaced an empty object beside each lost receipt, which missed jobs that have none |

A wrong guess: a listing that began during an acceptance expects no marker, so when it was judged after the end it vouched for any disk. It is now made again.

## Copies

A tool copies `_mayfly/markers/` before most data, so half a bucket had the right marker. The log now keeps the store's time of the confirmed marker.

| Option | |
|---|---|
| A second marker that sorts last | Tools copy in parallel, and in other orders |
| Check every published file at each start | It misses inputs, and a copy under a running cluster |
| **Refuse a bucket whose marker has a new time** | Chosen. A complete copy needs `accept-loss` too |

On a store that ignores `If-None-Match`, a late try gives a marker a new time too. So a marker that took several tries is logged without one, and another follows.

## Cost

`accept-loss` makes a listing for each output path that the log remembers, two requests for each version that it checks, and two or three
for the witness with each chore. It reads each lost receipt twice. It looks at
sizes, not checksums. A path that lost a version skips some numbers, and one that lost all keeps a tombstone.
