# A task could not resume inside a file that is not UTF-8

It was a documented limit.

**How it showed.** Each attempt read such a file again from its start, so one that took over 85% of a worker's life failed its job.

**Cause.** A cursor counts bytes of UTF-8, and the library's reader does not say how many stored bytes it has taken.

**Fix.** `Transcoder` drives the JDK's decoder itself, and leaves a mark after each MiB, as a decompressor does. A mark holds the encoding that the byte order mark chose, the offset of a character, and the mark of any decompressor below it.
It is never left before U+FEFF, which a new decoder would drop.

**Test.** `EncodedFilesTest.aResumedScanReadsLittleMoreThanTheRest`. All seven cases failed before the fix.

**Cost.** None that was measured.

**Still open.** The JDK gives no way to save a decoder's shift state, as in ISO-2022-JP. Nor does the zstd library export its window and entropy tables, so resuming inside a frame would take a decoder of our own, which was not built.
Both are refused early, with the remedy. `soShouldOneWhoseDecoderHasAStateThatCannotBeSaved` is marked as expected to fail.
