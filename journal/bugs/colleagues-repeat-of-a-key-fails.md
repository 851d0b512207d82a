# A colleague's repeat of a committed key failed

**Found by** the tester of histories, a model that wrote none of the code.

**How it showed.** A second user sent a keyed `CREATE TABLE AS` again and got "already exists". A file that had stopped halfway
could not go on.

**Cause.** The leader told only a key's spender of its commit. Anyone else planned the statement first, on a catalog that it had
already changed.

**Fix.** The leader also tells a user who is trusted, or who may change every name that the statement changes, provided that they
may read the tables that it wrote. A first attempt asked only for that right to read. `CommitsTest` showed that a stranger could
then confirm a guess of any change of definitions.

**Test.** `KeyedFilesTest.aColleagueGoesOnWithAFileAndAStrangerLearnsNoCount`, and
`GatewayOutcomeTest.onlyAColleagueIsToldOfAnothersCommit`.

**Cost.** The question about a key now names the statement's targets. A user who is not trusted and has only some rights to a
table still plans first.
