# Huge comments on public tables broke other users' questions about the catalog

**Found by** a model that read the code.

**How it showed.** With 38 comments of 900,000 characters in a schema that a user could see, her questions about all columns failed.

**Cause.** Each question held every table's head and put every comment in its plan, whether or not it read them.

**Fix.** A listing keeps no head, and has comments only if the query reads them. If they pass what an answer can hold, it is refused at once and names the schema with the most. A limit on a comment was the other option. It would refuse what 0.5.0 took, and many shorter comments would do the same harm.

**Still open.** A question that asks for every comment, as JDBC's `getColumns` does with no schema, fails if they are that long.

**Test.** `HiddenValuesTest.anothersHugeCommentsFailOnlyTheQuestionsThatAskForThemAll`.

**Cost.** None that was seen.
