# The copy of a commit on a losing branch spent its key

**Found by.** The tester of leads, a model that wrote none of the code.

**How it showed.** A late copy of a lost commit reached a restored bucket. After the next loss of the log, its key
reported a repeat, though its rows were not there.

**Cause.** The rebuild marked the keys of every copy whose number had been served.

**Fix.** It [follows the chain](../commits-by-their-chain.md), marks only the keys on it, and deletes a mark that names
a commit off it. A stranger's copy no longer fills a gap. If two copies could both be the last, the log decides, or else
the operator.

**Test.** `RestoresTest.aLateCopyOfALostCommitSpendsNoKey`.

**Cost.** None.
