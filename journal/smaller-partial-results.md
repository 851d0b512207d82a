# Smaller partial results

The early end of the last segment was later replaced by [early merges](early-merges.md).

## Problem

A group of the main job took 6.4 bytes in an exchange: 20 bits of account, 3 of day, and a count and a
sum as wide as the largest in their block. At 40 TB that is 37 MB from each of 3,000 workers at one
moment, which broke a small store. On 256 workers, the timelines showed that a merger's time followed
the bytes that its host had to carry: 0.85 s alone on a host, and 2.7 s as one of six.

## Options

Each row is one worker's totals of skewed clicks, through the product's operators on one core of a busy
machine. The time is the CPU for passing on 2.2 million groups, once the code is compiled.

| Option | Bytes a group, of 2.2 million | Of 5.8 million | Seconds |
|---|---|---|---|
| As it was | 6.25 | 6.44 | 0.14 to 0.22 |
| Sort the whole table by key, and pass it on in that order | 3.96 | 3.82 | 0.54 to 0.83 |
| **Encode as before, then decode, sort and encode each bucket** | 3.98 | 3.78 | 0.16 to 0.43 |

The first sort was the obvious one, and I expected the second to lose because it encodes every row twice.
But the first reads five arrays of many megabytes in a random order, and a bucket fits in the cache. The
second also lets the upload begin after the first buckets. Sorting only the 200,000 rows that a writer
stages at a time would, by arithmetic, save 8 of the key's bits and not 16. It was not built.

Both use the same new packing. A column is stored as steps from row to row if a sample says that this is
smaller, and in up to four tiers of bits, so that one hot key does not widen a block. What is left is
about 19 bits of a random sum. Sorting by the second key too would save one or two bits of 31.

Only measured exchanges are sorted. A small job has no bytes to save, and would pay the CPU.

## What went wrong

A test of hot keys failed at once. Tasks were weighed by their bytes, and the rows of a hot key now pack
into almost none. Bytes had always been a poor measure of them, since their key column was constant. A
segment's note now gives each bucket's rows as well, in one byte.

## The compiler was most of the cost

The times above are for compiled code, but a scan passes its groups on once, at its end. The first time took
0.7 to 0.9 s of CPU before the sort and 1.5 to 1.7 s with it, and the log of compilations filled all of that.
So the sort would have cost a short job more than its bytes saved.

| Option | |
|---|---|
| Train the start-up cache with a measured plan | Built for the planning rounds, whose 0.12 s it did not shorten, and dropped. The cache holds profiles but no compiled code, so it could not help here |
| Pass the first groups on for real, early | They would come again, and the sort runs only when a segment is written |
| Rehearse on another thread | The table is not thread-safe, so it needs a copy |
| Rehearse in the scan's own thread, a batch at a time | Chosen |

Once a table has 262,000 groups, 400 batches of them go through the partitioner, the packer and the sort,
and are dropped. One follows every fourth batch of input, since a single pause of a second would idle the
link for as long as it saves. These are three runs of each, side by side on one core each:

| CPU-seconds | Without | With the rehearsal |
|---|---|---|
| Passing on 2.2 million groups | 1.62 to 1.76 | 0.46 to 0.67 |
| The same JVM's first merge, of 7.8 million rows | 0.75 to 0.79 | 0.50 to 0.67 |

The compiler's work is not saved but moved, to where a worker uses less than half of its core.

## The last upload

A task that shuffles rows uploads each segment while it reads on, except for the last, of up to 128 MB
or 1.7 s. Smaller segments throughout would multiply every reader's requests. Instead a segment of over 32 MB
ends once it is eight times what is likely to follow it, which adds at most one or two for each task.

## Spreading a narrow stage

The leader gave each task to the worker that had become idle last. Of 64 mergers on 24 hosts, one host
then had six and another had one, and the stage ended with the crowded host. It now takes the least busy
host among the 32 newest idle workers. With equal hosts that is still the newest worker, so a surplus
grows old and is dismissed as before.
