# A plan told of rows that its user could not read

**Found by.** A tester, a model that wrote none of the code, before 0.5.0 was released.

**How it showed.** A user with no SELECT found an exact value from the stages of 19 denied jobs.

**Cause.** Files were pruned by their bounds before the admission judged the right to read them.

**Fix.** The request that resolves names says whose rows are wanted, and is refused before any head is opened. Hiding the stages alone would have left the errors of planning.

**Test.** `TrinoClientsTest.eachRightIsDeniedToTheWrongUser`.
