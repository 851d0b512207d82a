# Where a table's checksums live

Every object that Mayfly wrote is checked when it is read, ranges included. An output's manifest has a CRC-32C for each MiB.
Iceberg has no field for a checksum, of data or of metadata, and whatever is chosen must be read for good.

## Data files

| Option | Verdict |
|---|---|
| The entry's `key_metadata` | No. In iceberg-core 1.12, `FileIO.newInputFile` refuses a file that has any, as encrypted |
| Parquet's own checksums of pages | Not enough. They cover neither the pages' headers nor the footer, and another sound file passes |
| A sidecar for each manifest | One more read for each manifest. The library merges and filters manifests, and the sidecars would have to follow |
| A sidecar for each data file, or a list inside it | One more request, or a changed reader, for each file. Something must still vouch for that list |
| The file's name | A key is fixed before a streamed upload starts, and 128 checksums don't fit |
| **A lower bound for a field that no column has** | Chosen |

Bounds are a map from field ids to bytes. Every reader must already pass over ids that it does not know, since a dropped column leaves
its bounds behind. The library copies the map whenever it rewrites an entry, and a scan reads it anyway to prune. So it costs no
request, and four bytes for each MiB. The first byte gives the block size, so that smaller blocks need no new format.

Only the chosen option was built. pyiceberg 0.11 reads such tables in every build. Trino 434 read one of 1,515 files after an update and
two deletes. Its sums equalled Mayfly's, with a filter and without, and its `$files`, `$partitions` and `SHOW STATS` worked.

## Metadata

The catalog has the head's checksum. Manifests and their lists are small enough to be written from memory, so their sizes and checksums
go in their names, and the head vouches for the whole tree. The library picks a name before it writes, but asks the output file for
its location again after closing it, which is when the real name is known. A release that stopped asking would store a name
that the next read refuses, so every test of a commit would fail.

ETags are not kept. A copy of a bucket changes them, and the checksums say more.
