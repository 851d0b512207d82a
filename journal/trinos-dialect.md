# Two dialects on one engine

A tester, which was a model, chose 51 expressions to differ from Trino's, and 19 silently did. A gateway that speaks Trino's protocol can't have any, and the command's default must keep 0.4.0's answers.

## Where the dialect lives

| Option | Why, or why not |
|---|---|
| Rewrite Trino's text to the default dialect | Half of the differences depend on types, which the text does not have: `a / b` is three functions |
| A flag that the engine's functions read | Every worker would carry it, and a view in one dialect could not be joined to a query in the other |
| Bind names differently, and override those known to differ | A function that is added later would reach Trino's clients unchecked |
| Bind only the names that are listed | **Chosen.** `TrinoRules` builds the same expressions as the default dialect, so the planner and the workers know of no dialect |

Most rules are spelled with functions that the engine had. Three were not, since Trino's answer is that of a library: its patterns are Joni's, its URLs are `java.net.URI`'s, and its JSON is Jackson's.
I meant to keep RE2, and to refuse the rows on which it might differ. But `\w` and `\d` differ on any text that is not ASCII, which is ordinary. The engine's JSON search skips what it does not need, so it finds
`a` in `{"b":[oops],"a":1}`, where Trino gives null. So those three use the same libraries, which a worker loads only when they are called. **None has been timed,** and `json_extract_scalar` is surely slower than `->>`.

NaN was the widest difference. The engine lets it equal itself and exceed all else, which joins, groups and sorts need. An equality of two doubles stays in the plan, so that it is still a join's key, and gets a second condition.
`max` of doubles is the negated `min`. Where neither trick serves, as in `IN` over a subquery, doubles are refused. The cost is that `x > 5e0` on a double no longer reaches Parquet's statistics, which never gave a lower limit for doubles anyway.

## What the real Trino showed

I wrote the rules from memory, and then recorded 3,642 queries from Trino 434. These were wrong:

| My guess | Trino |
|---|---|
| `TRY_CAST(' 12 ' AS INTEGER)` is 12 | Null, and so for decimals. Doubles and dates are trimmed |
| `date_format` cuts microseconds | It rounds to milliseconds, so 23:59:59.999999 prints as the next day |
| `truncate(7)` is an integer | `decimal(10,0)` |
| `trim(x)` reaches its rule with one argument | Calcite's parser fills in a space, so the rule never saw that none was named |

A second seed with 9,266 queries, which I had not tuned on, then differed in two. Both added milliseconds to a `timestamp(0)`, which Trino rounds away. The engine has one precision, so that unit is refused until types carry theirs.
Both seeds draw on the same pools of values, so they say nothing of values that I did not think of.

Two differences are left, in which Mayfly fails and Trino gives null: a bad constant as a unit beside a null argument, and as a group beside a null text. [A bad length](bugs/bad-length-beside-a-null-fails.md) was a third.

## What other queries showed

A model that wrote none of the rules then tried about 400 queries outside those pools. The worst differences were in clauses, which no list of names guards: `UNNEST` of several arrays gave no rows if one was null, since `zip` is null then, and the column of `USING` kept one side's type, so `y / 4` was 0 rather than 0.5.
`array || NULL`, `10.`, `DECIMAL '10'`, the order of `array_intersect` and the type of `grouping` were corrected too.

For `(a, b) IN (SELECT ...)`, Trino takes null members as equal in a select list and under `NOT`, but not in a plain filter. We refuse the first two rather than copy that.

## substr

In 0.4.0, `substr(card, -4)` gave the whole number, as the standard's `substring(card FROM -4)` does. Trino, Spark and DuckDB all count from the end, and do so for `substring(card, -4)` too.
Calcite parses both forms of `substring` to one node, so the script's reader now spells the one with commas as `substr`. `SemanticsTest` asserted the old value of `substring('hello', -2)`. It now asserts that for the form with `FROM`.
