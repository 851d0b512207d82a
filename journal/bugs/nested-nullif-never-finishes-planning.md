# Each nullif of doubles around another multiplied the time to plan

**Found by** a tester, a model, that followed up other testers' leads. 26 nested calls on a `DOUBLE` column were not planned in a minute.

**Cause, fix and cost.** Those of [nested `greatest`](nested-greatest-never-finishes-planning.md). With a second operand that may be NaN, the first is written three times.

**Test.** `RepeatedOperandsTest`, in which 13 calls made 10,363,095 parts without the fix.
