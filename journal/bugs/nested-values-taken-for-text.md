# Lists, structs and JSON were taken for their text

Testers, which were models, found these in 0.4.0.

## How it showed

1. On a Parquet list, `contains(tags, 'vip')` also found `vip_trial`, and `length(tags)` counted characters. `max` of a struct put 9 after 10.
2. `CASE WHEN trial THEN 'free' ELSE props->'plan' END` made two groups, `free` and `"free"`.
3. A sum over a struct's field was short if two files spelled the field in different letter case, and the planner computed a `WITH` query once.

## Cause

1. Nested values were JSON text, and nothing knew where a text came from.
2. Plain text was made JSON where it was compared with JSON, but not where it was only mixed with it.
3. `JsonPaths` took the columns of a shared step for the job's output, into which no JSON function looks. So the reader checked no field.

## Fix

1. They are [types of their own](../arrays-maps-and-rows.md). For a column that is still read as VARCHAR, `TextUses` follows it through the plan, and
   the reader refuses a nested value if a step orders it or takes it apart. The order that only breaks ties, or picks `any_value`, does not count.
   An object in JSON Lines has no order of its own, so it still sorts as text. A field that is declared VARCHAR inside a ROW is plain text too.
2. Text that `CASE`, `coalesce`, `greatest`, `least` or `UNION` mixes with JSON must be JSON.
3. A shared step gets the uses of all its readers.

## Test

`NestedAsTextTest`.

## Cost

Some queries that meant the text must now say `CAST(c AS VARCHAR)`.
