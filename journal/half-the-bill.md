# Half the bill

## The problem

The main job's scan waits for its link and uses a quarter of a core. A function of 1 GB has the same link, 0.58 of a core, and half the price.
A trial at that size had cut the bill by 40%, but passed 1.9 times the rows to the last stage.

## Which stages

| Question | Chosen | Instead of |
|---|---|---|
| What asks for 1 GB | A job whose time is a scan of plain text that filters or totals, for at least 20 s on each slot | Every scan. Gzip and Parquet fill a core, and a short job is mostly compiling |
| Its merges, planning and last stages | The same size, unless a measured exchange is over 5% of the scan's time | 2 GB. Each merge would need a cold start, and the last stage a fleet of them, just when the job waits |
| A scan with costly expressions | The leader sees that the share of a core is full and the link is not, and moves the stage to 2 GB | A list of costly functions, which knows nothing of the data or the processor |
| Less than 1 GB | Not tried. A scan's quarter of a core is nearly all that 512 MB has | |

The move reuses the record by which a stage outgrows its memory, so one attempt loses its unsaved work. The leader first judged after 10 s. But a worker
here compiles for 6 s, a slower one would have been moved by mistake, and that doubles the bill. A long stage is now watched for 8% of the time that it has left.

## The table of groups

I had blamed the scan's table for the extra rows. It was mostly the merge's: 7 million groups did not fit, so the merge shrank nothing.

A group's keys and states take 33 bytes. But arrays only doubled, slots were at most half full, and a sum was counted as 17 bytes instead of 9.
So 375 MB held 4.2 million groups, at 89 bytes each. The arrays now take their last step to just what fits, and only then may the slots be seven eighths
full. That gives 7.3 million, at 51 bytes. With the heap of 1 GB, one worker's whole scan wrote 10.9 million rows before and 5.8 million now, in the same CPU time.

Storing no key columns where the hash holds the whole key would save 12 more bytes. One key that did not fit would need them all back at once, so it was not built.

## A fault that the small size showed

In the first run a healthy worker was given up just after its checkpoint. [The leader mistook a save for a stall](bugs/a-save-is-taken-for-a-stall.md).

## Results

These are single runs at 13.3 GB for each worker, one after the other on four cores of a busy machine, with the share of a core enforced. Every answer was exact.
The goals are 1.05 times the time and 0.6 of the bill.

| Run | 2 GB, s | 1 GB, s | Time | Bill | Rows into the last stage |
|---|---|---|---|---|---|
| 6 workers, with only the sizes | 188.6 | 199.8 | 1.059 | 0.59 | 27 and 68 million |
| With the denser table and [packing](three-bytes-a-group.md), beside other work on those cores | 191.2 | 198.8 | 1.039 | 0.58 | 16 and 34 million |
| With all changes | 182.0 | 183.9 | 1.010 | 0.57 | 25 and 24 million |
| The same on 7 workers and a slow store, with one cut off | 227.0 | 228.2 | 1.005 | 0.56 | 26 and 25 million |

With `--nights 3` on 6 workers of 1 GB, the first night took 184.9 s, and the next two 38.6 and 37.0 s. Times 500, they cost $11.50, $2.60 and $2.50.
Their commit took 1.6 to 2.9 s, where 2 GB had taken 0.8. No fleet has run any of this.

On 3.3 GB of other skewed rows, with 2 workers, three queries matched DuckDB. A grouping by URL stayed on 1 GB. One with 10 million groups and one with a
regular expression were moved to 2 GB after about 11 s, in which they had gone at about half speed.
