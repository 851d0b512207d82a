# A retry returns its old job although its input was corrected from its result

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** `b` is made from `a` under a key, and `a` is then corrected from `b`. The retry exits 0 as a repeat, also with
`--on-change rerun`, and `b` lacks the correction.

**Cause.** A version that was made from the key's own result stands for the earlier one. The cluster sees exactly the same keys,
hashes and versions when the first step of a two-step append is retried after the second.

**Fix.** A first attempt let only a version of the job's own output path stand in. That also refuses the retry of
every finished two-step append, which the manual promises to return, and two tests of `RetriedAppendTest` failed for that reason.
Now a version at another path stands in only if every job on the way had a key, as the steps of a retried workflow do. So a
correction with no key is noticed. **One with a key is still open,** since it sends exactly the requests of a two-step append.

No rule can serve both, as these two histories show. In each, key 1 makes `b` from `a`, key 2 makes `a` from `b`, and key 1 is sent again.

| | Key 1 | Key 2 | What the retry must do |
|---|---|---|---|
| An append | `SELECT * FROM a UNION ALL SELECT * FROM day` | `SELECT DISTINCT * FROM b` | Return its job, since it is done |
| A report and a correction | The same | The same | Refuse or run, since `b` is to show the corrected `a` |

Every byte of the requests, the log and the bucket can be the same. Only what the user wants of `b` differs.

**Test.** `RetriedAppendTest.aRetryNoticesThatItsInputWasCorrectedFromItsResult`. `itDoesSoIfTheCorrectionHasAKey` is marked as
expected to fail.

**Cost.** Once a job with no key has rewritten a total, the retry of an earlier day's first step needs `--on-change keep`.
