# Time travel refused the parameters that drivers send

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was clients and histories.

**How it showed.** `FOR TIMESTAMP AS OF ?` failed with "anything but a constant" from Trino's Python client and from
JDBC.

**Cause.** A bound value has brackets around it, and a number is a cast. `AsOf` took neither.

**Fix.** `AsOf` takes both. The spelling of parameters stays, since the hashes of statements cover it.

**Test.** `StatementsTest.timeTravelTakesAConstantAsAParameterIsSpelled`.

**Cost.** None.
