# Matching S3 and Ceph

A model compared the client with what is published about S3, and another ran it on Ceph 16.2.15. Nothing has run on AWS, so the bundled store's imitations show what
Mayfly does with a reply, and not that S3 sends it.

| Mismatch | Chosen | Rejected |
|---|---|---|
| A batch of deletes gets 200 with an error, or with half its XML | Every POST must end in a whole result | Another case for one call |
| An upload that began before another's change may be void | The put's last check sends such a file once more, under its turn. `puts.pml` has this order, and passes in 52,080 states | Beginning uploads only in the turn, which would hold the names for the whole transfer |
| One answered 503 barred 1,000 names for 35 minutes | `SlowDown` settles a try, and a delete takes no connection that has idled for 2 s | Believing every 5xx, since a proxy's 504 says nothing of the store. Believing MinIO, whose peers may still be at work |
| With KMS keys, a slower copy of a part changes its ETag | List the parts, and take those whose CRC32C is right | Not racing parts, which gives up the gain on every bucket |
| The default kind is costly on S3 | A warning | Choosing the kind by the host's name, which would drop safeguards on a guess |
| `RequestTimeTooSkewed` | Sign once more, for a process that stood still | Correcting the clock, as the SDKs do. The wait after an unanswered delete rests on that refusal |

Three were left. An archived object still fails its task and not the planning, since a restored one has the same storage class. The first unaligned read
of a file still takes two requests. SnapStart's credentials are not read.

## Ceph

Its completion has an empty ETag, so every `put` failed its last check. The client now asks for the object, and takes its ETag if it bears this upload's mark.
On three OSDs, `doctor`, a `put` of 301 files with odd names and 47 MB, `--replace` and sums over both were right, with the kinds `s3` and `minio`.
I first added the quotes that its repeated completion lacks. That would break a store which never quotes, and sending the file again covers the case.

An abort that overlaps a completion, or follows one that a crash cut off, destroys the object at the next garbage collection. Mayfly aborts in three places.

| Abort | Could it go? |
|---|---|
| A put ends its predecessor's uploads | No. It is the fence, and without it a late completion gives wrong rows |
| A writer ends its own upload after a failed completion | No, for the same reason. That object is sent again, or never counts |
| The sweep ends a job's leftovers | It now spares an upload with parts at a key that exists |

So the aborts stay. The harm is a read that fails, never a wrong row, and the manual says not to keep real data on that version. That fault was [later repeated](bugs/l18-ceph-abort-destroys-a-manifest.md), through a fourth abort.
