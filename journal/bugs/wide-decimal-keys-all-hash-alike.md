# Wide decimals with the same low word all hashed alike

**Found by** a tester of the planner, a model.

**How it showed.** `approx_count_distinct` of 400,000 IPv6 networks gave 1, and a grouping or a join on them ran until
its deadline.

**Cause.** `Hasher` and `KeyPacking` read only the low 64 bits.

**Fix.** Both add what a number has beyond one word. That is zero for a narrow value, so it hashes alike in narrow and
wide vectors. An instant's high word is its zone, and is left out. A first try also mixed that zero into a packed
hash, which is not a no-op, and `RandomPlanTest` caught it as one key in two groups.

**Test.** `LargeGroupsTest.decimalsThatDifferOnlyInTheirHighWordsAreCountedApart`. `FastPathsTest` joins on such keys.

**Cost.** Wide values go to other buckets than before. Only their own release reads segments and stored parts.
