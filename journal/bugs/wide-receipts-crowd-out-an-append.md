# Wide receipts hid an append, which was then applied twice

**Found by** a tester of the operator's tools, a model.

**How it showed.** After an append, 400 jobs each read 720 outputs. The log went back, the loss was accepted, and the append's retry added
its row again.

**Cause.** `accept-loss` held all receipts at once, and stopped reading at 64 MiB without a word.

**Fix.** It reads them 16 at a time, first for their paths and then to log them, and holds nothing else. Sharing equal strings between
receipts would only have moved the limit.

**Test.** `RecalledKeysTest.wideReceiptsCrowdOutNoAppend`.

**Cost.** Each lost receipt is read twice.
