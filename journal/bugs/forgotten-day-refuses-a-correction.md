# A forgotten day refused a correction of the same size

**Found by** a tester of the fixes, a model, who read the change and then showed it on real processes. 0.3.0 ran it.

**How it showed.** One digit of an old day's file was corrected, and its retry was refused as a repeat.

**Cause.** A forgotten job was known by its files' names and sizes, though the bucket had never been copied.

**Fix.** Files are compared by their bytes: see [the rule](../what-makes-two-inputs-the-same.md).

**Test.** `RepeatedDaysTest`; `FingerprintTest.plainChangesNeedNoReading`.
