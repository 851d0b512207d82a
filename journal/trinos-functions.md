# Trino's functions are mostly spelled with others

The dialect refused `try`, the type `JSON`, and some seventy functions that jobs from Athena use.

## JSON

| Option | Why, or why not |
|---|---|
| Text that the planner knows to be JSON, as in the default dialect | It can't be a member, and `UNNEST(CAST(... AS ARRAY(JSON)))` is the usual idiom. A client would see `varchar` |
| A type, with a reader for each target of a cast | The fastest, but it repeats every rule for casting text |
| A type, and a cast that opens one level and casts the members in a lambda | **Chosen.** It also gave `CAST(split(...) AS ARRAY(INTEGER))`. A value is parsed once for each level |

## try

The engine could already give null for any failure. But it also fails on sound values, such as an array of 20 MiB, and a null would then be a wrong answer. Those failures have a class of their own, which `try` passes on.
A batch that fails is tried again in 16 parts, and so on down to rows.

## Statistics

Results must not depend on where tasks are cut, which rules out Trino's running means. Rounded sums of products lose every digit to a mean such as a Unix time. So a fused multiply-add splits each product into
doubles that add up to it exactly, and the engine's exact sum is read without rounding. That needed no new state. `kurtosis` takes 15 such sums, and has not been timed.

## Columns that only types can tell

Calcite sees no types, so it can't expand `row.*` or an `UNNEST` with no names. Typing all names first would mean a second resolver. Instead the query is cut down to that one value, with the `WITH` and `FROM` around it, and compiled
to learn its type. Only such queries pay, with one more parse and compilation for each place.

## What the real Trino showed

| My guess | Trino 434 |
|---|---|
| `corr` of integers is a `DOUBLE` | A `REAL`, of values that are first rounded, so `covar_pop` of three near Unix times is 0. The default dialect does not copy that |
| `approx_percentile` of decimals is a `DOUBLE` | A `REAL` |
| `format_number(-123456789)` is -123M | -123.46M |
| `$[01]` finds nothing | It is `$[1]` |

Second seeds then gave 11,298 queries, which differed in one: Trino fails on `json_array_get` of a JSON null by a negative index, where Mayfly gives null. They draw on the same pools of values as the first.

`verify/trino/benchmarks.py` ran Trino's own text on both, over the same Parquet files, with `CHAR` stored as `VARCHAR`. All 22 queries of TPC-H at scale 0.01, and all 103 of TPC-DS at scale 1, gave the same rows
and types, but for the lengths of texts. Two of the latter have no rows. They needed none of the new functions.

## Speed

`verify/trino/families.py` takes the best of three runs on 1.5 million rows. Both engines had the same four cores of a machine whose load was about 60, so small differences mean nothing.
Mayfly's times include a job's fixed cost, which was 0.25 s or more, and so this does not compare the cheap families.

| Family | Trino, s | Mayfly, s |
|---|---|---|
| nothing | 0.06 | 0.58 |
| text | 0.92 | 0.69 |
| characters | 1.47 | 1.49 |
| format | 4.12 | 0.72 |
| patterns | 1.87 | 1.34 |
| URLs | 0.65 | 0.86 |
| JSON scalars | 1.02 | 0.57 |
| JSON parsing | 2.62 | 1.05 |
| JSON casts | 2.24 | 1.61 |
| casts | 0.09 | 0.37 |
| try | 0.68 | 0.67 |
| maths | 0.10 | 0.26 |
| arrays | 1.78 | 1.07 |
| statistics | 0.09 | 0.36 |
| histogram | 0.08 | 0.27 |
| extremes | 0.08 | 0.44 |

The worst gap was `max(price, 5)`, at 1.53 s. It was first the last five rows of a window, which needed no new state but sorted every row. A heap for each group takes 0.44 s.

## Casts

On 15 million rows, the worst gaps were casts that the first families had not tried. Each went through a string and a `BigDecimal`, and Trino's dialect
also matched a pattern. Now plain digits are read from their bytes by the parser of files. A double is scaled and rounded in binary, unless it is
large or within 0.01 of a half, where its printed digits could decide otherwise.

The figures are medians of three runs of `families.py` on each build in turn, each on a cluster that had just started. Both engines had the same four cores of a busy machine.
A query that only sums took Trino 0.2 s, and Mayfly 0.2 to 0.7 s as its workers warmed up.

| Family | Trino, s | Before, s | After, s | What changed |
|---|---|---|---|---|
| texts to doubles | 0.60 | 1.95 | 0.91 | The parser, and no pattern |
| texts to decimals | 0.67 | 1.62 | 0.81 | The same |
| doubles to integers | 0.24 | 0.91 | 0.44 | Rounding in binary, a table of powers, and one loop for a function of two doubles |
| doubles to decimals | 0.92 | 0.97 | 0.48 | Rounding in binary |
| rounding | 0.28 | 0.56 | 0.51 | The table and the loop, which gained nothing clear here |
| casts | 0.31 | 0.56 | 0.69 | Nothing that these digits meet. The runs differ by more than this |
| maths | 0.40 | 0.62 | 0.69 | One loop for a function of one double gained nothing, and was dropped |
| statistics | 0.37 | 0.68 | 0.68 | The loop for the errors of products gained nothing |

So Mayfly is still slower than Trino in all of these but one, by about its fixed cost. These runs can't tell how the two compare for each core on a long scan.

## A zero's sign in a key

Keys are hashed by their bits, so a negative zero became zero, and `GROUP BY round(x)` showed `0.0` where Trino shows `-0.0`. Hashing the two alike would have
changed every table of keys. Instead Trino's dialect shows the greatest form among a group's rows, which costs one more aggregate for each floating key, and keeps a filter
on that key above the grouping. The default dialect keeps its answers.

Two other listed differences were none. Trino too applies `HAVING hour(k) = 2` before it groups, and its maps from aggregates are in the order of a hash table.
