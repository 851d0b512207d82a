# $files failed at 17,520 rows, although it may have 100,000

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was stress.

**How it showed.** `count(*)` of the files of a table with 100 columns filled a planner's heap.

**Cause.** Every entry was copied, and then every column was built, with six maps of 100 entries for each file.

**Fix.** `MetadataScans` makes the rows once the query is compiled, and only the columns that it reads. Each row is made
as its entry is read.

**Test.** `HistoryTest.theMapsOfVeryManyFilesAreMadeOnlyIfTheyAreReadAndFit`, and
`ExactWritesTest.theTableOfFilesHasEveryColumnThatIsRead`.

**Cost.** The rows still travel in the plan. So a query that reads over 6 million entries of the maps is refused at
once, and the manual says so. Lifting that would take workers that read manifests.
