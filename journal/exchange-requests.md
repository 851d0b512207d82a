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
