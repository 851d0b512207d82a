# After a copy, repeating a day's put and job put an old day over a newer

**Found by** a tester of the fixes, a model, who read the change and then showed it on real processes.

**How it showed.** A day's file was put again with the same bytes, and its job also read a lookup that came with the copy. The job ran again and exited 0.

**Cause.** Input was the same only if all its ETags were, or all its files were older than the copy. One file had its old ETag and a new time, and the other the reverse.

**Fix.** Files are compared by their bytes: see [the rule](../what-makes-two-inputs-the-same.md).

**Test.** `CopiedBucketTest.aDayWhoseFilesArePartlyPutAgainIsReturnedAndSoIsOneThatWasNoRetry`; `FingerprintTest`.
