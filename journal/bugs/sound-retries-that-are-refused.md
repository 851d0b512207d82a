# Sound retries of outputs are refused

**Found by.** The tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A report needs `--allow-loop` if it reads a table that ever had rows from an output, over 4,096 outputs, or an
output that the log has forgotten. After a move from a store with random ETags, a retry needs `--on-change keep`.

**Cause.** The log keeps one bit for a table's origin, a bounded list of sources, and only a hash of a job's ETags.

**Fix.** **This is open.** Two attempts were built, run against 51 of the scheduler's tests of retries, and dropped.

| Attempt | What came of it |
|---|---|
| Keep a bit for each path that no job has ever read. No input can be made from such a path, so its history need not be known | The report of a table ran. The report of a forgotten output was still refused, since the log had dropped the bit too. `norDoesOneWhoseJobCouldNotNameAllThatItRead` failed, since one flag of a request stands both for a table and for outputs that it could not name, and only their number hints at which. A single `SELECT` of the report would also clear the bit for good, and bring the refusal back |
| Compare names and sizes, and not ETags | The moved bucket's retry returned its job. `RetryModelTest` failed, since a correction of the same size then counts as no change |

Checksums can't take the ETags' place for what is already stored. A job noted only a hash of random ETags, so a file that was moved and one that was corrected to the same size leave the same log and the same listing.

**Test.** The last three of `OpenRetryBugsTest`, marked as expected to fail.

**Cost.** None.
