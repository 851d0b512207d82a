# An overlapping refresh turned a view's clock back

**Found by** the tester of refresh and resume, a model that wrote none of the code.

**How it showed.** A slow refresh met a newer one, was planned again with its old `current_date`, and took the newer rows away.

**Cause.** Every try had the first one's clock.

**Fix.** Each try of a refresh reads the clock after the view's head. Any other statement that would replace newer work with an
outdated clock is refused. See [keeping newer work](../keeping-newer-work.md).

**Test.** `NewerWorkTest.anOvertakenStatementDoesNotBringBackAnOlderTime`.

**Cost.** An overwrite that reads `now()` fails when another write changes what it replaces. It used to be tried again.
