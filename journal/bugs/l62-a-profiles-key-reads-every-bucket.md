# A trusted user's profile could read every bucket of a shared MinIO

**Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it showed.** `user add --trusted --profile-dir` handed out a key with `admin:InspectData`, which reads any file on MinIO's disks,
without a word.

**Cause.** A safe listing of MinIO needs that right, and no policy confines it to one bucket.

**Fix.** `user add` refuses the profile of a key that can inspect the disks, unless it is given `--all-buckets`.
The first fix refused only if it saw other buckets, and so missed later ones. That rule remains for the MinIO that `up` runs for one cluster.
It also refuses while a store that may be MinIO gives no answer. That was once undone, because it stopped `init` followed by `user add`, which is how a new cluster is set up, and a profile does not say whether its
store's kind was stated. Now `init` leaves a note if it makes the keys for a store of no stated kind, and `create-bucket` removes the note once it finds MinIO. Only that note lifts the refusal.

**Still open.** A profile is not checked if it is written under that note while the store is down. The same two commands set up the bundled store, so nothing tells the two apart.
Having the scheduler make the check would spare analysts the right, but would put each of their listings through the leader.

**Test.** `MinioNodesTest.aKeyThatMayInspectDisksIsKnownToReachOtherBuckets` and `KeyReachTest`, where `soMayANewOneOfNoStatedKind` is marked as expected to fail. The first has a mark too, for the key's reach. The refusal for a MinIO with one bucket has no test, and was tried with the command.

**Cost.** One request, and an option for whoever runs MinIO themselves. A trusted profile needs that option, or a store that answers, unless its kind is `s3` or `bundled`. The key still has that right.
