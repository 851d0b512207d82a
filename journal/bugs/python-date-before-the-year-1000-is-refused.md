# datetime.date.min failed as a parameter

**Found by** a tester of real use, a model.

**How it showed.** Trino's Python client sends it as `DATE '1-01-01'`, which Trino takes and Mayfly refused.

**Cause.** A `DATE` constant needed four digits of its year, though a cast of text did not.

**Fix.** In Trino's dialect a shorter year is padded.

**Test.** `TrinoDialectTest`, with the answers of `verify/trino/columns.py`.

**Cost.** None.
