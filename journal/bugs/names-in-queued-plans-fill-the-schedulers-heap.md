# Eight plans within every limit filled the scheduler's heap

**Found by** the tester of the core, a model that wrote none of the code.

**How it showed.** Each plan created 480 views that named 4,096 tables. The seventh or eighth ended the scheduler.

**Cause.** Such a name takes 8 bytes encoded, and a message and two strings in the heap. `Footprint` counted only the former, and nothing
limited their number in a transaction.

**Fix.** `Footprint` counts each name, also in kept work, and each key in a commit stage's result. Memory is reviewed only now and then, so
one transaction may also have only 100,000 such names, and gets 413 beyond that.

**Test.** `RunningRightsTest.theNamesInAPlanCountAsMemory`.

**Cost.** That limit.
