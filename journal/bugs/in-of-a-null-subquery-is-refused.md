# IN (SELECT NULL) was refused for a number

**Found by** a tester, a model, that followed up other testers' leads. `id IN (SELECT NULL)` failed with "Cannot mix INTEGER with VARCHAR", where Trino gives null.

**Cause.** That of [a bare NULL that became text](a-null-column-becomes-text.md).

**Fix.** `Untyped.meeting` gives the subquery's column the type of the value that is looked for, with `ANY` and `ALL` too. It costs nothing.

**Test.** `TrinoDialectTest` with four queries of `verify/trino/scopes.py`, which failed without the fix.
