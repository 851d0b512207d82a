# After an upgrade, the copy of what 0.3.0 had staged dropped a later append

**Found by** a tester of the operator's tools, a model.

**How it showed.** Under 0.3.0 the job that had published the total left the history, and week 1 was staged. After the upgrade week 2 ran whole, and week 1's copy then exited 0 and dropped it.

**Cause.** 0.3.0 logged only the paths that a job read. With no job at that path in the history, the upgrade left the source out.

**Fix.** It becomes a version of unknown number. That counts as the newest until a job that the log knows has replaced it.

**Test.** `RetriedAppendTest.whatAnEarlierVersionStagedFromAForgottenJobIsCopiedOnlyOntoThatVersion`.
