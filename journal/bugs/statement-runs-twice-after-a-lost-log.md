# A gateway ran one statement twice after a lost log

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** An `INSERT` with no key committed, the log was lost, and the driver repeated its request. The table
got the row twice.

**Cause.** Only the submit key in the log tied the request to its job, and a commit's copy has none.

**Fix.** If the bucket has commits that the log lacks, the log's history starts anew at the acceptance, so that it
refuses every submit that was first tried before. The leader reserves a job and forgets it at once, which needs no new
record and so works at level 5. Reading the loss's time from its closing copy would have put a read before each new
leader's first submit.

**Test.** `RestoresTest.aSubmitFromBeforeALostLogDoesNotRunAgain`.

**Cost.** A client whose clock is slow is refused for that much longer after the acceptance.
