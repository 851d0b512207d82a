# A task was skipped for good although its source had new rows

**Found by** a tester of the fixes, a model, who read the change and then showed it on real processes. 0.3.0 ran it.

**How it showed.** Each night a Java job made its output anew from the same files and a rate that it fetched. Once somebody had replaced the report by hand, the report's task returned its old job every night.

**Cause.** The fix of `half-forgotten-day-replaces-a-newer` took the same work for the same rows.

**Fix.** A seal records a digest of its files' sizes and checksums, and a source that was made again is unchanged only if that is the same. Otherwise the job runs, unless another key has published at its path since. Then it is refused.

**Test.** `KeptDaysTest.aSourceWithOtherRowsIsFollowedPastARunByHandButNotPastALaterTask`.

**Cost.** An old day is refused, not returned, if its source came out in another order or in other files. Of two fixed keys that share an output, the first is refused if its source has new rows from unchanged input.
