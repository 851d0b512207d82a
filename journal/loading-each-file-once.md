# Loading each file once

## The problem

`COPY INTO` must find the files of a listing that its table has not had, and record them in the commit that adds their rows.
Files come late and in any order, so a high-water mark loses some. The goal was that a load of 1,000 new files beside
8 million loaded ones takes no longer than their listing and 5 s.

A listing of that size never reaches the planner as names. Workers [list it](listing-millions-of-files.md), and return
*runs*. A run has a range of names, 32 bits of each file's hash, and the sum of the whole hashes.

## Where the record is

It is a few objects of the table, which each snapshot names in its summary. A roll-back, a restore and a transaction then
need no rule of their own, since each of them already moves whole snapshots. An expiry keeps the current snapshot's record.
Other engines see one more line in a summary. A record in the schedulers' log would have grown without bound, and one
derived from data files would not outlast a delete or a compaction.

## How a listing is compared with it

| Option | Why not |
|---|---|
| Read all the names into the planner | 8 million names of 100 bytes are 800 MB |
| Join the listing with the record on the workers that list | The listing's jobs would need the table and its rights, and each load would read every name |
| Record runs, or chunks cut by their content, with no names | Users could not see what was loaded. One deleted file would leave its neighbours unknown |
| List again each run that has a new file | 1,000 scattered files would cost 1,000 more pages, and a million names |
| **Keep 12 bytes for each file, beside its name** | This was chosen |

The planner reads 96 MB for 8 million files, and only the parts whose ranges the listing meets. It pairs a run's short
hashes with the record's hashes of the same range, and checks the pairing by the sum of their 64 bits. What is left over
is new or changed, and lies between known neighbours, so only those gaps are listed again. In a test, 70 new files among
70,000 cost a listing of 70 keys. Names are read only from the blocks that could hold one of them.

The short hashes only choose. A new file is taken for a loaded one only if 64 bits agree by chance with one in its range.

## Figures

This is one run of `verify/benchmarks/files/many_files.py 8000000 --load 1000 --workers 4 --heap 1g`. The cluster, the
command and the made-up store shared 4 cores of a machine whose load was over 100. The times of jobs are the scheduler's.

| | 1,000 new files | Nothing new |
|---|---|---|
| The whole command | 53.7 s | 57.4 s |
| The jobs that list, from the first's submit to the last's end | 43.1 s | 48.1 s |
| From then to the load's submit | 3.4 s | 2.4 s |
| The load's job | 2.3 s | 0.3 s |
| Requests to list, of which a query makes 8,145 | 8,149 | 8,145 |

So the commit came 5.7 s after the listing, which misses the goal of 5 s. The new files had the last names. Declaring the
7,999,000 others took 157 s. The option `--scattered` has not been timed at this size.

On the same cores, 4 workers read 12 million rows from 284 MB of CSV, by `INSERT` and by `COPY INTO` in turn. After one pair
to warm up, the jobs of `INSERT` took 1.32, 1.49, 1.80 and 1.73 s, and those of `COPY INTO` 1.36, 1.61, 2.00 and 1.77 s.
Both have the same scan, and a load has one more short stage.

## A wrong guess

A run that passed a condition on `"$file_modified_time"` at first stayed a run. Its scan listed it again, and if the same
bytes had been stored again meanwhile, the query's own filter dropped rows of a file that was then recorded. Such files now
travel by name, with the time by which they were chosen.
