# Each greatest or least around another doubled the time to plan

**Found by** a tester, a model, that compared SQL with Trino 434. A balance that is kept within bounds by 24 nested calls was not planned in a minute.

**Cause.** Trino's `greatest` is null if any operand is, so its expansion has each operand twice. Later steps walk expressions as trees. `nullif`, `replace`, `reduce`, `BETWEEN` and
`array_intersect` repeat operands too.

**Fix.** `RepeatedOperands` looks at the expansion of every call. If that repeats an operand of 500 parts or more, the operands are computed once, and the expansion becomes a lambda of them.
A function of its own for each case would run faster, but would leave the next expansion to be found. A lambda for every repeat would slow plain queries, and hide their join keys and ranges.

**Test.** `RepeatedOperandsTest` counts the parts of a plan with 13 nested calls, and checks its rows. Without the fix, nine of its ten cases had from 57,340 to 10,363,095 parts. Each now has under 2,000.

**Cost.** Such a call builds an array of one row for each input row. That was not timed. Smaller expressions are unchanged.
