# Checkpoints as output, and merges during the scan

## Problem

0.2.0 took 254 s for 40 TB, against an ideal of 171. Its scan was 99% done at 190 s. The workers then queued for 29 s
to write 73 GB, and 512 mergers took 29 s to read it back. During the scan the store had taken 189 GB of checkpoints
that only a successor could read, and had served almost no reads.

The floor comes from one curve. The groups of 1, 6, 22 and 171 s of one worker's scan take 0.9, 3.3, 8 and 22 MB, and all
7 million take about 29 MB. The store gives each worker 0.9 MB/s each way. So a flush of the whole scan costs 24 s to
write and 24 s to read, and one of the last 6 s costs 3.7 s each way. Flushing every 6 s throughout would use 60% of the
store for three minutes. Flushes must be rare at first and close together at the end.

## Options

| Option | |
|---|---|
| Save the table, and write it at the end (0.2.0) | 2.09 times the ideal on one machine with the fleet's store |
| Flush at each checkpoint, and merge afterwards | In the model the readers finish at 241 to 244 s on 32 to 3,000 slots. That is no gain: the scan ends sooner, and all 56 MB for each worker are still to be read. It runs with `-Dunmerged=true` |
| Compaction: an optional task replaces some segments | Chosen |
| Plan mergers on a prefix of the segments | Not built or modelled. It moves the same bytes through the same store, so it can't beat compaction there, and its last stage must wait for every merger, a frozen one too |
| Mergers that stay resident and keep their tables | Not built. It would save rewriting merged output, which matters at 32 workers and hardly at 3,000. It needs readers that start before their producers end, and slots that wait |
| Merge inside the scanning workers | Not built. Their links are full of input, and every byte of a merge would delay it |

The rules first allowed replacing any pair of segment and bucket range. That needs a map of ranges for each segment in
the state, in snapshots and in every reader. Instead a merge is a group of tasks, one for each range of keys, and its
last commit replaces whole segments. A segment is then current or not. The price is that one slow part holds back the others.

The leader knows only sizes. It learns whether rows shrink from the first few merges, and otherwise merges only small
segments, to save requests. `merge.pml` has 482,658 states, and each of nine looser readings breaks it.

## The model

`EarlyMergeComparison` runs the product's scheduler and lease logic in simulated time, with that curve, a store that
shares its rate, and 5% faults. It gives the time at which the readers could have read what is left. It leaves out the
launch, the last stage's work and the manifest, which add 4 to 5 s. The planner is not in it: a level of mergers counts as 1.5 s.

The first settings gave 193 s on 32 slots, 185 s on 375 and 193 s on 3,000. The trace at 3,000 showed two faults.

- A rule made no task yield for a merge in the last 24 s unless the store had been seen full. The store was seen
  full only at the very end, so merges read 1.5 of its 2.7 GB/s, and 21 GB were waiting when the scan ended. Keeping up
  costs the same slot time sooner or later, so the rule went.
- After the scan, merges of merges ran on a few slots for 6 s. They now stop at a sixth of the slots' number of segments,
  and the planner's own level takes the rest.

A search then moved one setting at a time. These are means of 2 seeds on 300 slots and of 10 on 32. Each row adds one change.

| Change | 300 slots | 32 slots | 32, one rate for reads and writes |
|---|---|---|---|
| With those two faults fixed | 185.6 | 192.1 | 208.4 |
| Save when unsaved work is 0.9 to 1.8 times the time left, not 1.5 to 3 | 182.9 | 192.1 | 209.4 |
| Go on asking for saves while the store is up to 3.2 s behind, not 2 | 182.8 | 192.1 | 209.8 |
| Merge at a fifth of what can still be read, not a third | 182.9 | 192.0 | 204.9 |
| At least 19 segments in a merge, not 12 | 182.9 | 191.1 | 203.8 |
| Up to 2.4 times the tasks that the store can feed, not 1.5 | 182.7 | 190.4 | 204.1 |
| Saves at least 6.4 s apart, not 4 | 182.3 | 189.8 | 204.1 |

The second change gained 3.7 s on 300 slots with one shared rate. Nothing else that was tried gained 0.2 s overall. A separate gap
for a store that is not full made no difference, so it went. With these values rounded, 3,000 slots gave 186.4 s.

The wrong guess was that later and closer flushes are better. They repeat so many keys that the write side is full for the last 18 s.

## What the model missed

5 TB on 375 workers and 4 MinIO nodes then took 199.6 s, and the end after the scan was as modelled. But the scan filled only 92.7% of
the links, and held each slot for 186.0 s. Two causes were found by reading the timeline and the code.

- A flush pauses the task while it sorts and packs its groups. The read-ahead window held 0.8 s of the link, and less early in a task.
- Lost work and merges leave about 5 s of input for each slot, which is cut into pieces at the end. A piece of 2 s took 5, because the
  link idled during the last write before it. Hints should have hidden that. But a hinted task could read only 16 MB, a hint lapsed
  after 2 s, and none was given while a merge was first in the queue, which at the end is nearly always.

A scan that has been waiting for its link now reads up to 256 MB ahead while it saves or waits for its grant, and hints pass over
merges. With both, the scan held each slot for 180.4 s and the job took 192.8 s. They were measured together, once, on
other machines than the first run, so their own gains are not known.

Packing the segment on another thread was the other way to hide the pause. A checkpoint's record needs the segment's note, so the
snapshot would have had to become asynchronous for every task. Memory was cheaper.

## Splits

A split used to need a yield, a new grant and new reads. Now the holder's checkpoint carries the cuts, and it goes on. `split.pml`
covers that. A piece takes at least 1.5 s, or as long as a move while most slots only wait to write. Tying it to a move's price throughout
would have left pieces of 4 to 9 s on the slow store. The 40 TB runs later
showed that [a full store needs such pieces](a-full-store.md).

## A slow store

Turns to write never admitted fewer than 32, so on 32 workers they did nothing. The floor is now 3, objects over 1 MB need a turn, and
the turns' speeds give the store's rate, which bounds the merges. [slow-but-moving.md](slow-but-moving.md) covers the timeouts.
