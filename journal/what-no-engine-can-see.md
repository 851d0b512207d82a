# What no engine can see

Four open bugs have one shape. Two histories give every request the same answer, and one of them must be served. So any rule that refuses the bad one refuses
the good one, and a cleverer rule is only a guess. They are now stated once, as things that [the promises rest on](../docs/guarantees.md#what-the-promises-rest-on).
That is no fix, and their tests stay marked as expected to fail.

| The bad history | The good one that looks the same | What would tell them apart |
|---|---|---|
| [The log and the bucket go back together](bugs/k8-log-and-bucket-go-back-together.md) | The cluster was stopped at that moment, and is started late | A third durable place, which could go back too |
| [A half-done copy keeps the objects' times](bugs/half-copied-bucket-with-its-times-is-trusted.md) | Another tool, or a lifecycle rule, deleted those files or manifests | A record of every file. A manifest is one, so its missing files are an error. A folder has none |
| [A file is deleted after the seal](bugs/file-deleted-after-the-seal.md) | It is deleted just after the success | A transaction over both the store and the log. Readers fail and name the file in either case |
| [A delete lands after its wait](bugs/k15-very-late-delete.md) | Another tool deleted the new file | A name that is never used again, which is not what `put` is asked for |

S3 now takes an ETag as a delete's condition. It was not used: a file that comes back with the same bytes has the same ETag, and MinIO and Ceph ignore the condition, so the wait would have to stay.
