# `SET PROPERTIES name = DEFAULT` was refused

**How it showed.** Trino's way to take a property back was a syntax error.

**Fix.** It stands for the property's default value.

**Test.** `DeleteFilesTest.aPropertyGoesBackToItsDefault`, which failed without the fix.
