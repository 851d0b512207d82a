# Delete files of an earlier partitioning got an overwrite refused

**Found by** a tester, a model that wrote none of the code, beside Spark. The bug was never released.

**How it showed.** `INSERT OVERWRITE` of an attached table was refused for "files from before its partitioning was changed", although Spark had written every data file again.

**Cause.** The check also looked at manifests of delete files, which Spark leaves behind. A global equality delete has no partitioning either.

**Fix.** It looks only at data files, since no earlier delete applies to new rows.

**Test.** `AttachedWritesTest.anOverwriteIsNotHinderedByDeleteFilesOfAnEarlierPartitioning`, which failed without the fix.

**Cost.** None.
