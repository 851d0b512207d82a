# A statement that waited for a worker blocked every other writer of its table

**Found by.** The tester of the core, a model that wrote none of the code.

**How it showed.** An analyst's statement was outranked by her own large job. Another user's insert then waited for "its
turn to commit" until the large job was cancelled.

**Cause.** The first job in line held the turn whether or not it had a worker.

**Fix.** A job that holds a turn for 2 s without a worker is passed over until it gets one, together with its analyst's
other waiting commits. Skipping every job without a worker at once would open all commit stages at each cold start, and
all but one would have to run again.

**Test.** `CommitTurnsTest`.

**Cost.** Other writers wait up to 2 s for each such analyst. If workers take longer than that to start, some commit
stages run twice.
