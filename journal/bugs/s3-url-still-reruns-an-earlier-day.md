# A later day's folder still ran an earlier day again if the location was a URL

**Found by** a tester of the fixes, a model. 0.3.0 has it too.

**How it showed.** With `s3://` and the cluster's own bucket in the location, repeating two days left the shared output at day 1.

**Cause.** The files were noted a second time under the bare name, which no scan has, so they all counted.

**Fix.** They are noted only under the location as written.

**Test.** `CleanedUpInputTest.aDayOutlastsLaterFoldersAndTheLossOfItsOwn`.
