# A table's FLOAT column had 32 bits

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** 1234567.89 was stored as 1234567.875, although the manual gives `FLOAT` as a spelling of `DOUBLE`.

**Cause.** A table's types are read in Trino's dialect, where `FLOAT` and `FLOAT4` were treated as `REAL` is. Trino has
neither name.

**Fix.** Both mean `DOUBLE` everywhere, also in the casts and external tables of Trino's dialect.

**Test.** `ExactWritesTest.aFloatColumnKeepsADouble`.

**Cost.** Columns that 0.5.0 made stay `REAL`. A view in Trino's dialect that has a column of `CAST(x AS FLOAT)` is
stale until it is replaced.
