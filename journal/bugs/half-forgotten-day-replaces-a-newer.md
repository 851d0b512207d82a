# A day whose first task had left the history, and whose second had not, replaced a newer day

**Found by** a tester of the fixes, a model, who read the change and then showed it on real processes.

**How it showed.** Two days of two tasks were repeated in order. All exited 0, and the shared output went back to day 1.

**Cause.** The forgotten task ran again, so the remembered one read new files and ran too. A source that had been removed and made again did the same.

**Fix.** A source that came from the same work, and has the same bytes, counts as unchanged, where running would replace a later result: see [the rule](../what-makes-two-inputs-the-same.md).

**Test.** `RepeatedDaysTest`.
