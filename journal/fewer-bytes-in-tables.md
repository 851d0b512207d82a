# Fewer bytes in tables

## The problem

A tester, which was a model, found that a query read two to three times as many bytes from one of Mayfly's tables as from
the same rows in files that DuckDB had written. One read 83 MB for a column of 0.7 MB. A worker's link carries 78 MB a
second, so bytes are time. There were two causes: tables were always Snappy, and each read was widened to whole blocks of
1 MiB, since the manifest has one checksum for each.

## The codec

One thread read two million clicks of ten columns from memory and wrote them again. The sizes are exact. The machine was
too busy for the times to show more than that zstd was no slower, in either direction.

| Codec | MB | Against DuckDB's zstd, which took 55.3 MB |
|---|---|---|
| Snappy | 72.1 | 1.30 |
| **zstd, level 1** | **54.3** | **0.98** |
| zstd, level 3 | 54.1 | 0.98 |

The 17.8 MB that zstd saves take the link 0.23 s for every read. Decompressing the whole file took about 0.03 s of a
profile. Level 3 is the usual default, but gains almost nothing on pages of 256 KiB, most of which are dictionary indexes.

I did not try the delta and byte-split encodings. They would help sorted numbers, but zstd already takes the ascending
times from 8.7 MB to 3.1, which is 6% of the file. Older vectorized readers of Iceberg also refuse those encodings, from
memory. Outputs stay Snappy, and so do tables from before level 7, whose property says so: nothing tells that default from a
user's choice.

## The checksums

| Option | Why it lost or won |
|---|---|
| Blocks of 32 KiB in the manifest | A file of 128 MiB has 4,096. That is 16 KiB for each file in its note, which is in the log, and in every manifest and plan. A table of 40 TB would have 5 GB of them, and 0.6.0 refuses any other block size |
| Trust each page's own CRC, and pin only the footer | It needs no new format, but no checksum covers a page's header, which has its count of values and its encoding |
| One checksum for each column chunk | A split or a resumed task reads part of a chunk, and could not check it |
| **Blocks of 32 KiB in the footer, which the manifest's blocks check** | The footer is fetched anyway, and grows by 0.02% of the file. Manifests, notes and plans stay as they were, and 0.6.0 can read the files |

The reader needed no new mechanism. Once it has the footer, it reads the columns from a second description of the same file,
which has more checksums. The size of a block follows from their number, since only one power of two can give that.

What is left is the footer's own read, which is still widened to the last MiB or two of each file.

## Both together

The case `scan` of `verify/changes/measure.py` ran three times on each version, [as the changes of rows
did](changing-a-few-rows.md#what-it-gains).

| 14 million clicks | Before | After |
|---|---|---|
| The table | 504 MB | 380 MB |
| A scan of nine columns | 603 MB, in 1.9 to 2.8 s | 363 MB, in 1.3 to 1.5 s |
| A scan of one column of about 5 MB | 29.5 MB, in 0.75 to 0.80 s | 13.3 to 13.7 MB, in 0.91 to 1.30 s |

The narrow scan read less and took longer, and I don't know why. The new version ran beside one more cluster, which may
explain it. A run by itself, which would tell, ended at a time limit that I had set too low.

## The writer

A profile showed zstd at only 17% of a rewrite. More went to taking values one at a time, to comparing every text with the
least and the greatest so far, and to the dictionary's general hash. The writer now copies a batch of longs at once, finds the
extremes of texts among a page's new dictionary entries, and hashes a long by one multiplication. The best of five rounds
fell from 868 to 653 ms for the three together, on the busy machine. I did not time them apart.
