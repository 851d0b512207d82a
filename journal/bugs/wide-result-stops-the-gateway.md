# One wide query of a user with no rights stopped the gateway

**Found by** the tester of rights, a model that wrote none of the code.

**How it showed.** A result had 10,000 columns, each a row of 165 fields. Three requests for its page ended the gateway with a full heap,
and a single one got 503 for ever.

**Cause.** Each response built a JSON tree of every column's type, with several nodes for each of 1.65 million fields. That happened after
the page's turn and before its bytes were charged, so no budget covered it.

**Fix.** The columns are written straight to bytes, within the page's turn or in the planner's process, and the writing stops at 16 MiB. A
query that is over that limit is refused before it starts a job. A planner's answer of over 64 KiB waits 2 s for its client, in place of 30
s, and is made again if the client comes later.

**Test.** `ResultPagesTest.theFieldsOfAResultAreLimited`.

**Cost.** A result through a gateway has about 100,000 fields at most.
