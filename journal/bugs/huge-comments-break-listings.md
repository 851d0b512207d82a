# Huge comments on public tables broke other users' questions about the catalog

**Found by** a model that read the code.

**How it showed.** With 38 comments of 900,000 characters, a question for every column's comment failed, and did not say whose they were.
One that read no comment still worked with 150, but with 560 it ran its planner out of memory. It now answers.

**Cause.** Each question held every table's head and put every comment in its plan, whether or not it read them.

**Fix.** A listing keeps no head, and has comments only if the query reads them. If they pass what an answer can hold, it is refused at once and names the schema with the most. A limit on a comment was the other option. It would refuse what 0.5.0 took, and many shorter comments would do the same harm.

**Still open.** A question that asks for every comment, as JDBC's `getColumns` does with no schema, fails if they are that long.

**Test.** `HiddenValuesTest.anothersHugeCommentsFailOnlyTheQuestionsThatAskForThemAll`. Without the fix only its check of the message fails, since the
case of 560 is too large for CI.

**Cost.** None that was seen.
