# pyiceberg finds no row for an infinite constant on a `REAL`

**Found by** the random test of pruning, while [more types](../zones-and-other-types.md) were added.

**How it shows.** pyiceberg 0.11 gives no row of a Mayfly table for `r = -Infinity`, although a file holds one.

**Cause.** It is pyiceberg's, and no bound that Mayfly writes is involved. With no table at all, pyiceberg 0.11.1 binds `EqualTo("r", -inf)`, `EqualTo("r", inf)` and `LessThanOrEqual("r", -inf)` on a float column to `AlwaysFalse()`.
`LessThan("r", 0.0)` stays a filter.

**Fix.** None is possible in Mayfly. Leaving out infinite bounds would change nothing, since the filter is false before a file is looked at.

**Test.** `check_tables.py` leaves out those constants alone, and checks the infinite values and their bounds.
