# Signs, parentheses and escapes changed an answer, and VALUES rounded one

These are **fixed**. `TrinoDialectTest` and `RowChangesTest.aDoubleInOneRowDoesNotRoundTheOthers` test them.

| Fault | Cause | Fix |
|---|---|---|
| `-(2147483648)` was an `INTEGER`, `-0e0` was zero, and `ORDER BY +1` named a column | Calcite's parser folds a sign into its number | In Trino's dialect, the number goes inside a function that returns it |
| `x IN ((SELECT ...))` was false for no rows | The parser drops the parentheses | The same function |
| `U&'\+01F600'` was misread | Calcite takes four characters of every escape | Mayfly reads the escapes |
| A table or a view got a column `_col0` | Nothing checked | Trino's dialect refuses it |
| `INSERT ... VALUES (9007199254740993), (1e0)` stored ...992 | The rows met in `DOUBLE` | The default dialect converts each to its column's type first. Trino stores ...992, and so does its dialect |
| `map_keys` was sorted, and `ARRAY[-0e0]` lost its sign | Every nested value was canonical | [Only keys are](../arrays-maps-and-rows.md#only-keys-are-canonical) |
