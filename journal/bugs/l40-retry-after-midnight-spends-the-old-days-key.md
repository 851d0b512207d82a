# A retry after midnight spent the old day's key on the new day's rows

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A keyed load of `current_date` failed before midnight and was sent again after it. The table got the second day
twice.

**Cause.** A retry read the clock anew, and the log keeps no key of a failed job.

**Fix.** A job's source starts with a hash of its key and statement, so the leader can name the last try. A retry on a later day
keeps that try's clock. A refusal would also have stopped a load that takes its day from a parameter and only stores `now()`.

**Test.** `ClockTest.aRetryAfterMidnightLoadsTheDayOfItsKey`.

**Cost.** One more pass over the history for each keyed statement. A try that failed before it had a job leaves no clock, and a
colleague's retry is not given it.
