# Shapes of query that nobody had tuned

**The problem.** On 15 shapes of clickstream query, a review found 0.4.0 at 3.8 times DuckDB's time, and 23 times at worst. The goals were 2 and 4.
`verify/benchmarks/shapes` has the same kinds on data of its own, so its figures can't be set beside the review's.

## Figures

Each is a job's seconds, from submit to manifest, on 16 million rows and four cores of a machine whose load was 40 to 67. The store and three schedulers share those cores,
and DuckDB 1.5.1 reads the files directly. They are medians of two or three runs, and single runs differed by up to 45%. Every answer agreed.

"Before" already had the range sort and late decoding. It ran on a newer cluster with fewer warm-ups, and not in turn with "after". So only the changes that name a cause are gains.

| Shape | Before | After | Times DuckDB's, before and after | Cause |
|---|---|---|---|---|
| point-lookup | 0.90 | 0.33 | 8.9, 4.2 | Late fetching, from 0.47 s after four warm-ups |
| group-small | 0.61 | 0.44 | 4.7, 3.8 | |
| distinct-by-region | 7.47 | 5.66 | 3.8, 3.7 | |
| sort-all | 15.06 | 12.28 | 3.0, 2.7 | Merging by sorting |
| percentiles | 8.57 | 0.56 | 38.4, 2.6 | [Runs](percentiles-from-runs.md) |
| dedupe | 11.35 | 11.66 | 2.3, 2.2 | |
| group-user-phrase | 1.89 | 1.90 | 2.3, 2.1 | |
| like | 0.54 | 0.60 | 1.5, 1.9 | |
| regexp | 1.79 | 1.83 | 1.9, 1.8 | |
| top-n | 0.99 | 0.90 | 1.7, 1.7 | |
| sessions | 3.43 | 1.86 | 2.5, 1.5 | Merging and copying by columns gave 2.67, and [measuring](sharing-a-window.md) most of the rest |
| group-url | 3.13 | 2.64 | 2.0, 1.3 | |
| json-to-parquet | 0.69 | 0.58 | 1.5, 1.2 | |
| distinct-users | 0.37 | 0.34 | 1.1, 1.1 | |
| csv-to-parquet | 0.80 | 0.92 | 1.1, 0.9 | |
| Geometric mean | | | 2.75, 2.0 | |

On 50 million rows, four were run again: point-lookup 3.1, group-small 2.9, percentiles 1.6 and sessions 1.3 times DuckDB's. The sort took 2.7 times a plain copy, and its goal is 2.5.

Seven shapes were held back. At first sight their mean was 1.0, from 0.1 to 4.3. The worst had three distinct counts. It was then used for tuning, and fell to 2.8.

## What changed

- **Merging by sorting.** A heap of runs compared and copied one row at a time. A merge now takes the rows up to one bound from every run, and sorts those in the cache. Several narrow keys share one sorted word.
- **Copies of rows** for distinct counts and subtotals came from a join, which lost their dictionaries. An operator now repeats each batch.
- **Counted integers share one key** and one set. That took three distinct counts from 1,100 to 880 ns a row. Texts shared a key too at first, which would have made plain text beside JSON be read as JSON.
- **Late fetching.** A lookup decoded little, but fetched everything. A scan plans files long before it has met a row, so it can't wait to learn that matches are rare.
  It goes by the footer instead: a sought column of two bytes a row or more has many values. After three matching row groups, if those are over a third, it reads ahead again. Its cost at S3's latency was not measured.

## Functions

These are the best of three runs on 12 million rows, in seconds, through each engine's client on the same four cores. A sum of one column took 0.25 s on Trino 434, and 0.33 s on Mayfly.

| Family | Trino | Mayfly | Change |
|---|---|---|---|
| URLs | 2.83 | 1.09 | Plain URLs skip `java.net.URI` |
| `max(x, n)` | 0.21 | 0.20 | A value that can't enter is never encoded |
| histogram | 0.28 | 0.30 | |
| maths | 0.35 | 0.38 | |
| statistics | 0.35 | 0.43 | Squares are summed by batches |
| casts | 0.28 | 0.41 | Plain digits skip a pattern and `BigDecimal` |

## Wrong guesses, and what is left

- I took group-small for a slow scan. On a new cluster its tasks used 0.5 s of CPU, and compiling in the workers, the schedulers and the store used most of the rest, even in the ninth job. The benchmark now runs 25 jobs first.
- I expected the new merge to speed up dedupe. Writing Parquet is 40% of that job, and nothing could be seen.
- Distinct counts of long texts that seldom repeat are the worst of the long shapes. Each text is hashed and copied in two tables, and the second table spills.
