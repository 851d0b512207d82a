# All recorded comparisons with Trino drew on the same values and tiny tables

**Found by** a model that reviewed the journal. Each search by hand outside those values had found wrong answers.

**Fix.** `verify/trino/mixtures.py` gives the existing templates other values and types, as columns. It also makes calls within calls, in 14 kinds of clause over a table of 300 rows.

**What it found.** Two runs against Trino 434 had about 4,100 and 6,700 queries. Trino answered all 2,100 clauses of the second, and none differed.

| Difference | Outcome |
|---|---|
| A cast of `'١٢'` to `DECIMAL` failed, where Trino gives 12 | Fixed. Integers already took such digits |
| A frame of `GROUPS` is refused | The manual now says so |
| Beside `sum(DISTINCT 1.5)`, Trino's `count(DISTINCT 1.5)` counted every row | Trino's error, which the manual now lists |
| Trino refuses a `BIGINT` where a count of digits or elements goes, fails for some decimals of 38 places and for `round(x, -20)`, and can't partition by an array that holds a null | Mayfly answers, which stays |
| A bad constant pattern beside a null text is refused, where Trino gives null | It stays, since the refusal names the pattern before a job starts |

The listed differences in `array_except`, in the text of a `REAL` and in its cast to `BIGINT` showed too.

**Test.** `TrinoDialectTest.theDigitsOfAnyScriptCastToADecimal`. That class also replays the whole output of the first seed. It used to excuse a failure where Trino gave null for a bad operand beside a null, and no longer does.

**Cost.** 345 more recorded queries.
