# After the upgrade, a copy step that 0.3.0 had forgotten ran again and dropped every later day

**Found by** a tester of the operator's tools, a model.

**How it showed.** An append of two jobs left the history under 0.3.0. After the upgrade and one more day, its copy step was retried and exited 0. The total went from four days to two.

**Cause.** 0.3.0 kept the key of the first step only, and nothing of what the staged rows were made from.

**Fix.** A retry is refused if it reads the result of such a kept key's job and would replace the end of an append that it has not read, unless the table's later appends read that path too.

**Test.** `UpgradedKeysTest.aCopyStepWhoseKeyWasNotKeptDropsNoLaterDay`.

**Cost.** A job that rebuilds one appended table from another that 0.3.0 last appended to needs one run without `--retry`. If 0.3.0 had also forgotten the last append to the table, nothing shows that it is one, and the copy runs.
