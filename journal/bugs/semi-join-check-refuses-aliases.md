# A subquery in the ON of a semi join was refused for its aliases

**Found by** a tester of SQL, a model. In `t LEFT SEMI JOIN u ON t.k IN (SELECT x AS k FROM w)`, `k` was called ambiguous. 0.3.0 ran it.

**Cause.** [The check for names that both sides have](anti-join-after-using.md) walked each whole item, and took its alias for a column.
It also missed every clause but the select list and `WHERE`.

**Fix.** There is no separate check. `FromColumns` refuses such a name when it resolves one, and is not asked about aliases.

**Test.** `NamesAndLabelsTest.anAliasIsNoColumnOfASemiJoin`, and `RefusalTest` for a name in a subquery's own `ON`.

**Cost.** None known.
