# Sound retries of outputs are refused

**Found by.** The tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A report needs `--allow-loop` if it reads a table that ever had rows from an output, over 4,096 outputs, or an
output that the log has forgotten. After a move from a store with random ETags, a retry needs `--on-change keep`.

**Cause.** The log keeps one bit for a table's origin, a bounded list of sources, and only a hash of a job's ETags.

**Fix.** **This is open,** and no fix has been tried. Each needs more in the log or in receipts, and would not help what is
already stored.

**Test.** The last three of `OpenRetryBugsTest`, marked as expected to fail.

**Cost.** None.
