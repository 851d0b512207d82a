# A retried Python task that submits a Java append raised `KeyError`

**Found by** a tester, a model that wrote none of the code, whose part was clients and histories.

**How it showed.** The repeat of a keyed append could never pass.

**Cause.** For a spent key the command reports the commit, and Python expected a job's status.

**Fix.** Python returns the job that committed, whose `wait` succeeds even after it has left the history. With
`--detach` the command prints that job's id, as it does the first time.

**Test.** `test_a_java_append_can_be_retried` in the Python package.

**Cost.** None.
