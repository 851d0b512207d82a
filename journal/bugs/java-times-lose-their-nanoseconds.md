# A Java time was cut to microseconds with no error

**Found by** a tester of real use, a model.

**How it showed.** `atLeast(last.plusNanos(1))` also kept the row at `last`, so a load from a watermark would add it
twice.

**Cause.** `BoxedValues` dropped what was finer than a microsecond.

**Fix.** It refuses such a time, as a reader of files does, whether it is a constant or a function's value.

**Test.** `TermsTest.aTimeThatIsFinerThanAMicrosecondIsRefused`.

**Cost.** A job that passes `Instant.now()` must truncate it, and the message says how.
