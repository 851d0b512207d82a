# A window that picks several nulls lost its array

**Found by** a tester of the fixes, a model. No release had it.

**How it showed.** `max_by(x, k, 2) OVER ()` of a bare `NULL` gave null in place of `[null, null]`. `max(x, 2) OVER ()` had the wrong type.

**Cause.** `Untyped.picksOnlyNull` went by the function's name, and ignored the count.

**Fix.** A call with a count is not replaced by a bare `NULL`.

**Test.** `TrinoScopesTest.aWindowThatPicksSeveralNullsGivesAnArray`, whose four cases failed before the fix.

**Cost.** Two lines.
