# `rm` of a folder of outputs said "removed", if the folder was once an output

**Found by** a tester of the clients, a model. 0.3.0 has it too.

**How it showed.** After `daily` was removed and `daily/day=1` published, `rm daily` exited 0, and `get daily` still gave the rows.

**Cause.** The old tombstone counted as the output that was named.

**Fix.** `rm` first finishes any interrupted removal. If that deleted nothing and outputs lie under the path, it refuses as for any folder.

**Test.** `CommandLineIT.aFolderOfOutputsThatWasOnceAnOutputIsNotSaidToBeRemoved`.
