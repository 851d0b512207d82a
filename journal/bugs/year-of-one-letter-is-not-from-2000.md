# The pattern `M/d/y` read `1/5/26` as the year 26

**Found by** a tester of the clients, a model.

**How it showed.** With `date_format 'M/d/y'`, dates were 2,000 years early, with no error. The manual says that two-digit years are from 2000.

**Cause.** `java.time` does that only for `yy`.

**Fix.** `TimeParser` reads a lone `y` or `u` as two to four digits, of which exactly two count from 2000. So `0026` is still the year 26.
A pattern with an era is left alone, since another tester showed that my first version read `44 BC` as 2044 BC.

**Test.** `ValuesTest.reads`.

**Cost.** Under such a pattern, a year of one digit, of over four or with a sign is now a bad value.
