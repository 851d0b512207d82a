# to_milliseconds of two instants could be off by one

**Found by** a tester of SQL, a model.

**How it showed.** Instants that are 0.1 ms apart were 1 ms apart, where Trino gives 0.

**Cause.** Each side was rounded to milliseconds before the subtraction.

**Fix.** Only the difference is rounded. My first guess, half up, failed two recorded answers: in Trino exactly half a
millisecond goes the way that the end itself would be rounded.

**Test.** `TrinoDialectTest`, with the answers of `verify/trino/columns.py`.

**Cost.** None.
