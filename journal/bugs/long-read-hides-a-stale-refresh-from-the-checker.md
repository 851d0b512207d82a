# A long read hid a stale refresh from the table checker

**Found by** a second reader of the checker's changes, which was a model. It is a fault of the checker, and not of Mayfly.

**How it showed.** Two sound records were given one long read of a view, and a refresh that lacked an insert confirmed before it was sent. The tester's first judge reported both. The project's reported neither.

**Cause.** The judge takes requests in the order of their starts, and remembered what a refresh may hold when it first looked at it. A change made it try every state in a read's window, where it had
stopped at the first that fitted. So a long read fixed the rows of later refreshes before the writes confirmed ahead of them were known.

**Fix.** It remembers only the rows that a read has settled, and checks those again once every request is placed. Both real records still pass.

**Test.** The planted fault "a stale refresh beside a long read", which every run of the checker must catch.
