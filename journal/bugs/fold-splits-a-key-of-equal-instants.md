# A fold cut one key into many groups if its instants had different zones

**Found by** a tester of real use, a model.

**How it showed.** Six rows of one instant were folded as six groups. So were the two zeros of a `REAL`.

**Cause.** `Fold` found the end of a key with Java's `equals`, though the sort before it compares as SQL does. Nested
keys were grouped rightly, but only because the planner replaced them, so the folder saw them in UTC.

**Fix.** `Fold` compares keys as SQL does, at any depth. Canonical forms are added for the sort, and dropped before the
folder.

**Test.** `EqualValuesTest.aFoldGetsEqualKeysAsOneGroupAndEachRowAsItWas`.

**Cost.** A nested key with several forms travels twice.
