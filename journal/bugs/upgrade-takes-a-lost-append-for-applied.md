# The upgrade took an append that storage had lost under 0.3.0 for applied

**Found by** a tester of the operator's tools, a model.

**How it showed.** Under 0.3.0 a restore lost day 1's append, and day 2 appended. After the upgrade, day 1's retry exited 0 as a repeat, and its rows stayed missing.

**Cause.** 0.3.0 left a lost job as succeeded, and logged only the paths that a job read. So day 2 was taken to have read day 1's version.

**Fix.** A job that a later one did not find at its path counts as nobody's source. Its retry is then refused, and says to give a new key if its rows are missing.

**Test.** `UpgradedKeysTest.anAppendThatStorageLostIsNotTakenForApplied`.

**Cost.** It is not run again by itself, since another job may have read it before it was lost.
