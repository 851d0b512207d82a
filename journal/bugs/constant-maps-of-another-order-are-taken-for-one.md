# Two constant maps that differed only in order were taken for one

**Found by** a tester, a model; see [values that changed on the way](values-that-changed-on-the-way.md).

**How it showed.** Two calls of `any_value`, of such maps, both gave the first.

**Cause.** The planner computes equal expressions once, and constants were compared by Java's `Map.equals`.

**Fix.** Nested constants must also be spelled alike.

**Test.** `EqualValuesTest.eachRowKeepsItsOwnValue`.

**Cost.** None.
