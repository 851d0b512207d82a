# Among three schedulers, an override was granted to an empty folder

**Found by.** The tester of recorded bugs, a model that wrote none of the code.

**How it showed.** An emptied member and one that was behind were both overridden, and elected a leader without an
acknowledged job.

**Cause.** Only a cluster of five asked whether the folder had ever caught up.

**Fix.** A member whose log is empty gets no override. A note that it has caught up would have refused the current
folders of 0.5.0, which have none.

**Test.** `OperatorTest.anEmptyFolderGetsNoOverrideButJoinsOnceTheThirdIsReplaced`.

**Cost.** After the loss of two disks of three, the missing member must be started or replaced.
