# How much of Calcite to trust

## The problem

SQL must never give a wrong answer, and its planning counts in the time from command launch. Calcite
brings its own semantics: decimals of 19 digits, padded `CHAR` literals, Latin-1 strings, constant
folding, and simplifications that assume its types. Each can be overridden, but one that is missed is
a silent wrong answer.

## Options

| | |
|---|---|
| Configure Calcite's type system, and translate its typed expressions | Not built. The list of things to switch off has no known end |
| Use only its parser, and write a binder | Not built. It would start fastest, but name resolution and the grouping rules would be ours |
| Let it resolve names and build the algebra, and show it no value or type | Chosen |

Before validation every constant and operator becomes an opaque call, and every column is `ANY`.
Types are given afterwards, by the rules that Java jobs use, and constants are folded by the workers'
own evaluator. No planner rule runs, and compiling 700 random queries loads no class of Janino's
compiler.

## Subqueries

The plan was to use `TopDownGeneralDecorrelator`. Its source keeps one inner column for each outer
one, so I tried this on 1.42.0:

```sql
SELECT k FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k AND u.n = t.k)
```

The result joins on `u.n` alone; `u.k = t.k` has become `u.k IS NOT NULL`. The older
`RelDecorrelator` was not tried. Both rest on correlation variables, and the converter registers
those only for the first subquery of a `HAVING`. So a subquery becomes an opaque call whose operands
are the outer values that it reads, and the `subquery` package turns it into joins. Conditions are
lifted into a semi, anti or left join where they can be. Otherwise the subquery is joined with the
distinct outer values, which always works and runs the outer query again.

## What still went wrong in Calcite

Hand-written comparisons with DuckDB found these. Only the first was a wrong answer.

- The Babel grammar reads `1 + n::INTEGER * 2` as `(1 + n)::INTEGER * 2`. The cast is now respelled
  as a subscript, which binds tightly.
- The validator lets a subquery in a grouped select list read a column that is not grouped. It showed
  as an index out of bounds.
- `LEFT SEMI JOIN` parses but does not convert, a `USING` column is ambiguous in `WHERE`, one
  `ORDER BY` directly inside another throws, and `date_diff` has BigQuery's grammar.

I guessed that most of Calcite's dependencies could be left out. Its static initialisers reflect on
them, so only protobuf, the HTTP client and the connection pool could.

## Names

Later checks found wrong answers in Calcite's names too. `HAVING` saw only top-level keys, so it took
a `ROLLUP` key for an alias. `unknown` was a constant, and `ROLLUP` and `CUBE` dropped repeated sets.
Patching each would have added to four workarounds for `USING`. Instead every column gets its table
before Calcite sees it, and sets are listed in full. That also gave `QUALIFY`, `GROUP BY ALL` and
`FULL JOIN ... USING`. A test tries each of Calcite's words that DuckDB takes as a name.

DuckDB 2.0 is no reference in two places. With `GROUP BY ALL` and an alias in `HAVING` it returned
equal keys in several groups. It also gave other subtotals where one key had several spellings.

## JSON values

A JSON type would have reached every operator and format. Recognising `CAST(json_extract(...))` alone
would have missed a value that passes through a subquery. So a pass follows which columns hold JSON,
and rewrites their casts and comparisons. Numbers are respelled as DuckDB does, but without its
rounding to a double. Broken JSON still fails the job, since null would hide it; `json_valid` guards.

## Start-up

Compiling the main job took 1.44 s of the main thread's CPU in a JVM that was recording an
ahead-of-time cache, 0.36 s with that cache, and 24 ms the second time (one run each, on a busy
machine). The command's training run therefore compiles and plans a query.

## Random queries

16,000 seeded queries ran against DuckDB 2.0 while the code settled, and 3,000 of them on its last
version. DuckDB had an internal error on about 1 in 900. None showed a wrong answer of ours.

- Three differed because DuckDB drops fractions where a `DECIMAL(38,0)` meets a `DECIMAL(9,2)`. The
  generator now narrows sums of decimals in DuckDB's copy of a query.
- In seed 11372 DuckDB gives 31 rows and we give 7. It gives 7 for two simpler, equivalent queries,
  and so do nested loops over the same tables.
- Seed 652 was refused: Calcite's builder, proving an aggregate's keys unique, tried to run an opaque
  operator. I had thought that no metadata was used, since the main job uses none. Aggregates are now
  built without the builder.
- Seeds 8822 and 12987 ran for over 45 s on 40 rows. Two inputs that each equalled an outer value
  were not joined to each other, and formed a cross product. That equality is now derived.
- Seed 12834, with `NOT IN` correlated two deep, had 1,617 stages, because the distinct outer values
  were taken from a plan that held every earlier subquery. They now come from the plan before those.
  Plans still grow exponentially with the depth of such nesting.
