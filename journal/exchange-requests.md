# Keeping an exchange's requests down

## Problem

A store serves on the order of 10,000 reads a second. If each of 3,000 consumers read each of 15,000
producers' segments, that would be 45 million.

## Design

- A segment starts with an index of fixed-size entries, each with its own checksum. A consumer reads
  its entry and then its range. A segment under 256 KB is fetched whole, in one request.
- Parallelism alone never asks for more than 64 partitions. More are made only to keep each under
  about 256 MB.
- When producers times consumers is over 4,096 and the pieces are under 1 MB, a merge stage goes
  between. About the square root of the producers each read whole, unpartitioned segments, aggregate
  them again and partition the result. For 15,000 producers and 64 consumers that is 15,000 reads and
  then at most 15,744, in place of 960,000.

The thresholds come from this arithmetic and have not been tuned by measurement. The 3 GB join, with 16
producers and 16 consumers, makes 915 reads and 38 writes in all, its input included.

Sending the index through the scheduler would save one read in two, but the scheduler would then hold
producers times consumers of offsets.

## One read for a partition

With 3,000 workers the last stage was bound by the store, and half of its 15,744 reads were entries of
20 bytes.

| Option | |
|---|---|
| Offsets in the segment list, up to some limit | Changes the task API, the log and the snapshot |
| An object for each partition | 7,872 writes in place of 123 |
| Slots of one size, so that a consumer can work out its range from the object's size | Chosen, and the only one built. Only the exchange changes |

Slots waste the difference between the largest partition and the others, so a writer uses them only
if that is under a quarter and a slot is under 1 MiB. Hashed groups are that even; rows with a hot key
are not. The last stage went from 4.1 s to 2.3 s on 90 machines.

## Bytes from the wrong place

Each entry and block had a checksum of its own, and I took that to cover ranged reads. The
[promise check](promise-check.md) copied a valid entry over its neighbour, and the job succeeded with
wrong rows. My first fix compared an entry with its neighbours and a block's partition with the
reader's. The next check got past it with the same partition of another segment, and with three empty
entries. Listing the ways to be misplaced was the mistake. Each checksum now has the key and the offset
mixed in, which covers them all in less code. Pieces that 0.1.0 wrote have no such salt and are still
read. Dropping the first fix reopened the empty entry for those, which a third check found; such an
entry is now confirmed by its object's checksum. Doing that for every old read would multiply a running
job's bytes by its partitions, and calling them lost would rerun committed tasks. So misplaced
rows of the same partition can still pass there, until the job ends.

## At the real size

All of the above was tuned on a job whose bytes were scaled down 1,800 times, and it did not survive
real ones. The merge stage was added only for pieces under 1 MB and for few mergers, judged by a guess
that was many times too large. So at 3.6 TB it was left out, and the last stage needed 14 million reads.

Three things replaced it.

**The index moved from the segment to its note in the log.** I had rejected that above because the
scheduler would hold producers times consumers of offsets. With one task for each slot and 256 buckets
it is 1.1 KB for each of about 4,500 segments. In return any range of buckets is one read, slots and
their padding are gone, and the planner sees the size of every bucket, so it can even out the readers
and find hot keys. A job that shuffles all of 40 TB row by row would hold about 80 MB of notes in each
scheduler. That was not run.

**Levels are chosen by a model of time,** not by thresholds. By arithmetic, for 3,000 partial results
of 37 MB:

| Plan | Reads | Seconds |
|---|---|---|
| 256 readers take every segment | 768,000 | 140 at S3's rate |
| A tree of mergers that each read 4 whole segments | 4,000 | 6 levels of about 3 |
| Every worker merges one of 16 ranges | 48,000 | 9 for the requests alone |
| 512 mergers in 4 ranges, 128 more, then 64 readers | About 22,000 | About 8 |

My first thought was to keep all the workers busy. The rate limit makes that slower than using a sixth
of them. `RequestBudgetTest` runs the planner over sizes alone, from 100 GB to 40 TB, and counts 21 to
41 requests a worker.

**A sketch of 128 bytes** in each note counts the groups. Without it the planner can't tell totals that
merge 400 to 1 from distinct values that don't merge at all, and a level is wasted on the second.

Overlapping the merge with the scan was not built. In the first run on 256 workers, nine tenths of the
mergers ended 3.5 s after they began and the last stage took 1.3 s. The rest of the tail was silent
workers, which backups address.
