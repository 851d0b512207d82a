# A view with a parameter was refused in Trino's dialect

**Found by** a tester of the fixes for queries, a model. No release had it.

**How it showed.** `CREATE VIEW` with `--param` failed with "The parameter has no value".

**Cause.** [The respelling for 0.5.0](new-view-is-stale-after-going-back.md) read the view's text again, without the statement's parameters.

**Fix.** It is given them.

**Test.** `TrinoDialectTest.suchAViewKeepsItsParameters`, which failed before the fix.

**Cost.** None.
