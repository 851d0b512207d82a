# A MERGE that only inserts made every pair of matching rows

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was stress.

**How it showed.** A load of the missing days had not ended after 50 s. The day that was there made 40 billion pairs.

**Cause.** The statement became a left join, whose matched rows were dropped afterwards.

**Fix.** `UnmatchedRows` turns that join into an anti join. Writing `NOT EXISTS` into the query's text would have
changed which table an unqualified name means, and lost the narrowing of conflicts to the source's keys.

**Test.** `ExactWritesTest.aMergeThatOnlyInsertsMakesNoPairs`, which would have 360 billion.

**Cost.** None. A `MERGE` that must fail because it changes a row twice still makes its pairs first.
