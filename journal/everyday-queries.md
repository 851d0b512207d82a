# 100 everyday queries beside Trino

About 8,000 recorded cases agreed with Trino 434, but their authors knew the code, and most try one function. They could not say whether an analyst's query runs.
So a model wrote [100 queries](../verify/trino/everyday.sql) on a nested clickstream and its invoices, without seeing the code or the lists of functions, and froze them
before running any. `everyday.py` loads both engines and compares rows and types through Trino's Python client. The goal was 95 running and none wrong.

| | Ran | Other rows | A type spelled otherwise | Refused |
|---|---|---|---|---|
| The first run | 96 | 0 | 21 | 4 |
| After the fixes | 97 | 0 | 4 | 3 |

Trino writes a result's type as `decimal(38, 2)`, with a space, and now so does Mayfly. The four that remain are `varchar` for `varchar(n)`. That is a documented
difference, which the script has ignored since the first run. It also allows doubles an error of one part in 10^13, and `approx_` functions 10%.
The three refusals are `json_value`, `LATERAL` and the difference of two timestamps. The tables have about 1,000 rows in all, so this says nothing of large jobs.

The fourth refusal was a [serious bug](bugs/values-that-changed-on-the-way.md): after `UNNEST(tags) t(tag)`, even `WHERE tag = 'promo'` failed.
Only one of the 100 met it, so the first score was better than the product. No recorded case had caught it.

## Looking for differences on purpose

About 500 further queries were written with the code in view. They found the other faults in that entry.

- **A wrong guess was that keys would be the weak place.** Equal instants in other zones, maps in other orders and negative zeros met as keys wherever both engines
  ran the query. `KeptValuesTest` checks that across tasks. The faults were the reverse: a value that had been made fit to compare was then shown.
- Skipping files by instants, `REAL`, `TIME`, bytes and `UUID` gave Trino's rows for all 136 filters, in a session in New York across a change of clocks.
- **Trino is not always the better answer.** It moves a filter such as `hour(k) = 1` below `PARTITION BY k`, to the other side of `a.k = b.k`, and into both sides of `EXCEPT`,
  although equal instants have other hours. At least, that explains its rows in six queries. Mayfly filters where the query says, and was left so.
  For `GROUP BY k HAVING hour(k) = 1` the two agreed. Mayfly moves that filter below the grouping. Holding it back would stop it from skipping files, whose instants are all in UTC. It is [now held back](bugs/having-on-a-key-counts-part-of-its-group.md) all the same.
