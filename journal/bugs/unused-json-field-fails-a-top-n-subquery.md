# A query was refused for a JSON field that it did not use

**Found by** a tester of the fixes, a model. No release had it.

**How it showed.** `count(p)` and `SELECT p.url FROM (SELECT * FROM e LIMIT 5)` failed if no object had `p.amount` and some had an undeclared key.

**Cause.** [The check for misspelled fields](misspelled-json-field-is-null.md) took each field of a value that is read whole for used. A scan got the same path for a value that is shown as for one that is counted or passes a sort.

**Fix.** The planner tells the two apart. A column that is only counted, tested for null or carried through a sort needs none of its fields.

**Test.** `MisspelledFieldsTest.soMayOneWhoseRowIsOnlyCountedOrCarried`, of whose six cases five failed before the fix, and `aRowThatIsShownOrComparedNeedsEveryField`.

**Cost.** A value whose uses the planner does not follow, such as an array that a lambda reads or a row within a row that passes a sort, still needs all its fields.
