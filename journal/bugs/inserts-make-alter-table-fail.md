# Plain inserts made ALTER TABLE and COMMENT fail

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was histories.

**How it showed.** Beside six clients that kept inserting, `ADD COLUMN`, `COMMENT` and a roll-back each used up their
ten tries.

**Cause.** The client makes the new head, so any commit between its planning and its seal is a conflict. Such a job has
no commit stage, and so no turn.

**Fix.** A second try makes its change in a commit stage, as a write with no rows. It takes the table's turn, and
conflicts only with another change of columns or partitioning. A roll-back [always does
that](../the-time-of-a-commit.md).

Holding the table for a conflict's loser was not built. It would stop every writer for as long as a slow client takes to
plan. Using a stage for first tries too would make every `COMMENT` wait for a worker.

**Test.** `ExactWritesTest.aDefinitionThatAnInsertHasOvertakenIsChangedInItsTurn` commits an insert after each try has
been planned.

**Cost.** Such a try needs a worker, and reports 0 rows.
