# A trusted user's profile could read every bucket of a shared MinIO

**Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it showed.** `user add --trusted --profile-dir` handed out a key with `admin:InspectData`, which reads any file on MinIO's disks,
without a word.

**Cause.** A safe listing of MinIO needs that right, and no policy confines it to one bucket.

**Fix.** `user add` refuses the profile of a key that can inspect the disks, or whose store gives no answer, unless it is given `--all-buckets`.
The first fix refused only if it saw other buckets, and so missed later ones and a MinIO that was down. That rule remains for the MinIO that `up` runs for one cluster.
Having the scheduler make the check would spare analysts the right, but would put each of their listings through the leader.

**Test.** `MinioNodesTest.aKeyThatMayInspectDisksIsKnownToReachOtherBuckets` and `KeyReachTest`. The command was also tried on a MinIO with one bucket, on one that was down, and on the bundled store.

**Cost.** One request, and an option for whoever runs MinIO themselves. The key still has that right.
