# TRY_CAST failed the query for the text 0000-00-00

**Found by** a tester of SQL, a model.

**How it showed.** `TRY_CAST(born AS DATE)` failed with "The year of '0000-00-00' is not supported", where Trino gives
null. `try` also let an overflow of `date_add` through.

**Cause.** `try` does not hide a value that only Mayfly's limits refuse. The year was judged before the month and the
day, so bad input passed for such a value.

**Fix.** A text that is no date in any year is bad input, and so is an interval that overflows a count of
milliseconds.

**Test.** `TrinoDialectTest`, with the answers of `verify/trino/columns.py`.

**Cost.** None.
