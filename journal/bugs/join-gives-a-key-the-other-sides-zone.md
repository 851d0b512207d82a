# After a join on instants, one side's key had the other side's zone

**Found by** a tester of SQL, a model.

**How it showed.** A left join of readings in UTC with prices in Tokyo's zone, grouped by the date of the prices' key,
gave one day where two are right.

**Cause.** `HashJoin` copied each right key from the left one, which is cheaper than gathering it. Equal instants can
have different zones.

**Fix.** It copies only keys whose type has one form for each value. See [equal and identical
values](../equal-and-identical-values.md) for the other places that were looked at.

**Test.** `EqualValuesTest.eachRowKeepsItsOwnValue`, and `FastPathsTest`.

One recorded comparison had pinned the bug, since Trino's inner join makes the same mistake. It was recorded again as a
left join, for which Trino is right. The other types have both joins.

**Cost.** One more gathered column in a join on instants.
