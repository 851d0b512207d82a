# A semicolon before BEGIN let any user run a transaction through a gateway

**Found by** the tester of rights, a model that wrote none of the code.

**How it showed.** `;BEGIN; …; COMMIT` committed, where the same text without its first semicolon was refused.

**Cause.** The gateway looked for `BEGIN` as the first token, and the reader of scripts skips empty statements.

**Fix.** The gateway also refuses a statement that has been read as a transaction. A statement's first word is found after any semicolons.

**Test.** `HiddenValuesTest.aGatewayRunsNoTransaction`.

**Cost.** None.
