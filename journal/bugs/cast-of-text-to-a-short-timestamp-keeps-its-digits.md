# A cast of text to TIMESTAMP(0) did not round

**Found by** `TypePairsTest`, once [constants had to fit their types](java-time-keeps-digits-that-its-type-lacks.md).

**How it showed.** In the default dialect, `CAST('2027-01-04 10:00:00.5' AS TIMESTAMP(0))` kept its half second. So did
a cast of text to a nested type with such a time.

**Cause.** Those casts use the parsers of files, whose columns always have six digits.

**Fix.** The text is read with six digits, and then cast.

**Test.** `OtherTypesTest.givesTheValueAndType`.

**Cost.** None.
