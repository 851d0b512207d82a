# A trusted user's profile could read every bucket of a shared MinIO

**Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it showed.** `user add --trusted --profile-dir` handed out a key with `admin:InspectData`, which reads any file on MinIO's disks,
without a word.

**Cause.** A safe listing of MinIO needs that right, and no policy confines it to one bucket.

**Fix.** `user add` refuses the profile of a key that can inspect the disks, unless it is given `--all-buckets`.
The first fix refused only if it saw other buckets, and so missed later ones. That rule remains for the MinIO that `up` runs for one cluster.
Refusing while the store gives no answer was tried and undone. It stopped `init` followed by `user add`, which is how a new cluster is set up, and a profile does not say whether its
store's kind was stated. So a profile that is written while MinIO is down is **still not checked**.
Having the scheduler make the check would spare analysts the right, but would put each of their listings through the leader.

**Test.** `MinioNodesTest.aKeyThatMayInspectDisksIsKnownToReachOtherBuckets` and `KeyReachTest`. The refusal for a MinIO with one bucket has no test, and was tried with the command.

**Cost.** One request, and an option for whoever runs MinIO themselves. The key still has that right.
