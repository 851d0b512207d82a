# The sixth loss of a task's objects failed a sound job

**Found by** comparing the manual's pages. One said that only a job's own failures end it, and another gave this limit.

**How it showed.** While storage damaged what a task wrote, the task ran again at once each time, so its six tries could be
spent in seconds. The job then failed with "storage keeps losing or corrupting what a task wrote".

**Cause.** The limit was the only brake on a loop of roll-backs. It was older than deadlines and cost limits.

**Fix.** The leader sets no limit. From its sixth loss on, a task pauses for 30 s before it runs again, and its job's status
says how often it was lost. The rule stays in the log, so that old records replay alike.

**Test.** `FailureOwnerTest.storageThatKeepsLosingATasksObjectsIsWaitedOutWithPauses`.

**Cost.** On a store that damages everything, a job runs on until its deadline or cost limit.
