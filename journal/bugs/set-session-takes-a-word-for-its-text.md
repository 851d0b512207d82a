# SET SESSION took NULL, or any other word, for its own text

**Found by** a tester, a model that wrote none of the code, whose part was the clients.

**How it showed.** Two sessions ran `SET SESSION mayfly.key = ?` with a null, and then the same `INSERT`. Both reported
1 row, and the table had 1 of the 2. The key had been the text `NULL`. `current_timestamp` did the same.

**Cause.** `SessionStatements.read` took the next token's text, whatever the token was.

**Fix.** A value must be a text in single quotes, a number or a truth value, for `mayfly.param.NAME` too. Evaluating it
was the other choice, but a null has no text, and a key made from the clock protects no retry.

**Test.** `TrinoClientsTest.aPropertyDoesNotTakeAWordForItsText`.

**Cost.** A value that was written as a bare word now needs quotes.
