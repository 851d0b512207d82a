# One analyst's retry of an old job made the cluster refuse everybody's waiting submits

**Found by** a tester of the core, a model. 0.3.0 did not have it.

**How it showed.** A submit waited for room while a retry returned a job that was about to leave the history. The submit then failed as one from before the start of the history.

**Cause.** The retry moved the job's first try to its own time, and forgetting the job moved the start of the history there.

**Fix.** A forgotten job closes the tries that joined it, each by its id, and its time stays.

**Test.** `RetriedKeyTest.aRetryOfAJobThatIsAboutToBeForgottenBarsNoOtherSubmit`.

**Cost.** Those tries count among the 4,096 closed ones that are remembered.
