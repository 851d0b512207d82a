# `accept-loss` called a lost statement only "query"

**Found by** a tester of restores, a model that wrote none of the code, as a lead.

**How it showed.** The manual says to look for lost deletions among the printed commits. A statement that was given to `mayfly sql` as text showed only its job's name, which is "query".

**Cause.** The line had the job's name, and not its text.

**Fix.** It ends with the first 200 characters of the text, if the log still has the job. To name such jobs after their kind was the other way, but that would not say which rows to delete again.

**Test.** `BusyRestoresTest.aLostCommitIsNamedWithItsStatement`, which failed without the fix.

**Cost.** The stored report has that text too.
