# One client's fast clock made every other change of a table fail

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was the recorded bugs.

**How it showed.** After a roll-back from a machine that was ten minutes ahead, `INSERT`, `DELETE` and `ADD COLUMN` all
failed.

**Cause.** The library refuses to follow a head that is dated over a minute ahead. An earlier fix had covered the head's
own date, but not its log of snapshots.

**Fix.** `Stamps` hides all times from the library, and replaces that earlier fix. No client dates a roll-back any more.
[The time of a commit](../the-time-of-a-commit.md) has the design.

**Test.** `HistoryTest.changesFollowASnapshotThatAFastClockDated`.

**Cost.** After a time in the future, a table's commits are dated a millisecond apart until the clock catches up.
