# `resume` dropped a table that was created after the job failed

**Found by** the tester of refresh and resume, a model that wrote none of the code.

**How it showed.** A transaction began with `DROP TABLE IF EXISTS backup`, and failed. Someone created `backup`, and the resume
dropped it.

**Cause.** The check went through the failed plan's writes, and that plan had none for a name that was free.

**Fix.** The new plan's writes are checked too, and one that the failed plan lacked is refused. See [keeping newer
work](../keeping-newer-work.md).

**Test.** `NewerWorkTest.aResumeKeepsATableWhoseNameWasFree`.

**Cost.** None.
