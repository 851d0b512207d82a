# A materialized view of another showed a dropped table's rows

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** While an administrator's outer view was refreshed, the table behind the inner one was dropped and made again, and the
inner one was refreshed. The outer one's readers got the dropped rows.

**Cause.** The seal copied the inner view's newest sources.

**Fix.** If the version that was read is older than those sources, the outer view gets a source that nothing matches, and is closed until
its next refresh. An inner refresh from the same tables leaves it open.

**Test.** `RowOriginsTest.anOuterViewHasTheSourcesOfTheVersionThatItRead`.

**Cost.** It needs level 6.
