# After the upgrade, a copy step that 0.3.0 had forgotten ran again and dropped every later day

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A job that replaces a path is now refused if the history of an input is not known. A key that 0.3.0 forgot, and whose job read only files, is beyond reach: no byte of it is left. The test is `RetriedAppendTest.anInputOfUnknownHistoryReplacesNothingThatItMayBeMadeFrom`.

## As it stood in 0.4.0

**Found by** a tester of the operator's tools, a model.

**How it showed.** An append of two jobs left the history under 0.3.0. After the upgrade and one more day, its copy step was retried and exited 0. The total went from four days to two.

**Cause.** 0.3.0 kept the key of the first step only, and nothing of what the staged rows were made from.

**Fix.** A new key's retry is refused if it reads a forgotten result and would replace the end of an append that it has not read, unless the table's later appends read that path too. If the table's newest version is forgotten as well,
it is refused if it reads the result of a key that 0.3.0 kept. The first fix needed both a known append and a kept key, and a tester of the fixes broke it with a weekly table, and with three steps.

**Test.** `UpgradedKeysTest.aCopyStepWhoseKeyWasNotKeptDropsNoLaterDay` and `aForgottenCopyIsRefusedThoughItsTableIsForgottenOrItHasAMiddleStep`.

**Cost.** A job that rebuilds an appended table from an output that 0.3.0 had forgotten needs one run without `--retry`. So does one that replaces a forgotten output from a table whose last append 0.3.0 had forgotten.

**What is left.** With three steps and no append to the table since a week before the upgrade, the copy reads one forgotten output and replaces another. Any monthly job with an old lookup does the same, so it runs.
`UpgradedKeysTest.butNotWithBoth` marks this.
