# Ending a scan on a full store

## The problem

[At 40 TB](forty-terabytes.md#forty-terabytes) the store's reads and writes shared one rate, and it was full for the last half minute.
The leader made that worse in three ways. It asked for flushes that the store could not read back in time. It cut short pieces to even
out the finish, and each was one more write. And a few bad starts made every task save too often.

## The floor

A worker's groups take about 4 bytes each, of which 19 bits are a random sum, so packing can't gain much. Treating the rows as a fluid, with
[the curve of keys](early-merges.md#problem) and 0.9 MB/s for each worker in all, the best schedule of flushes has everything read at about
190 s. The launch and the last stage add 5 s. So the aim of 196 s is at the limit of that store, and the runs were 17 s from it.

## Options

These ran in `EarlyMergeComparison`. Each cell is the median, over ten seeds, of the time by which the readers could have read everything.
The three stores have 0.9 MB/s each way, 0.9 MB/s in all, and no limit. Each row but the last has one change by itself.

| Change | 32 slots | 300 slots |
|---|---|---|
| None | 189.9, 203.3, 179.0 | 183.2, 197.7, 180.2 |
| Pieces always take twice a move's price | 189.9, 202.3, 179.3 | 182.8, 196.2, 180.5 |
| Flush only while planned merges have under 3 s of reading | 191.4, 201.2, 179.0 | 183.4, 196.3, 180.2 |
| Merge the backlog in a twelfth of the time left, not a quarter | 191.4, 204.0, 179.1 | 182.9, 196.5, 180.6 |
| Flush at 0.7 to 2 times the time left, not 1 to 2 | 190.0, 204.0, 179.1 | 182.7, 197.0, 180.5 |
| **All four, with long pieces only at a full store, and an eighth** | 189.9, 199.7, 178.1 | 182.5, 193.4, 180.5 |

A twelfth cost 9 more requests for each slot, and the chosen set costs 5. Long pieces cost a scan of 20 s on a quick store 1.2 to 3 s,
which is why they wait for a full one.

On 3,000 slots and three seeds, the times went from 186.1, 198.8 and 183.5 to 185.5, 197.7 and 183.5. The cuts on the shared store fell from
about 3,300 to 1,739. That gain is small, and the model's 198.8 s had been 7 to 9 s short of the real scans, so I don't expect 40 TB to meet its aim now.

A wide stage also assumes one more sound life for every hundred workers when it estimates its rate of losses. The model has no bad starts,
so that change has only a test, and no figure.

| Tried and dropped | |
|---|---|
| Hold flushes back for all unmerged segments, and not only the planned ones | 7 s slower on 32 slots, where a batch takes long to gather |
| Cut no more pieces than there are free slots | No gain, even with uneven speeds |
| Fewer parts in a merge | 8 fewer requests for each slot, and 1.7 s slower |
| A merge's tasks limited to 1.3 times what the store feeds, not 2.5 | 7 s slower |
| Tasks of uneven length, so that their last writes are spread | Not built. By arithmetic it gains about 2 s |

My wrong guess was that an even finish is always best. At a full store an uneven one is better, because the first slots write while the last still read.

## On one machine

With `--shared-rate` on 32 workers, run alternately, seeds 1 to 3 took 218.8, 203.8 and 204.8 s before the changes, and 208.0, 201.5 and 203.9 s after.
Each seed was quicker, and the splits fell by half. But the new median lies within the old range, so this does not count as a gain.

## On a fleet

5 TB ran on 375 workers, with each of the four MinIO nodes held to 950 Mbit/s. That gives a worker about 0.55 MB/s in all, which is
less than at 40 TB. Each column is one run with the same seed.

| | Before | After |
|---|---|---|
| Seconds to the manifest | 247.8 | 237.3 |
| The scan's end, and the merges' | 222.2, 232.1 | 219.0, 230.7 |
| The last stage: MB read, and seconds | 228, 13 | 138, 4.5 |
| Splits | 338 | 117 |
| MB and requests for each worker | 105.0, 44.8 | 97.6, 40.4 |
| Dollars | 2.82 | 2.76 |

Most of the 10.5 s came in the last stage, which had less to read, and some of that may be luck. With the nodes' links free, the changes
made [no difference](forty-terabytes.md#an-eighth-of-that).
