# Leftovers of deleted files cut a listing short on MinIO

**Found by.** The tester of storage, a model that wrote none of the code.

**How it showed.** Three of four nodes were stopped in turn, and `put --replace` deleted 200 files during each stop.
With all four up again, a table of 1,000 rows gave 863. With 1,200 files a stop it gave 0.

**Cause.** A disk keeps what was deleted while it was away. Those entries count against the cap of its walk, though they
are too few copies to be listed. Once enough disks have stopped, live keys lack a quorum too, also in the middle of a
page.

**Fix.** The [walk without a cap](minio-listing-ends-early.md). One node keeps track of it, chosen by a hash of the
request's prefix, and if that node is down MinIO silently uses the capped walk. That is the third stop of any rolling
restart, for a quarter of all tables. So while a disk is away, the client works out that hash, and walks the longest
prefix of the table's whose node is up. If there is none, it [lists longer ones](ls-fails-with-one-minio-node-down.md).

I first found the node by trial. An id in the marker comes back only from the uncapped walk, but only if there are two keys to
show, and leftovers can hide those. A table with a short name was then listed as empty. Going on to the folders above would walk the
whole bucket for each empty listing. The trials remain for a key that may not ask for the disks' state.

I also considered a record of what each `put` stored and deleted, for readers to check against. It would not cover files
that other tools or lifecycle rules store and delete, nor those that 0.3.0 left. Every table would cost more requests,
and nothing could safely end such a record.

My test at first listed deleted files, when it killed a node just after starting another. I blamed a check of the quorum from
before the kill, and gave each page its own while a disk is away. That race is real, but the test failed again: two nodes were
in effect down, and a listing then goes ahead after 10 s so that the store can still be read. Such files can't be read, and fail
a job. The test now lets each node come back.

For such a key the client also takes each endpoint for a node, and works out the hash from those. If no shorter prefix will do, it waits and then fails.

At first its listing of the whole bucket, or of the only folder that it may list, took the capped walk, as 0.3.0 did, so as not to fail in one outage of four.
That could be short, so it now waits too. No reply shows that a disk reached its cap, and each longer prefix may pick the same node again.

**Since 0.5.0,** a key that may not ask for the disks' state [lists nothing](../freezing-minio.md#a-listing-that-ends-early), since behind a load balancer it could not tell which node was down.
The trials and the guess from the endpoints are gone. A table's listing is also checked against a new count of the disks.

**Test.** `MinioContractTest.whatDisksKeptOfDeletedFilesDoesNotEndAListing`, and `MinioNodesTest`, which stops each of
four processes in turn, and also the one that keeps a short name. Its last part shows the refusal.

**Cost.** While a disk is away, a table is walked twice. With one of four nodes down, a key without `admin:InspectData` can't list a table with a
name of one letter one time in 64, nor the whole bucket one time in four. The same goes for the only folder that its `s3:prefix` allows, so such a query fails where 0.3.0 answered, rightly or not. Each shorter prefix that it may list makes that four times rarer.
