# The times in $snapshots were off by the session's offset from UTC

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** In Oslo, the last snapshot before a given instant was one from after it, so a roll-back could keep
the mistake.

**Cause.** `committed_at` was a `TIMESTAMP` that held UTC's clock, and took the session's zone when it met an instant.

**Fix.** It is a `TIMESTAMP(3) WITH TIME ZONE`, as in Trino. No other table that Mayfly fills has a time.

**Test.** `ExactWritesTest.theTimeOfACommitIsAnInstant`.

**Cost.** A view that shows the column is stale until it is replaced.
