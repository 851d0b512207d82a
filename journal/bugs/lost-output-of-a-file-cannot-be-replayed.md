# After a restore, a keyed file could not publish its lost output again

**Found by.** A tester of restores, a model that wrote none of the code, before the cause was released.

**How it showed.** A file inserted rows and then published a report. After a restore, `--on-change keep` said to use `rerun`, and `rerun` was refused because the insert had committed.

**Cause.** The command refused `rerun` whenever an earlier statement was a repeat, since that statement would not see new input.

**Fix.** It goes on if the last job of the output's key has failed or lost its result, since it then replaces no result.

**Test.** `CatalogTest.aFileWhoseOutputWasLostPublishesItAgain`.

**Cost.** One more request for each such repeat. It is still refused once the lost job has left the history.
