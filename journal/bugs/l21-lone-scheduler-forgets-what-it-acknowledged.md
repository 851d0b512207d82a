# After a power cut, a lone scheduler could take damage for a torn write

**Found by** a model that read the code.

**Cause.** Its note of the last acknowledged entry was not synced, so it could lack the last half minute.

**Fix.** A lone member writes the note with `O_DSYNC`.

**Test.** `DiskTest.aLoneMemberSyncsItsNoteOfTheLastAcknowledgedEntry` looks at the open file's flags. No power was cut.

**Cost.** A second sync for each entry of a lone scheduler. It was not timed.
