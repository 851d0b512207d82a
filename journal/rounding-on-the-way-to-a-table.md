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

Steps from zero are not enough, though. I had let an extreme pass if an exact number tied with a rounded one, as that row's own value.
But [the true extreme can be the rounded one](bugs/least-stores-a-rounded-number-that-ties.md).

| Option | Why it lost |
|---|---|
| One witness that steps towards the true number, by one step or by two | Two neighbours can still change places |
| The floor and the ceiling of the true number | A negation swaps them, so `least(-a, b)` would need both at once |
| A second witness that always steps towards zero | It refuses `least(9007199254740993, 9007199254740992e0)`, whose result is exact |
| A second witness that is the true number cut towards zero | Chosen. Cutting keeps the order, so it differs for just those extremes that were rounded away from zero |

The check was a `CASE` that named its value three times, which a second check would have named three times again. It is now one call.

`array_remove`, `array_except`, `array_intersect` and `array_distinct` compare the elements themselves, and those that stay are then replaced by their witnesses.
A map whose key is rounded is still searched by its witness, so a write can be refused if it finds an entry only because of that rounding.

It costs two more copies of each such column from the conversion to the table, which was not timed. The message names the
column and the rounded number, since the original is gone by then.
