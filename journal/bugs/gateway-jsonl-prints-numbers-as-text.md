# Through a gateway, the command printed numbers and nested values as text

**Found by** a tester, a model that wrote none of the code, whose part was the clients.

**How it showed.** With `--format jsonl`, a user who was not trusted got `"7"` and `"[1,2]"` where a trusted one got `7`
and `[1,2]`. In CSV a row lost its fields' names, and an instant had its region in place of its offset.

**Cause.** `GatewaySql` knew five types, and kept the protocol's text for all others. Reading the printer also showed
that the table for a screen spread any user's nested value over several cells and rows.

**Fix.** `ProtocolRows` reads every value back into its type with the parsers of text files, and the same writers print
it for both kinds of user. A nested value is one cell.

**Test.** `GatewaySqlIT.rowsArePrintedAlike` and `aNestedValueIsOneCellOnAScreen`.

**Cost.** None.
