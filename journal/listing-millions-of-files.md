# Listing millions of files

## Problem

A model that stressed 0.4.0 found that planning 8 million files took 429 s and 12.4 GB on the client, which held, sorted and
matched every name several times. One day of 1,000 daily outputs took 164 to 177 s at S3's latency, because every manifest was
read, one after another, before the filter was applied. The goals were a scan of 8 million files under way in 30 s with flat
memory, and 10 s for the day.

Four things had to survive. Inputs are pinned by size and ETag. A plan sees one state of the bucket, so all of a put or none.
A retry is judged by a hash of its inputs before it is admitted. A materialized view needs a digest of each folder when it is planned.

## Where to list

Only the last option was built, so the others have arithmetic and no measurements.

| Option | |
|---|---|
| The client streams the listing to disk | All four hold unchanged. But 2.4 GB of XML come down the analyst's link, and 650 MB go up again |
| The job's first stage lists | It saves a job's fixed cost, about 1.5 s. But the retry's hash and the view's digests come after they are needed, the log needs new records, a worker must check the leader's stamp, and a put that overlaps can only fail the job |
| A job of its own lists, and stores the names for the scan | Those objects must outlive their job, and nobody is left to delete them after `--detach` |
| **A job of its own lists, and returns digests. The scan lists again** | Chosen. The job runs inside the client's check of the bucket's state, so no check moved and the log did not change. It costs one more request for each 1,000 files |

A digest alone would fail a job whenever a file arrived between planning and the scan, which a live stream does all the time.
Leaving out files by their modification time looked free, but S3 dates an upload in parts from its start, and only to the second.
So a run also has a fingerprint of four bytes for each file. The scan takes a listed file if it has the next fingerprint, and
then checks the digest. A late file is mistaken once in 2^32 times, and that fails the job. The client's memory is therefore not quite flat:
32 MB, in a few copies, for 8 million files.

The digest is a sum of each file's hash, since two listings cut their runs in different places. Up to 50,000 files a retry's
hashes are those of 0.4.0. Above that they can't be, so the retry of such a job from 0.4.0 is refused as changed.

## Keeping the rules about names

Hidden files, markers, other engines' logs, globs and compressed copies are all judged by name. Those rules were not moved to the
workers. A run holds only files that no rule can tell apart, and the client judges it by its first name. Whatever might mean something
keeps its own entry, and so do the first and last files of a page, whose neighbours are unknown. The price is that a new rule about
names needs a sign in `TableListing`.

## Dividing keys that nobody has seen

The client's parallel listing guesses cuts by counting on from a page's last key. Those cuts are near, so the last range keeps almost
everything, which is no use for handing work out. `RangeDivider` instead asks for the one next key above a text. A binary search finds the
first character at which a range's keys differ, and it cuts at each value of that. It needs no alphabet and no folders. For Firehose's names it took 0.8 s at 30 ms a
request, and 8 million files took 9,253 requests where 8,000 is the least.

The first version cut at the next character, and peeled off one key at a time where there was none. Appending the highest character has no such case.

## Skipping folders

Listing each kept folder by itself would take 9,000 requests for 9,000 folders of one file, where the whole table takes 10. So a listing of
folders' names only finds what to skip, and what lies between is listed as ranges. A folder that it misses is thus listed, not lost.
The first page comes first, so a table of up to 1,000 keys takes the same requests as before.

One listing serves all scans of a location, with the folders that any of them needs, so a self-join still sees one set of files.

Of two folders for one column, the inner one used to count. Skipping by the outer one would then lose rows. Folders below the location must now agree,
and those that the location spells are not used for skipping.

## Results

These are single runs on a machine of 32 cores that other work kept at a load of 40 to 85. The store is made up by
`verify/benchmarks/files/many_files.py`, whose four Python processes share the workers' cores. 0.4.0's figures are the tester's, from another day.

| | 0.4.0 | Now |
|---|---|---|
| 8 million files with Firehose's names, until the scan is under way, on 12 workers and 12 cores | 429 s | 22.1 s |
| The same on 4 workers and 4 cores | | 39.2 s, a miss |
| 8 million in one flat folder, on 12 | | 27.6 s |
| The client's peak memory for 1 million and 8 million. It now had a heap of 256 MB | 1.1 to 1.6 GB, 12.4 GB | 232 MB, 351 MB |
| The leader's live heap after a job of 100,000 files, and after one of 8 million | | 14.2 MB, 15.4 MB |
| One day of 1,000 daily outputs, without and with a column list | 164 to 177 s, 78 s | 7.1 s, 2.8 s |
| Listings for one day of 1,000, among 8 million files | 8,000 or more | 42 |

`--explain` on 20 files took 0.99 s before the change and 1.09 s after, as the median of 21 runs. In 36 more it took 1.06 and 0.96 s. So no difference shows through the noise.

With lives of 20 s, listing 8 million files took three jobs, each of which divided what the last had left. A retry listed them again, and was given the first job.

## Not done

- MinIO keeps the whole listing on the client, because only a whole listing can be checked there.
- The client lists 50,000 files before it gives up, and throws them away. That took 0.4 to 0.7 s.
- A `LIMIT` scans in waves only if the tasks' payloads are under 32 MB, which is nearly 8 million files. On 8 million, `LIMIT 500` took 42 s, most likely for that reason.
- A listing job can wait for workers for longer than the journal of puts remembers. A plan that took over 30 minutes is now refused.
