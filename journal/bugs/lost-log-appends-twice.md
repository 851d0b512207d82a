# After a loss of the log, a retried append was applied twice

**Found by** the model that listed the promises, as a contradiction (C7): the Python page said that a key never appends twice, and the
page on operations excepted a lost log.

**How it showed.** Append day 2 with `--key --retry`, put an older log back, run `accept-loss`, and repeat the night's commands. Day 2
was in the total twice, and its command exited 0.

**Cause.** Only the log knew which key had made a version.

**Fix.** Such a job stores a [receipt](../receipts.md) before its manifest, and `accept-loss` logs the receipts that the log lacks.

**Test.** `RecalledKeysTest`; `RestoreTest.appendsThatTheLogHasLostAreNotAppliedAgain`; and the model of a workflow in `RetriedAppendTest`, which now
also prunes and loses its log. With no receipts it fails at its first seed.

**Cost.** One more write before the manifest, for a job that has `--retry` or reads an output.
