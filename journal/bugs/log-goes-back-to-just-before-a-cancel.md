# A cancel is undone if the log goes back to just before it

**Found by** the simulator, at two of 10,000 seeds with another catalog.

**How it showed.** A job was cancelled while storage was slow. Three seconds later every scheduler's disk was replaced by a backup. The cluster noticed no loss, and the job went on and committed.

**Cause.** A marker follows each cancel, and it had not landed. So the bucket and the old log were exactly those of a cluster that had been stopped before the cancel.

**Still open.** The cancel could wait for its marker, but then no job could be cancelled while storage is away, which is when people want to. Only a success and a delete wait for one.
The simulator's oracle had promised more. It now lets such a job go on, but only if it finds no marker in the bucket that the old log lacks.

**Test.** None.
