# A Java function's TIMESTAMP(0) kept its fraction

**Found by** a tester of clients and histories, a model.

**How it showed.** A function declared `TIMESTAMP(0)` and gave tenths of a second. A later cast to that type did
nothing, so a count for each second had three groups. Broken text could be published as `JSON` too.

**Cause.** `BoxedValues` never looked at a time's precision, and nothing parsed a function's JSON.

**Fix.** A time with more digits than its type is refused, and so is a function's text that is not JSON. Constant rows
of a Java job are not checked for JSON.

**Test.** `TermsTest.soIsOneWithMoreDigitsThanItsType` and `aFunctionCannotPassBrokenTextOffAsJson`.

**Cost.** Such a function must truncate its times. Its JSON is parsed once more.
