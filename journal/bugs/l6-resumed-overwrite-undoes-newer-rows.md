# A resumed `INSERT OVERWRITE` deleted newer rows

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** An overwrite of one day failed, a colleague inserted into that day, and the resume removed the colleague's row.

**Cause.** The leader compares only tables' versions, which would also refuse a write to another day, so changes of rows had been
left out.

**Fix.** The commit stage fails if a file that it would remove has changed since the failed job's version. See [keeping newer
work](../keeping-newer-work.md).

**Test.** `NewerWorkTest.aResumeKeepsNewerRows`, and `aResumedOverwriteGoesOnBesideNewerRowsOfAnotherPartition`.

**Cost.** The job runs before it is refused. It is also refused if that version's history has expired. A retry under a key is
still a new request.
