# An `up` that `down` overtook said "ready" and exited 0

**Found by** a tester, a model.

**How it showed.** Once, in a race of the two. With `up` held for a moment at its end, and a frozen node that kept `down` busy, 10 of 14 rounds showed it.

**Cause.** `up` [holds no lock while it waits](waiting-start-blocks-up-and-down.md). Its last request either reached a scheduler that was about to end, or failed, which was only a note.

**Fix.** It ends by taking every node's lock, which waits for a `down` that has begun, and fails if nothing runs then.

**Test.** `RacingStartsTest.theLastCheckOfUpWaitsForADownThatHasOvertakenIt`.
