# A new cluster in an old folder kept the old one's leavers

**Found by** a model that read the code.

**How it showed.** `users-seen` outlived `Secrets.generate`, so the new cluster's schedulers would refuse a user whose name had left the old one.

**Cause.** The file was added after the code that clears a folder's users.

**Fix.** It is deleted with them.

**Test.** `FolderTest.aNewClusterInAnOldFolderKnowsNoLeavers`, which was seen to fail without the fix.

**Cost.** None.
