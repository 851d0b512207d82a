# A task could not resume inside a file that is not UTF-8

It was a documented limit.

**How it showed.** Each attempt read such a file again from its start, so one that took over 85% of a worker's life failed its job.

**Cause.** A cursor counts bytes of UTF-8, and the library's reader does not say how many stored bytes it has taken.

**Fix.** `Transcoder` drives the JDK's decoder itself, and leaves a mark after each MiB, as a decompressor does. A mark holds the encoding that the byte order mark chose, the offset of a character, and the mark of any decompressor below it.
It is never left before U+FEFF, which a new decoder would drop.

The JDK gives no way to save a decoder's shift state. So `Shifts` follows the shifts of ISO-2022-JP, ISO-2022-KR and IBM's mixed EBCDIC pages, and a mark holds the few bytes that bring a new decoder to the same state.

**Test.** `EncodedFilesTest.aResumedScanReadsLittleMoreThanTheRest`. Its first seven cases failed before the first fix, and ISO-2022-JP was marked as failing until the second.
`ShiftsTest` compares a new decoder with the old one after random shifts, in every encoding of several bytes that can resume, except Unicode's.

**Cost.** One more pass over the bytes of a file that shifts. It was not timed.

**Tried for zstd, and failed.** The library exports neither its window nor its entropy tables. The window can be rebuilt: I made a new frame of the last 2 MiB of text, as raw blocks, followed by the file's remaining blocks.
At the 132 block boundaries of a 19 MB CSV file at level 3, that gave the right text 75 times and an error 28 times. The other 29 times it gave **wrong text with no error**.
A block may reuse the tables and the last three offsets of earlier ones, and only a decoder of our own could save those. It was not built.

**Still open.** One zstd frame, and the rare encodings whose state `Shifts` does not follow, such as ISO-2022-CN and ISCII.
Both are refused early, with the remedy. `soShouldOneWhoseDecoderHasAStateThatCannotBeSaved` is marked as expected to fail.
