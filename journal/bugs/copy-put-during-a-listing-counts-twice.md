# A compressed copy that was put during a large listing counted twice

**Found by.** A tester, a model, by reading.

**How it showed.** While a table of 50,500 files was planned, `put` added `NAME.csv.gz` beside the last file of a run. The plan had 50,501 files, where it should have been refused.

**Cause.** Planning lists a run again only if a put's key lies in its range. That copy sorts just after the range, so the original kept no name that could be compared.

**Fix.** A run is also listed again if its last file begins with the stem of a new file that follows it. It then gives up its ends.

**Test.** `LargeTablesTest.aCopyThatIsPutDuringTheListingIsSeenBesideTheLastFileOfARun`, which failed without the fix.

**Cost.** One page for each such run.
