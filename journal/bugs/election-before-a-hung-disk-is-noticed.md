# A test of a hung disk failed if an election came first

**Found by** a model, once, at a load average of 190.

**How it showed.** `GivingWayTest.oneWhoseDiskHangs` found a new leader, and the old one did not yet say why it had given way.

**Cause.** The test took any new leader for the result of its fault. But a leader notices a hung disk after 3.2 s, and there any silence of 0.4 s causes an election.
With the old leader cut off until another was elected, the old check failed in the same way, and the new one passed.

**Fix.** The test first waits until the old leader names its disk, and then requires all that it did before. Its timing is unchanged.

**Cost.** None. The product was right.
