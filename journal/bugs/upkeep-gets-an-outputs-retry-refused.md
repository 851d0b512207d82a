# Upkeep got an output's `--retry` refused

**Found by** a tester, a model that wrote none of the code.

**How it showed.** An output was made from a table. After a compaction, an expiry or a comment, its retry was refused because "a table has been changed". Declared upkeep can do that at any time.

**Cause.** An input was known by its version in the catalog, or by its head's key. Every commit changes both.

**Fix.** A table is also known by its columns and by the last snapshot that changed its rows. An expiry may take that snapshot, so each compaction carries its id along in its summary.
The version that a compaction already states would not do, since that of a second one is the first one's. A query of a table's past or of its metadata still goes by the head. The inputs of a file's earlier statements are compared in the same way.

**Test.** `SoundRetriesTest.anOutputsRetryIsARepeatAfterUpkeepOfWhatItReadButNotAfterAChange`, which failed without the fix. `itNoticesWhatChangesItsAnswerWithoutANewRow` guards the refusals.

**Cost.** It needs level 7 both for the job and for the compaction. Another engine's compaction of its own table still counts as a change.
