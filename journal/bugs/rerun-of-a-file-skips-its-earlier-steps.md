# `--on-change rerun` of a file left the old result

**Found by** the tester of real use, a model that wrote none of the code.

**How it showed.** A file replaced a scratch table and published a query of it. After late data, the rerun exited 0 with the old
total.

**Cause.** The earlier step was a repeat, which looks at no input, so the query's input had not changed.

**Fix.** The rerun is refused once an earlier statement is a repeat. Running that statement again would break the rule that a key
commits at most once.

A plain `--retry` is refused too. Nothing records what a committed change read, so the query's listing gains a hash of what the
earlier statements would read at that moment. It is compared only if both tries have one, so keys from before level 6 still repeat.

**Test.** `KeyedFilesTest.aRerunIsRefusedOnceAnEarlierStatementHasCommitted`, and `aRetryNoticesNewInputOfAnEarlierStatement`,
which was seen to fail without that hash.

**Cost.** Late data needs a new key, and the earlier statements' inputs are listed again. Input that arrives between a
statement and the planning of its file's query is not noticed.
