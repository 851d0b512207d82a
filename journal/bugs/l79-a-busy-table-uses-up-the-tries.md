# A change of rows that others keep changing uses up its ten tries

**Found by.** A model that [checked the upkeep of tables](../checking-the-upkeep-of-tables.md).

**How it showed.** The statement fails with a conflict, and has no effect.

**Cause.** Nothing holds other writers back while a statement that has met a conflict is planned and run again.

**Tried, and undone.** After its fifth conflict, a statement kept its tables' turn in `CommitTurns`, from the end of one try to the seal of the next. It lost the turn after 2 s of planning, 2 s with no worker, or a minute in all.
No record changed. Each load ran once on each build, on four cores of a busy machine.

| Load | Figure | As it is | With the kept turn |
|---|---|---|---|
| Three clients insert without a pause, and one updates the whole table | Updates that committed | 0 of 8 | 8 of 8 |
| | Median and slowest insert | 0.42 and 5.0 s | 0.51 and 6.5 s |
| Sixteen clients update one row for a minute, and one inserts | Updates that committed | 31 of 68 | 54 of 54 |
| | Inserts, and their median | 23, 2.2 s | 13, 3.9 s |

So it cured the bug for short statements, but only by letting one user hold up the others. In a test of the leader, a try that did not end kept another user's write waiting for the whole minute, and a statement has five such tries.
Writers of other partitions waited too. The turn also stayed with a statement that had no job while it was planned, which is the kind of wait that [another bug](outranked-statement-blocks-a-tables-writers.md) was about.
A failure that changes nothing and says why is the smaller harm, so the code was dropped.

| Other option | Why it was not built |
|---|---|
| More tries | Under the first load every try loses |
| Take the turn only once the next try has a worker | The writers that waited for one try would commit just as the next is planned |
| A shorter limit | It helps only statements that are shorter still |

**Test.** `ExactWritesTest.aChangeThatIsAlwaysOvertakenStillCommits`, which is marked as expected to fail.

**Cost.** None.
