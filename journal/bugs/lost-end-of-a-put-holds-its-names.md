# A put that had succeeded kept jobs from its folder

**Found by** a tester of the clients, a model, as a lead. A script then showed it.

**How it showed.** The link to the scheduler was down for 8 s at the end of a `put --replace` of `logs`, which exited 0. A job that
published at `logs/summary` was then refused, since that put had not finished. That would have lasted for 35 minutes.

**Cause.** The put waited only 5 s for the log to take its end, and said nothing if it did not.

**Fix.** The end of a put that has made its changes is a step like the others. It waits out an outage, and the put fails without it.
A renewed token was considered, but would not have helped: a job can't abort the uploads of a put that has fallen silent.

**Test.** `RacingPutsTest.aPutThatHasSucceededKeepsNoJobAwayThoughItsEndWasLost`.

**Cost.** If no scheduler leads for two minutes at that moment, the put fails with all its files stored, and must be run again.
