# With `Event` invocations, one analyst kept every worker of a platform that had lost room

**Found by** a tester of the core, a model.

**How it showed.** With 4 slots and one of two hosts down, a Java job kept both workers. Another analyst's `SELECT 1` had no attempt after 45 s.

**Cause.** Shares are of the workers that can be had, and only a 429 lowered that number. A platform queues an `Event` invocation and answers 202, so the job held 2 of a share of 3 and never yielded.

**Fix.** While every function's latest invocations are overdue, the workers that can be had are those that are alive. The job then yields one, and its successor comes from the platform's queue.

Treating that as a 429 was the first idea. But it counts the invocations on their way as room, and here they wait in the same queue.

**Test.** `DedicatedWorkerTest.anotherAnalystGetsATurnWhenThePlatformQueuesWhatItHasNoRoomFor`.

**Cost.** The other analyst still waits until an invocation is overdue, which takes 10 s.
