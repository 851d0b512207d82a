# A repeat was refused if an old disk answered the read of its key's mark

**Found by** the table checker, in a run by a tester, which was a model.

**How it showed.** The repeat was refused because its mark "is damaged or is of no known commit". Nothing committed twice.

**Cause.** The leader found the mark beside a witness, but read it, and looked for its commit's copy, on whichever disk answered.

**Fix.** The look for the copy has a witness. No store ties a read to one, so a mark that was found and can't be read is sought and read again, after a new marker, up to eight times.
A mere question about a key no longer refuses on such a doubt. It says nothing, and the job finds out while it holds the key.

**Test.** `RestoresTest.aRepeatIsNotRefusedIfAnOldDiskAnswersTheReadOfItsMark`, which failed without the fix.

**Cost.** On S3 and MinIO, three more requests for a repeat whose job has left the history. A mark that really is damaged is refused seven markers later.
