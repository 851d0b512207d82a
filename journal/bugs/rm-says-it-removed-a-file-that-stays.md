# `rm` said that it had removed a file, which stayed

**Found by** a tester of the fixes for puts, a model. No release had it.

**How it showed.** An output `data/b.csv` was removed, and a file of that name was put. `rm data/b.csv` then exited 0, and queries still read the file.

**Cause.** Since [a file may have a removed output's name](removed-output-blocks-a-file-for-good.md), the old tombstone made it look like an interrupted removal.

**Fix.** `rm` passes over a tombstone whose path is a file, and so refuses as it does for any file.

**Test.** `CommandLineIT.aFileThatHasARemovedOutputsNameIsNotSaidToBeRemoved`.

**Cost.** One more request for each `rm`.
