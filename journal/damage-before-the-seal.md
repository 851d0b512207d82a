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
does not, and the read covers most of its jobs.

A different ETag only makes a file doubtful, and its checksum decides. With some kinds of encryption
a repeated write of the same bytes gets a new ETag, and condemning it would run a good task again.

A manifest has no ETags, and damage can also come after the seal. So `prune` reads the versions that
it keeps, newest first, until one matches its checksums. That is a full read of one result, by the
client, for the one command that destroys data.
