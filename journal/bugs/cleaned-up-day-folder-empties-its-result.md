# A retry after its day's folder was cleaned up replaced the day's result with nothing

**Found by** a tester of the fixes, a model. 0.3.0 has it too.

**How it showed.** A task read one day's folder of a table. That folder was removed while others stayed, and the retry published an empty version.

**Cause.** A clean-up was known only by a location with no file at all.

**Fix.** A table in which the scans now find nothing counts as cleaned up, if the other tables are as they were. An output with no rows still counts as found.

**Test.** `CleanedUpInputTest.aDayOutlastsLaterFoldersAndTheLossOfItsOwn`.
