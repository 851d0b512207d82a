# After a copy, a job with a plain key was refused as one of 0.3.0

**Found by** a tester of the fixes, a model, by reading.

**How it showed.** A job with `--key` alone was tried again with `--retry` after a copy of the bucket, and was refused as being from "0.3.0 or earlier".

**Cause.** Only a job with `--retry` logged a hash of its listing.

**Fix.** Every job with a key does.

**Test.** `CopiedBucketTest.aDayWhoseFilesArePartlyPutAgainIsReturnedAndSoIsOneThatWasNoRetry`.
