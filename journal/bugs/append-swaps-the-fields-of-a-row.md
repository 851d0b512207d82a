# A Java job's appendTo swapped the fields of a row

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was real use.

**How it showed.** `ROW(lon, lat)` went into `ROW(lat, lon)` by place, although the columns beside it went by name.

**Cause.** `Assignments` never looked at the names of fields.

**Fix.** A dataflow's fields go by name at every depth, and other names are refused, as an unknown column is. SQL still
goes by place, as Trino does, but refuses a field that has the name of another of the column's fields. That request is
ambiguous, and a `CAST` says that places are meant.

**Test.** `ExactWritesTest.theFieldsOfARowAreNeverSwapped`.

**Cost.** A dataflow whose fields had other names than the table's now needs a cast.
