# A retry returns its old job although its input was corrected from its result

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** `b` is made from `a` under a key, and `a` is then corrected from `b`. The retry exits 0 as a repeat, also with
`--on-change rerun`, and `b` lacks the correction.

**Cause.** A version that was made from the key's own result stands for the earlier one. The cluster sees exactly the same keys,
hashes and versions when the first step of a two-step append is retried after the second.

**Fix.** **This is open.** An attempt let only a version of the job's own output path stand in. That also refuses the retry of
every finished two-step append, which the manual promises to return, and two tests of `RetriedAppendTest` failed for that reason.
Telling the two apart needs a declaration that existing workflows don't make.

**Test.** `RetriedAppendTest.aRetryNoticesThatItsInputWasCorrectedFromItsResult`, marked as expected to fail.

**Cost.** Such a correction needs a new key.
