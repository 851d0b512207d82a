# Several pipelines in one stage

**The problem.** Grouping the `UNION ALL` of two tables into 960 rows took 13.3 times its limit, and wrote 2.2 GB. A stage had one source, so each branch ended in an exchange and a
third stage read them all. A tester, which was a model, found this by comparing it with grouping each table alone.

| Option | Verdict |
|---|---|
| Push the partial total into each branch, as a rewrite | Not built. It mends one shape. A join, a window or a write after the union would still store every row |
| A stage for each branch, with the later steps repeated in each, as for the rows of hot keys | Not built. Only a job's last stage writes its output, so a union that is written would still be stored |
| A source that is several sources | Not built. Branches have their own joins and filters, and so their own shares of memory |
| **A stage whose tasks run different pipelines** | Chosen |

A payload starts with its branch's number, and a wrapper shows the pipeline a stage of its own. The scheduler, splits, early merges and resumes needed no change.
The planner's `Flow` is a list of pipes, and gives each step to all of them. The same mechanism then joined [hot and other buckets](hot-buckets.md), and lone and
[repeated keys](exchanging-less.md), which was the better reason for it.

| What it cost | Remedy |
|---|---|
| The least split belongs to the stage, and a grouping can't be split | Beside a real scan, such a branch stores its rows as before |
| Each scan had a task for every slot, so seven days made seven times the partial totals | A union's scans share the slots by their sizes |
| Each branch was planned with all of a task's memory, and a worker keeps broadcast tables for the stage | The worker drops them when it changes branch |
| A union of a few rows made a file for each branch | Under 1 MB a task, rows that are only written are still gathered first |

The totals of 373 million rows in two tables now write 1 MB. [The figures](exchanging-less.md#figures) of all forms are together.
