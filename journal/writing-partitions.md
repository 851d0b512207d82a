# Writing partitions, and changing rows

One job may write thousands of partitions, with most rows in one. A checkpoint must end every open file.

| Option | Verdict |
|---|---|
| Each task keeps a file open for each partition | Not built. The files number tasks × partitions × checkpoints, and each open one holds a row group |
| Exchange by partition, and give each to one task | Not built. A night's rows are mostly of one day, which one worker would write |
| **Exchange, cut large partitions into pieces, and sort in each task** | Chosen. One file is open, and the sort already spills and checkpoints |

Unlike other sorts, this one's task may be split, since that costs only one more file for some partitions.

These are single runs on four workers that shared four cores with their cluster, with lives of 15 s and 5% of invocations going wrong.
The input was 16 million rows in 881 MB of CSV, half of them in one day.

| | Writing stage | Files |
|---|---|---|
| All rows, by day, with an unmeasured exchange | 12.7 s | 22 for 16 days |
| The same, measured so that the large day is cut from the start | 10.7 and 10.9 s | |
| The nightly result, 1.4 million rows by day and 100 buckets | 3.7 s | About one for each partition |

The whole command took 4.5 s with no partitions, against 16 s with them. The first guess was the merge, which copied rows one by one.
Taking stretches of a run at once left it at 7.4 s against 19.3 s, under `--profile aws` and without faults. The job's 216 writes showed the real cause: the sort sent
every run to storage, though all fitted in memory. Keeping them gave 6.2 s against 8.3 s, with 66 writes. The machine's load also changed between those runs: the scan
alone went from 4.9 to 2.3 s. Skipping both steps where the partition is a constant has not been tried.

## Changing rows

`DELETE`, `UPDATE` and `MERGE` are one plan. A query gives the changed rows' files and positions. The table is scanned again, and joined with those to keep the other rows of the
changed files. That scan is planned before those files are known, so it reads the footer of every candidate, and the row groups of only the changed ones. Planning it on a worker
would spare the footers, but needs Iceberg's library there.

The names of the replaced files reach the commit as rows of the same plan. So they are checkpointed, rolled back and counted once, with no mechanism of their own.

## What writes took once tables were built

These are from `mayfly up --profile aws --workers 4`, with warm workers. The cluster and its client shared four cores of a busy machine. The input was 16 million rows in 882 MB of CSV.

| | |
|---|---|
| An `INSERT` of one row from Java, the median of ten | 1.1 to 1.3 s, and 1.0 to 1.1 s after 10,000 commits |
| The same with `mayfly sql`, which starts a JVM | 1.9 to 2.0 s for both |
| The nightly query, with 194,000 rows in its result | 2.5 s into an output, and 3.1 and 4.1 s into a table of 16 days |
| All rows into a table | 6.2 s with no partitions, and 8.3 s with 16 |
| The same with 5,000 partitions, of which one has half the rows | 13.3 s, in 5,021 files of up to 95 MB |
| The commit stage of 100,000 new files | 4.6 s |
| `optimize` of 10,025 files of one row | 16 s, for one file |

A worker's first commit took about 0.8 s, to load Iceberg's library, and later ones about 60 ms.
