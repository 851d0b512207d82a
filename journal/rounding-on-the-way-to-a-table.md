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

`StoredRoundings` then follows the marks through whatever only chooses or moves values: choices, arrays, lambdas,
joins, unions, keys, extremes and windows. Arithmetic and a cast to the same or a narrower type end the way.

Two details were not obvious. A `DOUBLE` becomes an integer by its value, but a decimal by the digits that it prints as. So
2^60 is an exact `DOUBLE`, and yet comes back as the decimal 1152921504606846980. The check for an exact column therefore
asks that both agree. And the check's failure must not be one that `try` catches, or it would store a null.

## Where the check runs

At first it ran where the conversion is. That [failed sound writes](bugs/least-refuses-a-value-that-it-does-not-store.md),
in which `min`, a subscript or a filter dropped the number.

| Option | Why it lost |
|---|---|
| A flag beside each value | An array needs an array of flags, and each of dozens of functions a rule for them |
| Collect the rounded numbers, and join them with the stored rows | It reads the input twice |
| A witness: the same computation, in which a rounded number lies one step further from zero | Chosen |

A witness has its value's type, so every function, aggregate and window takes it as it is. The write fails where a stored
value differs from its witness. My first idea was to step towards the true number. But two neighbours can then change
places, and leave their minimum as it was. Steps from zero can't, and they survive a negation. A key stands for its whole
group, so it takes the least and the greatest witness.

It costs a second copy of each such column from the conversion to the table, which was not timed. The message names the
column and the rounded number, since the original is gone by then. An extreme passes if an exact number ties with a rounded
one, since it is then that row's value.
