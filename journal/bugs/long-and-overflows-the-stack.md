# A long AND overflowed the stack

**Found by** a tester of the fixes for queries, a model.

**How it showed.** A `WHERE` or `HAVING` of 2,000 terms ended in a bare `StackOverflowError`.

**Cause.** Each term became a filter of its own, so that none sees a row for which an earlier one was null. Every pass of the planner, and the task itself, recursed through them.

**Fix.** `Plans.filter` gives the first 32 terms a filter each, and the rest share one. That filter drops a row at its first term that is not true.
A plan that is too deep for any other reason is refused with a message.

**Test.** `LargePlansTest.aLongChainOfConditions`, `aLateConditionSeesNoRowForWhichAnEarlierOneWasNull` and `aPlanThatIsTooDeepIsRefusedUnlessItCanBeWrittenAnotherWay`.
