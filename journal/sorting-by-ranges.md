# Sorting by ranges

**The problem.** An `ORDER BY` with no limit ended in one task. On 0.77 GB of CSV and 6 workers with Lambda's links, that task took 31.6 s of the job's 35.7, which was 8 times a plain copy.

## Options

A copy moves the rows over the links twice. Only the last option was built, so the others' counts are reasoned, not measured.

| Where the bounds come from | Moves | Why not |
|---|---|---|
| The first rows of each scan task, as for hot keys | 4 | If each server's log covers the whole day, every sample is from the morning, and one task gets the rest. It also needs a second way for joins and groups |
| A whole scan for the keys first | 5 | It computes the input twice, user's functions included |
| Each writer sorts its segments, and readers search them | 4 | The notes would need a row for each slice of each segment, and merges would have to keep the order |
| **Rows are stored as they come, and sampled on the way** | 6 | |

The dearest won because it is one way for every input, knows the true size before it commits to more stages, and needs no change to exchanges:

- A row goes to bucket `n` with a chance of one in 2^(n+1). So the buckets from any one on are a fair sample, and the planner picks its size after the count. No task keeps a reservoir.
- To choose a row's bucket, `Routing` adds a number that hashes to it. Merges, levels of mergers and ranges of equal weight then work as they are.
- Bounds are whole rows, in the sort's own order with its ties broken. So a hot key is shared, and the result is row for row that of one task. Wide rows get a smaller sample, of 8 MB at most.

## Figures

These are single runs of the job, from no workers, on a machine that other work kept busy. The copy took 4.3 to 4.8 s at the smaller size, and 9.6 to 11.6 s at the larger.

| | 0.77 GB | 2.37 GB |
|---|---|---|
| One task, on 0.4.0 | 35.7 s, or 8.0 copies | |
| Ranges | 12.0 and 11.9 s, or 2.5 and 2.8 | |
| And runs kept in memory | 11.0 and 11.4 s, or 2.4 and 2.5 | 29.9 s, or 3.0 |
| And no more dealers than slots | | 30.6 and 29.4 s, or 3.2 and 2.5 |

The sort had stored every run of over a megabyte, though all of them fitted in memory. Keeping them took the last stage from 4.8 to 3.8 s. I expected nine dealers on six slots to cost a second wave,
but six gained nothing that could be seen.

Stored rows take 0.58 of the text's bytes here, so the links allow 2.15 copies, and less only where a job's start counts. The goal of 2.5 is met at the smaller size, and missed at the larger.
To do better, one of the designs with four moves is needed.

## What is left in one task

A sort with `LIMIT` or `OFFSET`, rows that are identical, and a sort of groups whose estimate is under 1 GB. Estimates of groups are so often far too high that measuring them would slow down most reports.
A table's `sorted_by` orders each file, and does not yet give files ranges of their own.
