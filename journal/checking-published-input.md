# A published output is checked when the next job reads it

## Problem

Every object that the engine wrote must be checked when it is read, ranges included. A table whose
location was an output path was pinned by size and ETag alone. The ETag is taken at planning, so a
byte that had changed before then, or that changes under an unchanged ETag, was a silent wrong answer.
The manifest's one CRC-32C for a file can't check a split or a resumed task, which read only a part.

## Options

| Option | Why not, or why |
|---|---|
| Check whole files only, and never split them | A task would commit rows long before it reached the checksum |
| Checksums inside the files | CSV and JSON Lines have no place for them |
| An index object beside each file | One more write for each segment and one more read for each task, and one more thing to lose |
| A CRC-32C for each block, in the checkpoint and the manifest | Chosen. No new object or request |

## Choice

A block is 1 MiB. That is 4 MB of scheduler state for each TB of a running job's output, and nothing
for a file of one block. A read is widened to whole blocks, so a smaller block wastes less on a short
read, such as a Parquet footer or the end of a split's last line. The latest block is kept, so that
neighbouring short reads fetch it once. These are sums, not measurements.

Only the last stage records blocks: the grant says whether a task's segments are intermediate.
Exchanges check their own parts, and the lists that consumers fetch stay as small as they were.

A mismatch fails the job. Rolling back is not possible, since the writer's job has ended.

The manifest has no checksum of its own. Damage to a key, a size or a sum in it makes a check fail.
