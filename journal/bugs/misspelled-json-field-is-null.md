# A misspelled field of a ROW in JSON reads as null

It was a documented limit.

**How it shows.** A table declares `place ROW(contry VARCHAR)`, and its objects have `country`. `SELECT place.contry` gives nulls and succeeds.

**Cause.** An absent key is null. [A column that no object has](k39-misspelled-json-column-is-null-under-limit.md) fails the job, but a field did not.

**Fix.** Fields now go through the same findings as columns, for the JSON in a CSV file too. A job fails if it uses a field that no object has, while some object in that place has a key
that names no field. Without such a key nothing can be misspelled, so a day on which an optional field never occurs still reads.

**Test.** `MisspelledFieldsTest`, and `RefreshTest.soDoesAMisspelledField`.

**Cost.** A job that meets an undeclared key and never a used field needs `missing_columns 'null'`. A `LIMIT` reads on until it has met each field that it uses. A refresh reuses parts only if the
first rows of one of the last three show those fields.
