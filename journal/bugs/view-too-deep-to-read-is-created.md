# A 65th nested view could be created, but not read

**Found by.** A tester of 0.5.0, a model that wrote none of the code.

**How it showed.** `CREATE VIEW` succeeded, and each query of the view was refused.

**Cause.** The creation counted the views below the new one, and not the new one itself.

**Fix.** It counts that one too.

**Test.** `ExactWritesTest.aViewThatIsTooDeepToReadIsNotCreated`.

**Cost.** None.
