# A retry after midnight spent the old day's key on the new day's rows

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A keyed load of `current_date` failed before midnight and was sent again after it. The table got the second day
twice.

**Cause.** A retry read the clock anew, and the log keeps no key of a failed job.

**Fix.** A job's source starts with a hash of its key, so the leader can find the last try, even of a statement that has since been mended. A retry on a later day
keeps that try's clock. A refusal would also have stopped a load that takes its day from a parameter and only stores `now()`.

The heading also has the clock, which the leader gives to a colleague, and which a file passes on to its later statements. A
change that can't be planned closes a submit key of its own, with its clock as the reason. An object in the bucket would have
needed a clean-up. The clock of an earlier statement comes with no notes, so newer rows are then found by their snapshots' times.

**Test.** `ClockTest.aRetryAfterMidnightLoadsTheDayOfItsKey`, and the three after it, which were seen to fail without that part.

So were `aMendedStatementsRetryAfterMidnightLoadsTheDayOfItsKey` and `aRetryAfterMidnightKeepsTheDayOfASendThatWasDenied`.

**Cost.** Two more passes over the history for each keyed statement, and a place there for each that can't be planned. A send
that never reached the cluster leaves no clock, nor does an output's query that had no job.
