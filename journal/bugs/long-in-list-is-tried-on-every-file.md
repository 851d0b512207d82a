# A long IN list was tried on every file, value by value

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was stress.

**How it showed.** A `DELETE` of 25,000 ids from 10,000 files was not planned within its minute.

**Cause.** The list became one comparison for each value, and Iceberg's library walked them all for each file. Its own
`IN` would not help, since it gives up on bounds above 200 values.

**Fix.** `ValueLists` sorts the values, and puts a range around each half. The library stops at a range that a file lies
outside, so it does a binary search. The test for nulls names the column once.

**Test.** `PruningTest.aLongListIsSearchedAndNotTriedValueByValue` counts the comparisons.

**Cost.** One sort for each filter.
