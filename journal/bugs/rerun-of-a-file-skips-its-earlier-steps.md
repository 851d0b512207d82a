# `--on-change rerun` of a file left the old result

**Found by** the tester of real use, a model that wrote none of the code.

**How it showed.** A file replaced a scratch table and published a query of it. After late data, the rerun exited 0 with the old
total.

**Cause.** The earlier step was a repeat, which looks at no input, so the query's input had not changed.

**Fix.** The rerun is refused once an earlier statement is a repeat. Running that statement again would break the rule that a key
commits at most once.

**Test.** `KeyedFilesTest.aRerunIsRefusedOnceAnEarlierStatementHasCommitted`.

**Cost.** Late data needs a new key. A plain `--retry` still returns the old job, since nothing records what a committed change
read.
