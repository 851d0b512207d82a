# Ending `mayfly sql` cancelled a write that a gateway ran

**Found by** a tester, a model that wrote none of the code, whose part was the clients.

**How it showed.** After Ctrl-C or a lost SSH connection, the job of an `INSERT` was cancelled with no word, although
the manual says that it goes on.

**Cause.** The command cancelled every statement at its exit. Python did so at `SystemExit`.

**Fix.** A gateway's first response has `X-Mayfly-May-Write`, so that no client needs to read SQL. At an exit, both
clients cancel only a query, and the command says that a write may still commit.

**Test.** `GatewaySqlIT.endingTheCommandCancelsAQueryButNotAWrite`, and `test_an_exit_leaves_a_write_running` in the
Python package.

**Cost.** A query inside `EXECUTE` counts as a write, so only the client timeout cancels it.
