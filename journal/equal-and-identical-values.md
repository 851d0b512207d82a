# Equal and identical values, and tests that reach the fast paths

Instants in different zones, the two zeros, and maps in different orders are equal, but a function can tell them apart.
Testers, who were models, found five bugs in which one such value stood for another. They also found two that changed
plain numbers, in paths that only large or uneven inputs reach.

## Where one value stands for another

| Place | Verdict |
|---|---|
| `HashJoin` copies the right key from the left | Wrong. It now asks `Canonical.hasSeveralForms` |
| `SplitAggregate` reads an expression from a key | Wrong. The form becomes a further key |
| `FilterPushdown` moves a condition on a key below its grouping | Wrong: `hour(t) = 8` above `GROUP BY t` counted one row of a group of three. Only comparisons and tests for null of such keys move now |
| `min` and `max` of nested values | Wrong in SQL, and in another way in the Java API |
| `Fold` | Wrong for plain keys. Nested keys and orders reached the folder in UTC, which nobody had reported |
| `EagerAggregation`, `KeyFilter`, `Decorrelation` | Right, by reading |

The option that lost was to give every instant a separate key in UTC, in `Plans.asKey`. It is one change, but every
grouping by an instant would then need a further aggregate to show a zone, and a computed key cannot be tested inside a
scan. It would not have mended the filter or the extremes either. It was not built.

## The random test

`FastPathsTest` runs each query in four ways: on JSON and on Parquet, and with the cloud's costs or with costs and
heaps so low that 12,000 rows are partitioned, sorted and spilled. The engine has no switches for its fast paths, and
adding some would have made paths that only tests take. The tables have nested columns between texts of very uneven
widths, repeated and constant keys, wide decimals, and instants in three zones.

On the unfixed code, 8 of the first 40 seeds failed: 14 and 28 for the scan, 10, 13 and 38 for the repeated key, 17 for
the join's zone, and 1 and 27 for `max`. The older tests had come close. `SurvivingRowsTest` had its long text before
its nested columns, and `CompactorTest` drew its keys with `distinct()`.
