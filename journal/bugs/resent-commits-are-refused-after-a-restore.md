# After a restore, lost commits that replace anything were refused under their keys

**Found by.** A tester of restores, a model that wrote none of the code.

**How it showed.** After `accept-loss`, a `CREATE OR REPLACE`, a `DROP` or a second overwrite was sent again, as the manual says. It was refused, since its
table had "been written since an earlier try of this key failed".

**Cause.** `accept-loss` fails the jobs whose commits were lost. The new send was checked against their notes, whose ids and versions are of the lost history.

**Fix.** The leader leaves out the notes of a try that a loss has ended, and of all before it. A first fix compared the job's message in the client, but with that of a lost
output. It changed nothing, and its test passed without it, since the restored table was the one that the lost statement had found.

A tester of this fix, also a model, found that a try which had only failed in the lost history was still held against its retry. Each try now notes the catalog's last commit, and counts
only while that does. A restore also raises every version, which was taken for a write to a view.

**Test.** `CatalogTest.aReplacementThatAnOldBucketLosesRunsAgainUnderItsKey` now sends three statements that build on each other. It was seen to fail without the fix, as was `aKeyThatHadOnlyFailedInALostHistoryRuns`.

**Cost.** A try of the lost history no longer protects newer rows. The retry of a failed replacement of a materialized view needs a new key after any restore.
