# An instant that was a map's key printed other digits through a gateway

**Found by** a tester of earlier fixes, a model, as a lead.

**How it showed.** `mayfly sql` printed the key `2026-01-01 10:00:00.120+01:00` for a user with only a token, and `10:00:00.120000+01:00` for a trusted one.

**Cause.** `ProtocolRows` gave a map's values the digits that files have, but not its keys.

**Fix.** It does so for both.

**Test.** `GatewaySqlIT.rowsArePrintedAlike`, which was seen to fail without the fix.

**Cost.** None.

The same lead said that Python raises `OverflowError` outside the years 1 to 9999. The package returns those values exactly, which was tried for eight dates and times, also in arrays and maps.
The error comes when the caller turns them into Python's `datetime`, which has no such years.
