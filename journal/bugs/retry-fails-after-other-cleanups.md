# A retried task failed if its cleaned-up input had left a marker, or lay in another bucket

**Found by** a tester of the clients, a model.

**How it showed.** A job with `--key --retry` succeeded, and its input files were deleted. Each retry then exited 1, where it should have returned that job, if
the folder still had a `_SUCCESS` or was in another bucket.

**Cause.** The submit tells a missing input by the cause of the planning's exception. One exception had no cause, and the other was wrapped once more.

**Fix.** Both have that cause.

**Test.** `LocationsTest.anInputThatWasCleanedUpIsMissing`.
