# A day that 0.3.0 ran, and 0.4.0 forgot, ran again over a newer one

**Found by** a tester of the operator's tools, a model.

**How it showed.** Day 1 ran under 0.3.0 and day 2 after the upgrade. Once day 1 had left the history, its retry exited 0 and replaced day 2.

**Cause.** A job with no listing left nothing by which its result could be recognised.

**Fix.** Such a result keeps digests of its query and its ETags. If those ETags differ because a source was made again, or after a copy, the retry is refused where it would replace a later result.

**Test.** `UpgradedKeysTest.anOldDayReplacesNoNewerOneUntilItIsCorrected`.

**Cost.** In those two cases, such a day needs a new key even if its files have changed. A day that 0.3.0 itself forgot left no trace, and runs again as it did then.
