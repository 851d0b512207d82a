# Damage before the seal

## Problem

The check before the seal compared sizes, so output that was damaged at the same size was published.
A reader that ignored checksums gave a wrong sum, and `prune` then deleted the last good version.

## Options

| Option | Cost for 15,000 files | Finds |
|---|---|---|
| The scheduler reads all output | 15,000 reads, and every byte through one machine | Everything |
| A last stage of tasks reads it | The same reads, and a round of grants for every job | Everything |
| Ask for each object's stored checksum | 15,000 requests, since listings carry none | An overwrite |
| **Commit the ETag that storage returned, and compare it with the listing** | Nothing new: the listings were already made. `OutputCheckTest` allows 260 calls | An overwrite |

## Choice

The ETag, and a plain read where that is cheap: up to 64 files and 16 MiB. An ETag describes what was
written and not what the disk holds now. S3 and MinIO check their own disks, but the bundled store
does not, and one flipped bit in one of 100 files was still published.

| For the bundled store | |
|---|---|
| Keep a checksum with each object, and check it on reads | A new disk format, and nothing reads output before the seal |
| Compare a file's modification time with its description | Finds a stray program, but not a disk that rots |
| **Ask it to read the file and answer with the CRC32C** | No bytes move, and the format stays. It costs one read of the output on the store's machine |

The question is a header on a HEAD, which other stores ignore. One file shows whether the store answers
it, so S3 and MinIO get one more request, whatever the output's size.

A different ETag only makes a file doubtful, and its checksum decides. With some kinds of encryption
a repeated write of the same bytes gets a new ETag, and condemning it would run a good task again.

A manifest has no ETags, and damage can also come after the seal. So `prune` reads the versions that
it keeps, newest first, until one matches its checksums. That is a full read of one result, by the
client, for the one command that destroys data.
