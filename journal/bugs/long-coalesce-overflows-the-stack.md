# A `coalesce` of 300 values overflowed the stack

**Found by** a tester of the clients, a model. 0.3.0 took 450 values.

**How it showed.** `coalesce(q0, ..., q349)` ended in a bare `StackOverflowError`. So did a chain of 300 `||`, in 0.3.0 too.

**Cause.** Each value nested one more call, and serializing the plan recursed through them. A call takes more frames than the `CASE` that 0.3.0 built.

**Fix.** `coalesce`, `concat` and `||` are associative, so `Rule.byHalves` builds a balanced tree of them. `coalesce` still stops at its first value.
A chain of `+` can't be regrouped, since that changes where it overflows and how it rounds.

**Test.** `LargePlansTest.hundredsOfDefaultsOrTexts`.
