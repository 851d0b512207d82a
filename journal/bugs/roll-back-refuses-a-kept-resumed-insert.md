# A roll-back kept a resumed insert's rows, but refused its key

**Found by.** A tester of tables' history, a model that wrote none of the code.

**How it showed.** Four retried inserts committed as one group, and the last was rolled back. A repeat of another was refused as rolled back, and the message named
another insert's job.

**Cause.** A roll-back names the jobs that it spares by the folders of their files. A job that resumes another writes in that one's folder, and the leader looked
for its own id. An insert of no rows has no folder to name.

**Fix.** The leader compares folders, and takes a grouped insert of no rows as kept. A refusal names the statement's own job.

**Test.** `GroupsTest.aRollBackSparesAResumedJobByItsFolderAndOneThatAddedNothing` and `theRefusalOfARidersKeyNamesItsOwnJob`. Both were seen to fail without the fix.

**Cost.** None.
