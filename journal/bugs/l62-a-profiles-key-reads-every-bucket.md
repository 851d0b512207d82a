# A trusted user's profile could read every bucket of a shared MinIO

**Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it showed.** `user add --trusted --profile-dir` handed out a key with `admin:InspectData`, which reads any file on MinIO's disks,
without a word.

**Cause.** A safe listing of MinIO needs that right, and no policy confines it to one bucket.

**Fix.** `user add` asks the disks which buckets they hold, and refuses the profile if there are others, unless it is given `--all-buckets`.
Having the scheduler make the check would spare analysts the right, but would put each of their listings through the leader.

**Test.** `MinioNodesTest.aKeyThatMayInspectDisksIsKnownToReachOtherBuckets`.

**Cost.** One request. A bucket that is created later, or one on a MinIO that is down at the time, is not noticed.
