# `user add` lost the token if the profile could not be written

**Found by** a tester of the operator's tools, a model.

**How it showed.** With a `--profile-dir` under a file, the user was added and the command failed without printing the token.

**Cause.** The token was printed last, and only its hash is stored.

**Fix.** It is printed first. The command still fails.

**Test.** `CommandLineIT.aTokenIsPrintedEvenIfItsProfileCannotBeWritten`.
