# Rounding on the way to a table

A value is stored exactly, or the statement fails. The check was at the column, so it missed a `BIGINT` that had
[already become a `DOUBLE`](bugs/l9-integer-beside-a-double-is-stored-rounded.md) beside one in a `CASE`.

Only the last of these options was built. The others lost on the examples given.

| Option | Why it lost |
|---|---|
| Refuse a `DOUBLE` above 2^53, or one that is coarser than its column | It refuses `1e18` for a `BIGINT` and `0.5e0` for a `DECIMAL(38,20)`. It passes 1.00000000000000000001, which has become 1 |
| Push the column's type down into the query | That changes what the query means. It is how [a `UNION` lost rows](bugs/insert-of-a-union-loses-rows-that-round-alike.md) |
| Check every implicit conversion in a statement that writes | `WHERE coalesce(id, 0e0) > 0` and `sum(coalesce(id, 0e0))` would fail, though nobody takes them for the id |
| Mark those conversions, and check the ones that reach a column | Chosen |

While a thread plans rows for a table, `Roundings` gives an implicit conversion that may round a name of its own. It
computes what a cast does, and a constant that it would change is not folded. Views and a dataflow's `Term.when` are
compiled on that thread, so they are covered. Queries get no marks, and their plans are as before.

`StoredRoundings` then follows each column back through whatever only chooses or moves values: choices, arrays, lambdas,
joins, unions, keys, extremes and windows. It turns the marks on that way into checks. Arithmetic and a cast to the same or a
narrower type end the way.

Two details were not obvious. A `DOUBLE` becomes an integer by its value, but a decimal by the digits that it prints as. So
2^60 is an exact `DOUBLE`, and yet comes back as the decimal 1152921504606846980. The check for an exact column therefore
asks that both agree. And the check's failure must not be one that `try` catches, or it would store a null.

The check runs where the conversion is. So it may fail on a row that a later filter would have dropped, and the message
then asks for a `CAST`.
