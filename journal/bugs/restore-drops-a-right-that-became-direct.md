# A restore dropped a right that had been passed on, and had since become a direct grant

**Found by** reading, and then reproduced in a test.

**How it showed.** In the backup, `cy` had passed a right on to `bo`. The owner then granted it to `bo`, and revoked it from `cy`. After the restore, `bo` had only the grant by `cy`, which no longer stood.

**Cause.** Grants were compared together with their grantors.

**Fix.** A grant in the backup also matches a later direct one, and is then kept as that.

**Test.** `RestoresTest.aRightThatWasPassedOnAndIsNowDirectStays`, which failed without the fix.

**Cost.** None.
