# Offsets, padding and bytes that were misread or refused

A tester, which was a model, suspected these from reading the code and from public files.

## How it showed

- With `timestamp_format 'yyyy-MM-ddXXX'`, `2027-01-05+05:30` read as midnight in UTC.
- The offset `-04:56:02`, which pandas writes for old times, was refused.
- A gzip file that was padded with zeros was refused.
- Bytes in a VARIANT read as base64, but as raw text if the writer had shredded them.

## Cause

`java.time` works out an instant only if it has a time of day. The pattern for offsets had no seconds.
Anything after a gzip member had to be another member. Shredded bytes went through the reader of ordinary
columns, for which bytes are text.

## Fix

A date with a zone is the start of that day there. Offsets may have seconds. Zeros may run from the last
member to the file's end. Shredded bytes are written as the others are.

`zstd --long=31` declares a window of 2 GiB, for which the library refused even a short file from a pipe.
The window takes memory only as text fills it, so such a frame is now read up to 128 MiB of text. A longer
one is refused by name, with its window and the cure, since a worker's heap leaves no room for more.

## Test

`OddFilesTest.everyOffsetOfATimestampCounts` and `zerosAfterTheLastGzipMemberArePadding`, and
`OddParquetTest.aVariantsBytesAreBase64`.

## Cost

Nothing.
