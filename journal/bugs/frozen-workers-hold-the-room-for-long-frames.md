# Frozen workers held the room for long frames

**Found by** reading the fix for [long messages](../long-messages.md). It was shown in tests of the scheduler, and no release had it.

**How it showed.** A connection that stopped inside a frame of 25 MiB kept that much of the 64 MiB that long frames share,
until it had been silent for two minutes. With two of them, no other worker could commit a checkpoint of over 14 MiB.

**Cause.** A frame took its room when its length arrived, and gave it back only when it was whole or its connection closed.

**Fix.** A connection that holds room and sends no byte for 3 s is closed. A worker that was only slow repeats the frame.

**Test.** `FrameDecoderTest.aFrameThatStandsStillLosesItsRoomAndOneThatCrawlsKeepsIt` and
`WorkerPortTest.aWorkerThatFreezesInsideALongFrameIsDroppedLongBeforeASilentOne`.
