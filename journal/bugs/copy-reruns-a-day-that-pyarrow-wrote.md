# After a copy, a day whose input pyarrow wrote ran again over a newer one

**Found by** a tester of the fixes, a model, who read the change and then showed it on real processes.

**How it showed.** A file of 12.8 MB had been sent in parts of 10 MB. After an exact copy of the bucket, its day's retry ran again and exited 0.

**Cause.** Its two parts were taken for parts of 8 MB, the only listed size that fitted, so the mismatch counted as a change.

**Fix.** With more than one part, only a match proves anything. Parts of 10 MB are listed too.

**Test.** `FingerprintTest.aMismatchProvesNothingIfThePartsMayHaveHadAnotherSize`.

**Cost.** After a copy, a correction of the same size in a table with such files needs a new key to replace a later day.
