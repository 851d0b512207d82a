# A retry after its day's folder was cleaned up replaced the day's result with nothing

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A key that has succeeded no longer runs again unasked, and is not returned once an input has changed. The retry is refused until it says `--on-change keep` or `rerun`. That also ends three later finds: a task of eleven tables, a lookup that was stored again with the same bytes, and a task that also reads later days. The test is `CleanedUpInputTest`, `RetryOptionsTest`.

## As it stood in 0.4.0

**Found by** a tester of the fixes, a model. 0.3.0 has it too.

**How it showed.** A task read one day's folder of a table. That folder was removed while others stayed, and the retry published an empty version.

**Cause.** A clean-up was known only by a location with no file at all.

**Fix.** If the scans now find nothing in a table, and the other tables are as they were, the retry is refused and the result stays. An output with no rows still counts as found.

At first the retry returned its job. A tester of that fix then emptied `holds/state=active` by moving its last hold, and got stale rows with exit 0 where 0.3.0 was right. The two cases look alike, so both are refused.

**Test.** `CleanedUpInputTest.aDayOutlastsLaterFoldersAndTheLossOfItsOwn`.

**Still open.** If another table has changed too, as when a lookup was made again, the retry runs and publishes no rows. Refusing that as well would stop a nightly task for as long as one of its filters finds nothing.
`aDayOutlastsTheLossOfItsFolderThoughItsLookupWasMadeAgain` is expected to fail.

The tester of the last history showed the same after a failed try of the key, and once its job has left the history. The look is made only if the key's last job is known and has succeeded.
Making it for the key's last result was not tried. `aDayOutlastsTheLossOfItsFolderAfterAFailedTry` is expected to fail, and the case of the history has no test of its own.
