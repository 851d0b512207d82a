# Three bytes for a group

## The problem

With a store that gives each worker 0.9 MB/s in all, the main job took 204 s against an ideal of 171. Each worker moved about 110 MB to pass on
22 MB of groups, and [the floor for those bytes](a-full-store.md#the-floor) was 195 s.

The end is very sensitive to a group's size. A flush of t seconds takes about t^0.68 bytes. Flushes can come no closer than the time that the
store needs to write one and read it back, so that time grows with the cube of a group's size. A quarter off a group should halve it.

## Writing each group once

These are by arithmetic on Zipf's law, at 3 bytes a group. None was built.

| Option | Effect |
|---|---|
| Never flush | Each worker moves only 34 MB, but all of it after the scan. That takes 38 s |
| Flush only the groups with one row, and keep the others | The last two flushes, of 9 and 7 s, move 11.4 MB instead of 13.0 |
| The same, with the kept groups saved as state | 12.5 MB. A segment counts only with a checkpoint, so this is the real figure |

I had expected more. But most groups of a short flush have one row, and nothing tells which of those will come again.

## Packing

The journal had said that packing could gain little, since 19 of a group's bits are a random sum. It had missed that the key took 11 bits and
holds 3. A hash deals the accounts to 256 buckets, so within a bucket they lie 256 times as far apart.

| Way to get that byte back | Verdict |
|---|---|
| Keep runs of neighbours in one bucket | Keys with few values would all land in one bucket |
| Store a key's rank among the numbers that hash to its bucket | Every reader would have to hash the whole range |
| **Deal each run of 256 neighbours to 256 different buckets** | Chosen. The bucket and the higher bits then imply the lowest byte. It takes no more hashing, and spreads small keys more evenly than chance |

All numeric keys are then made one number, whose steps take Rice's code. The narrowest other column is taken for the count, and sums are packed
apart by its size. `SegmentSizes` gave these bits for each group:

| | 1 s of the scan | 6 s | 22 s | A merge of 120 s |
|---|---|---|---|---|
| Before | 36.7 | 33.9 | 31.8 | 30.0 |
| Now | 25.4 | 24.0 | 23.5 | 23.6 |
| Now, but with the lowest byte stored | | 32.3 | | |
| Now, but with no column taken for the count | | 26.0 | | |

The information in a group is about 23.4 bits. Groups that are sorted by a text are stored as before.

It costs CPU. Merging 18.6 million rows took 1.8 to 2.1 s before and 2.3 to 2.7 s after, on a busy machine. A quarter of that is decoding, and
two fifths are the table's cache misses. Huge pages made no clear difference. Merging one bucket at a time would keep the table in the
cache, but needs every segment open at once, and would save each slot about half a second. It was not built.

## When to merge

On 7 workers one merge had held the job for 43 s. It was not slow: it began late. A merge waited for 20 segments, which so few tasks have only near their end.
Their few writes also never showed the store's rate, so the leader thought that there was time.

Each cell is `EarlyMergeComparison`'s time at which the readers could have read everything, on the store with one shared rate. The real job takes
4 to 5 s longer, and at 40 TB the model was once a further 7 to 9 s short. Seeds differ by 2 s or more, so gaps under 1 s mean nothing.

| Each row adds to the last | 8 slots | 32 slots | 32, on 1 GB | 300, on 1 GB | 3,000, on 1 GB |
|---|---|---|---|---|---|
| Seeds | 9 to 24 | 9 to 24 | 4 | 4 | 3 |
| 32 bits a group | 230.0 | 200.9 | | | |
| 24 bits | 229.1 | 192.9 | 193.2 | 193.1 | 201.8 |
| The three rules below | 206.2 | 192.9 | 193.5 | 189.8 | 196.7 |

- At a slow store, no more is left unmerged than the stage's own rate of writing would move in the time left, and one segment for each task is enough.
  This is the gain on 8 slots. The second half alone gained nothing.
- A merge must read 4 times its output, not 2.5. That gained 3.4 s on 8 slots.
- A merge's speed is reckoned from its rows and its worker's share of a core. By bytes, a task on 1 GB was taken to be 2.7 times as quick as it is, so too few ran.

At first the first rule applied to any store. On a quick one it doubled the time in merges on 6 workers, and gave a job of 2 workers a merge that it did not need.

A merge also has enough parts for each one's groups to fit its worker, and seldom saves on its way. Both faults had made a real merge write its groups several times.

| Tried and dropped | |
|---|---|
| Flush at 0.5 to 1.1 times the time left, not 0.7 to 2 | Up to 1.7 s quicker on 32 and 300 slots, nothing on 3,000, and 5 MB more for each |
| That, and never hold a flush back | 2.8 s quicker on 3,000 slots, but 1 to 3 s slower on a slower store, which the real one has been |
| Reads of 256 KB in a merge, not 512 | 2.4 s quicker on 1,000 slots, for 25 more requests each. Nothing on 3,000 |
| Other gaps between flushes, lengths of pieces and numbers of merging tasks | Nothing, or worse |

## On real processes

These are single runs at 13.3 GB for each worker, on four cores of a busy machine, and every answer was exact. The pairs were not run side by side.

| Run | Seconds before | Now | MB for each worker, without the result, before | Now |
|---|---|---|---|---|
| 8 workers, one shared rate, one cut off | 272.5 | 237.7 | 123 | 104 |
| 7 workers, 0.9 MB/s each way, one cut off. Before is 0.4.0 | 246 | 227.0 | | 99 |
| 6 workers, a quick store, none lost | 188.6 | 182.0 | 112 | 86 |

The last row's gain in time is mostly a quieter machine: a noisy run with the new packing took 191.2 s. It is 1.052 times the ideal, and so misses the goal of 1.04.
Of its 9 s, the start took 2.4, the last stage 3.1 and publishing 0.4. On 7 workers the longest merge now takes 20 s. So few still end late, since one merge's
output is 3 s of their whole store, and a worker that is cut off keeps its slot for 40 s.

**The goal of 196 s on 32 workers was not measured.** The model puts it at 197 to 198 s. A last stage that waits over 7 s for the store also saves
its table on the way, which by arithmetic costs 32 workers up to 1.6 s. That was left.
