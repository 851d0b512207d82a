# A misspelled field of a ROW in JSON reads as null

This is open, and a documented limit.

**How it shows.** A table declares `place ROW(contry VARCHAR)`, and its objects have `country`. `SELECT place.contry` gives nulls and succeeds.

**Cause.** An absent key is null. [A column that no object has](k39-misspelled-json-column-is-null-under-limit.md) fails the job, but a field does not.

**Test.** `OpenQueryBugsTest.aFieldThatNoJsonObjectHasIsRefused` is expected to fail.
