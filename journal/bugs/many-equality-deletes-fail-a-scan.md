# Many equality deletes failed a scan

It was a documented limit.

**How it showed.** A scan of another engine's table failed if one partition's deleted keys outgrew a quarter of the heap, and there was no larger worker.

**Cause.** `DeletedKeys` held them all in one hash table.

**Fix.** When the table is full, the task reads the data file's keys, notes the positions of the deleted ones, and empties the table. An anti-join would scale better, but the planner
would need the deletes' sizes, and each row its file's sequence number. That was not built.

**Test.** `DeletedKeysTest`. It sets the memory, which the old code could not, so it was not run without the fix.

**Cost.** Nothing while the keys fit. Past that, each data file reads all of the partition's deletes again, and its own keys once for each full table. That work has no checkpoint,
so it must fit one life, and such a task no longer moves to a larger worker.
