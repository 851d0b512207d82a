# A Parquet DOUBLE overflowed a declared SMALLINT or TINYINT

**Found by** a tester of scans, a model.

**How it showed.** A stored 50000.0 in a `SMALLINT` column was published, and other readers took it for -15536.

**Cause.** A shortcut in `Conversion` took every whole number of 32 bits to fit every integer type. Beside it, a
`DOUBLE` that was declared `FLOAT32` was rounded with no error.

**Fix.** The shortcut checks the range of the type. A `DOUBLE` is read as a `FLOAT32` only if that is the same number or
is written alike, unless the table asks for rounding.

**Test.** `ParquetValuesTest.aFloatingNumberMustFitItsDeclaredType`, for columns and for elements of arrays.

**Cost.** A job that relied on the rounding now fails, with the file and the row.
