# A roll-back before the first send got a retry refused

**Found by** the author of an earlier fix, a model. The bug was never released.

**How it showed.** A table was rolled back, a keyed overwrite of one day failed, and another day was loaded. The retry was refused because the table had "been written since".

**Cause.** A roll-back makes no snapshot, so a head can't say at which version it came. Any that had led to the rows in question was taken for newer work.

**Fix.** The log already keeps the versions that each table has undone, so the catalog now tells a client the version of the last roll-back. A property in the head was weighed, but a roll-back by 0.6.0 would leave it stale.

**Test.** `NewerWorkTest.aRollBackBeforeTheFirstSendIsNoNewerWork`, which failed without the fix. `norDoesItHideNewerRows` guards the refusal.

**Cost.** A first send that could note only its time, as one that was denied, is judged as before.
