# A late append dropped a later day if a middle step only consulted the total

**Found by** a tester of the fixes, a model.

**How it showed.** An append went from `total` through `staged/DAY` and `checked/DAY`, and its middle step had `WHERE EXISTS (SELECT 1 FROM total)`. Day 1 was staged,
day 2 ran whole, and day 1's other steps then exited 0 and dropped day 2.

**Cause.** An earlier step that had read the newest version was taken to have its rows. The log did not know what a step had taken.

**Fix.** The log [keeps that for every source](../what-a-step-takes.md), and asks each step the same question.

**Test.** `StaleInputsTest.aLateStepIsRefusedUnlessItKeepsAllRowsOfTheTotal` and `aLostLogRecallsWhatEachStepTook`; `AppendShapesTest.inAnyOrderNoStepDropsADay`.
