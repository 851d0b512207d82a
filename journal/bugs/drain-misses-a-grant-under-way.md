# `drain` reported an empty host while a grant to it was on its way

**Found by.** The tester of the operator's tools, a model that wrote none of the code.

**How it showed.** The drain answered that no task was left, and one then started there.

**Cause.** A worker's status named only a task whose grant had been applied.

**Fix.** It also names one whose grant is proposed, so the command repeats the drain until that task has left.

**Test.** `TwoReleasesTest.aDrainCountsAGrantThatIsOnItsWay`.

**Cost.** None.
