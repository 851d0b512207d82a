# The access log left out what was denied

**Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it showed.** A statement that was denied in planning, or a denied request to the API, left no line at the schedulers.

**Cause.** The access log follows the replicated log, and such a request adds no record.

**Fix.** The leader writes each denial of a route to `denied.jsonl`. It is a file of its own, since denials cost nothing and could push out the lines of jobs.

**Still open.** Both files keep 128 MiB at most. Questions about the catalog that succeed are not recorded, and only the leader's own log names who accepted a loss.

**Test.** `UntrustedUsersTest.aDenialIsRecordedWithItsUser`.

**Cost.** Up to 128 MiB more of each scheduler's disk.
