# How the bundled store lays objects on disk

The store is on the path of every benchmark, must sync before it answers, and must hold keys such
as `a`, `a/b` and `../x` side by side.

## Options

Only the third was built. The others were turned down by reasoning, not by measurement.

1. **Keys as paths.** Listing is a folder walk, but `a` and `a/b` collide, a key may be longer than
   a file name, and every key is a chance to leave the folder.
2. **An append-only log.** Small writes would share one sync, but nearly everything that Mayfly
   writes is deleted soon after, so the log would need compaction.
3. **A file named by the key's SHA-256, with its description as a trailer, and a sorted index on
   the heap.** One rename publishes data and ETag together, reads are `sendfile`, and a listing
   costs its own length. The price is a start-up that reads every trailer.

## What it does

One run on a shared 32-core machine at a load of about 10, loopback, warm page cache, with
`S3Store` as the client. Where two figures stand, they are the first and the second pass.

| Load | Result | Server CPU |
|---|---|---|
| Read 3 GiB, 16 streams | 0.22 s, 0.30 s | 2.8 s, 1.9 s |
| Read 3 GiB, one stream | 1.72 s, 0.62 s | 2.4 s, 0.6 s |
| 15,000 PUTs of 4 KiB, 1,000 connections | 7,600/s, 8,200/s | 17 s, 7 s |
| 100,000 GETs of 4 KiB, 1,000 connections | 109,000/s, 121,000/s | 10 s, 8 s |
| List 15 keys out of 30,000, one connection | 2,500/s | |
| Multipart upload of 3 GiB, 16 streams, cold JVM | 6.0 s | 21 s |

The last row is the weak one. It was not profiled. Completion copies the parts into one file, so
every byte is written and synced twice; keeping the parts as the object would avoid that, at the
price of reads that span files. Objects of up to 16 MiB do not pay it.

## ETags

A random ETag would cost nothing, but a repeated write that lands late would then look like a change
to a reader who pinned the object. So the ETag is a function of the bytes: two CRCs and the size for
clients that send a CRC32C, and the usual MD5 for the rest.
