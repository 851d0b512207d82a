# A write exited with "the bucket is older", and committed later

**Found by** the tester of leads, a model that wrote none of the code.

**How it showed.** Storage came back on an old disk while a command followed its `INSERT`. The command exited 1, and the row came
once the right disk was back.

**Cause.** A refusal of the job's status was passed on as the statement's failure.

**Fix.** Once a statement has a job, the driver turns any refusal into an unknown outcome, which names the job and `mayfly wait`.
A plan that is refused for an old bucket counts as unknown too, since an earlier copy of that request may have got in.

**Test.** `OneOutcomeTest.aWriteThatCannotBeFollowedSaysThatItMayStillCommit`.

**Cost.** Java gets an `UnavailableException` there, where it got a `RefusedException`.
