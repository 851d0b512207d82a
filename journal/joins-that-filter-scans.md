# Joins that filter scans

## Problem

Warm TPC-H should take half of Trino's time and CPU. At scale 3 on 4 cores it took 0.71 and 0.68. The stages showed why.
Query 17 grouped 18 million rows to answer for 594 parts. Query 21 stored 29 million rows to look up 226,000. Query 10
carried every customer's text through three exchanges. And each scan decoded all columns of the rows that its join then dropped.

## Design

| Question | Chosen | Not built, and why |
|---|---|---|
| How does a join filter its own scan? | It offers a test, as a filter does: a bit for each number in the keys' range, or else a Bloom filter. The scan moves the strongest cheap test to the front | Asking the table itself, which is too large for the cache |
| And another stage's scan? | A broadcast semi join with the stored side. It already copes with little memory, short lives and splits, and every attempt drops the same keys | An operator that loads a Bloom filter if it can. Below a grouping, tasks that decided differently would leave partial groups, and a later division could fail on them |
| What if the small side is on the left? | The left is compiled first. What it has passed filters the right, or else it is stored and its own keys do | A join that marks its table's rows. The marks would be state, and each task would have its own |
| Where do row counts come from? | The footers of a table's first and last files, only if the job filters and has a join of over 64 MB. Measured sides replace the guesses | Sampling in a stage, which adds a round to every query |
| In which order do joins go? | The [snowflake](join-order.md) stays. Its strongest branches go first, and one that drops nothing goes last | A search of all orders, which would trust the guesses further than they deserve |

A side that will probably be broadcast now has one bucket, so that sorted keys stay sorted. If it turns out too large, one more stage divides it.

## Measurements

All runs had 4 cores of a machine whose load was 25 to 75. That is a large doubt: nearly the same build took 17.4 s in a profiled pass
at a higher load, and 13.0 s below. The later build also has other changes of the same day, among them the workers' compile thresholds.
Times are from submit to manifest, and CPU is that of all processes but the client. Each is the median of two passes after one warm-up.

| TPC-H, scale 3 | Seconds | CPU-seconds | Trino 434 in that run | Ratios | MB exchanged | Rounds of planning |
|---|---|---|---|---|---|---|
| Before | 18.8 | 65.7 | 26.6, 96.0 | 0.71, 0.68 | 342 | 30 |
| After | 13.0 | 50.0 | 23.7, 89.8 | 0.55, 0.56: a miss | 95 | 41 |

Two more passes of the earlier build took 18.3 and 19.0 s. No change was timed alone, but these queries each depend mostly on one:

| Change | Query | Seconds | MB exchanged |
|---|---|---|---|
| None of the changes to joins | 1, 6 | 0.59 to 0.47, 0.29 to 0.22 | |
| A join filters its own scan | 19, 8 | 0.79 to 0.45, 1.03 to 0.70 | |
| What the left has passed filters the right | 17 | 1.17 to 0.70 | 18 to under 1 |
| The left is stored first | 4, 21, 22 | 0.65 to 0.44, 2.15 to 1.35, 0.51 to 0.33 | 9 to 1, 82 to 9, 11 to 3 |
| Sides change by their estimates | 14 | 0.57 to 0.36 | 14 to 1 |
| A wide table is joined last | 10 | 1.37 to 0.65 | 100 to 17 |
| A key's rows lie side by side in the table | 13 | 0.83 to 0.52 | |

Testing a key took 3.0 to 5.1 ns while each row stored its place, and takes 1.5 to 3.8 ns with a word of bits for 64 rows.

Three copies of the data, with their keys moved apart, took 30.3 s, or 2.3 times as long. Query 13 grew most, by 3.1 times. The copies tie
under the limits of queries 3, 10 and 18, so those were compared with DuckDB under a total order.

One pass over DuckDB's 99 queries of TPC-DS at scale 2, from fresh workers, went from 98 to 69 s, and the workers' CPU from 205 to 148 s.
Every answer was DuckDB's. The worst change was 0.81 to 0.94 s. A pass in between, whose cores a build shared, took 109 s and 168 CPU-seconds.
One rule came from that pass, so it is not wholly untuned: query 64 showed that a branch that is larger than its parent must not be joined last.

## The limit now

In one pass midway, the tasks' threads took 20 CPU-seconds, and DuckDB takes 21 for everything. The rest was the three schedulers (18), the workers'
fetching and other threads (10), their compilers (7), the store (7) and the platform (3). A third of the tasks' own time is Snappy. Each small stage or round
takes about 20 ms, and a query has up to a dozen in a row. So what is left is mostly outside the joins. The 11 more rounds were not timed at S3's latency.

## The large billing table

Its last stage waits for the store, and half of a shuffled row was its key. Narrow rows are now sorted within each bucket, as totals are.
These are single runs of `bench full-size --shape SHAPE --workers 8 --size 28GB --store-rate 10MB --seed 1 --faults 0%`, with an ideal of 50.9 s.

| Shape | Left rows, MB | The partitioned join | Seconds | Against the ideal |
|---|---|---|---|---|
| `even-join` | 2,056 to 1,015 | 29.2 to 18.5 s | 91.5 to 79.8 | 1.80 to 1.57 |
| `large-join` | 349 to 178 | 7.4 to 6.1 s | 74.4 to 71.5 | 1.46 to 1.40 |

The second gain is noise: the scan of billing, which did not change, made all of it, and the scan of clicks took 1.8 s longer.
Both miss the goal of 1.15, which is 58.5 s. The two scans need 48 s of the links, and reading back 1.2 GB takes this store 15 s more. So with even keys no plan that shuffles can meet it.
Broadcasting billing at two bytes a row might come near, and was not built. Nor was finding the hot keys before billing is scanned, which would save about 3 s.

## What went wrong

- The first version gave wrong answers to three TPC-H queries, since a filter missed the projections on its way down. The random test passed,
  because its key was always the first column. It now shuffles the columns of every step, and then it found the fault.
- That test's files were too short for any scan to be split.
- A callback around each step made a plan of 150 windows overflow the stack in one run of two.
- A right side that the left had filtered was measured as small, so the next join expected almost no rows and stored them again.
