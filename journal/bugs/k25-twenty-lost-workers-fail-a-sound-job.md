# Twenty lost workers failed a sound job

**Found by** the tester of storage, a model, from a case that the manual already held.

**How it showed.** A job of one task failed after 20 s in which each of its workers got `kill -9`.

**Cause.** Every loss cost a twentieth of the task's budget, with no pause between tries. The platform's kill for memory
cost the same, though a full heap gets three tries.

**Fix.** A loss is charged by its evidence. A kill for memory gets three tries. An exit or a crash gets 20, and so does
a loss while other tasks commit on the same host, or anywhere once the task has changed hosts, unless another
task has got over a loss since this one's first. Any other loss costs nothing.
After the third in a row the task pauses, for 250 ms more each time and at most 30 s, keeps off the host, and its job
says why it waits.

The first fix gave such losses 250 tries, because a task can overload its own host, and an asynchronous invocation
[reports no exit](exiting-task-never-fails-under-events.md). That only moved the bug, and the deadline and cost limit already end such a job with the reason for its
wait. The 20 tries on circumstantial evidence stay. A task that alone loses every worker, among others that lose none, looks
the same whether it kills them or the platform singles it out, and only the first happens in practice.

**Test.** `FailureOwnerTest.lostWorkersEndAJobAsSoonAsTheEvidenceAgainstItAllows` replaces a test that required the old
count of 20, and checks the exact count for five kinds of loss. `lostWorkersWithNoEvidenceAgainstATaskAreWaitedOut` loses
300 in a row in four other ways, and `aTaskIsNotSuspectedWhileSoundOnesLoseWorkersToo` loses 30 on a busy cluster. `LeaseTest.taskThatKillsItsWorkersFailsWithTheCause` now
reports an exit, not a signal. The script's job succeeds after 25 kills.

**Cost.** A task that does kill its workers, in a way that the platform does not report, may be tried every 30 s until its
job's deadline.
