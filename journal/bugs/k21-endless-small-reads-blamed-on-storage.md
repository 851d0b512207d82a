# A step that could never end was blamed on a store that answers in 250 ms

**Found by** the tester of storage, a model, from a case that the manual already held.

**How it showed.** A step that made one-byte reads for ever was never charged, and its job waited until its deadline.

**Cause.** The worker counted all of a request's time over 0.1 s as wasted by storage.

**Fix.** The grant carries the leader's quickest listing, and a request may take twice that. This is how bandwidth was
already judged. The allowance stops at 2 s, since a leader that was elected during trouble has seen nothing better, and
must not fail sound jobs for it. Charging every life in which all requests were answered was the other option. It would
have failed sound jobs on a store that is slow for a while.

**Test.** `StorageDelayTest.requestsAreJudgedByTheQuickestAnswerOfTheStore`. The script's job fails in its fourth life.

**Cost.** One field in the grant.

An operator who knows that the store is always slower says so with `--store-latency`, and the allowance then stops at twice that. With answers of 5 s
and lives of 30 s, the job now fails in its fourth life, where it was still running in its seventh.
`StorageDelayTest.answersThatTheOperatorCallsUsualWasteNothing` shows it.

**Still open.** On a store that always takes over 4 s to answer, and without that option, such a step waits for its deadline, and its status says
that storage is slow. `aStoreThatAlwaysTakesFiveSecondsWastesNothing` is marked. No rule can end it safely. In a life of 10
minutes, the endless step makes 120 requests of 5 s. A sound step of 200 requests, which takes 4 s on a healthy store, makes
the same 120 while the store is in trouble, and a leader that was elected during that trouble has seen the same answers.
Failing the first would fail the second, which the guarantees forbid.

Lifting the limit of 2 s was tried. The marked test then passed, and `requestsAreJudgedByTheQuickestAnswerOfTheStore` failed for the leader that was elected during trouble. The two give the worker the same numbers, and need opposite answers.
