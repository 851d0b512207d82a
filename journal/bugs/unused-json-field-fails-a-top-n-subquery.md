# A query was refused for a JSON field that it did not use

**Found by** a tester of the fixes, a model. No release had it.

**How it showed.** `count(p)` and `SELECT p.url FROM (SELECT * FROM e LIMIT 5)` failed if no object had `p.amount` and some had an undeclared key.

**Cause.** [The check for misspelled fields](misspelled-json-field-is-null.md) took each field of a value that is read whole for used. A scan got the same path for a value that is shown as for one that is counted or passes a sort.

**Fix.** The planner tells the two apart. A column that is only counted, tested for null or carried through a sort needs none of its fields.

That left a row within another that passes a sort, and an array that a lambda reads. A path can now end at a value that is only carried. The planner also follows a value into lambdas,
and through windows, `max_by`, `CASE`, `coalesce` and the functions that only rearrange elements.

**Test.** `MisspelledFieldsTest.soMayOneWhoseRowIsOnlyCountedOrCarried`, of whose cases five failed before the first fix and seven more before the second, and `aRowThatIsShownOrComparedNeedsEveryField`.

**Still open.** A row that is put into another value, as by `array_agg` or `zip`, or that a window function or the `max_by` of Trino's dialect picks, still counts as used in all its fields. `soShouldOneWhoseRowIsGathered` is marked as expected to fail.
