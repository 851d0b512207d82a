# A monthly task with a fixed key was refused for good after one run by hand

**Found by** a tester of the fixes, a model, who read the change and then showed it on real processes. 0.3.0 ran it.

**How it showed.** Somebody once replaced the task's output without its key. Every later run exited 1, though its input had new rows.

**Cause.** A forgotten job that read outputs was known by its query alone.

**Fix.** It is known by its sources' work too: see [the rule](../what-makes-two-inputs-the-same.md).

**Test.** `RepeatedDaysTest`, whose `report` is such a task.
