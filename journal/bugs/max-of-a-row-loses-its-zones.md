# min and max of a row or an array moved its instants to UTC

**Found by** a tester of SQL, a model.

**How it showed.** `max(ROW(seen, page))` of instants in Tokyo's zone gave one in UTC, and so another date.

**Cause.** The aggregate compared canonical forms, and gave the winning form as its result. The Java API had the
opposite fault: it compared the values as they were, so a zone decided before the next field did.

**Fix.** Both keep a pair of the canonical form and the value, as `max_by` does.

**Test.** `EqualValuesTest`, and `FastPathsTest`.

**Cost.** The state is about twice as large for nested values that hold instants, maps or floating-point numbers.
