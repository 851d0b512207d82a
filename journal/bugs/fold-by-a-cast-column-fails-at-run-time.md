# A fold that was grouped by a cast could not read the cast's column

**Found by** the tester of clients, a model. After `groupBy(column("ts").cast(DATE))`, a folder's `row.get("ts")` failed the job with
"More than one column 'ts'", once the input had been sorted. 0.3.0 did too.

**Cause.** A cast keeps its column's name, and a computed key is added to the rows under its name.

**Fix.** In the rows that `add` gets, such a key has another name, so `ts` is the input's column. It keeps its place there, and its name in the
row that `start` gets. Refusing the name would have stopped 0.3.0's jobs that never read it.

**Test.** `UserCodeTest.aFolderReadsTheColumnThatItsComputedKeyIsNamedAfter`.

**Cost.** None known.
