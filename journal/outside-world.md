# The code, read against Lambda, S3 and Ratis

## Problem

Mayfly has only met stand-ins for Lambda and S3, written from the same beliefs as the product, and it
drives Ratis through a transport of its own. So each belief was compared with a source. Every
mismatch below got a test that failed before its fix. Nothing here was run on AWS.

## Sources

| Name | What was opened |
|---|---|
| Model | The Lambda and S3 service models in AWS CLI 2.36.47 |
| Guide | `awsdocs/aws-lambda-developer-guide`: `runtimes-api`, `gettingstarted-limits`, `configuration-envvars`. These copies are some years old |
| Practices | An excerpt of Lambda's "Best practices" page, on idle connections |
| Gateway | Excerpts of AWS's knowledge-center article `lambda-vpc-timeout`, and of boto/botocore#3140 |
| REST | An excerpt of S3's "Making requests using the REST API", and of boto/boto3#2728 |
| MinIO | Excerpts of minio/minio#20989 and pgsty/silo#79; MinIO 2025-01-20 itself |
| Ratis | The 3.3.0 source JARs; classes are named in the rows |

## Lambda

| Assumption | Source | Verdict | Fix |
|---|---|---|---|
| TCP keep-alive holds a ten-minute call open | Model, Gateway | **Wrong.** Gateways drop it after 350 s. The socket's timer stood at 7,199 s. Reports of deaths would have been lost | Probe after 60 s |
| An idle connection works or is reset | Practices | **Unsafe.** Lambda purges them, and the page does not say that a reset follows. With eight silent ones, a read used all its tries and failed after 30 s | One stall closes the endpoint's idle connections |
| Only 429 means no capacity | Model | **Wrong.** A VPC that is out of interfaces, addresses or EC2 calls gives 502. The fleet backed off, but reported a broken platform | Three error types count as throttles |
| Keys read at start-up last | Model (`ExpiredToken`) | **Wrong** for a scheduler under a role | `*_CREDENTIALS_FILE`, read for each request |
| One SDK client holds thousands of calls | Run | Holds: 3,000 open at once over plain HTTP, each reported once. Not tried with TLS | A test |
| A function's error is a 200; other statuses are the service's | Model | Holds | |
| A failed event runs twice more, and any may come twice or never; a synchronous call is ours to retry | Model | Holds. The SDK's retries are off | |
| Payloads hold 1 MB and 6 MB | Model | Holds. Ours is a ticket and addresses | |
| The Runtime API's paths, headers and error body; the deadline is Unix time | Guide | Holds | |
| A role's keys and the region come in reserved variables; settings fit in 4 KB | Guide | Holds. We set no reserved name | A test that the session token is signed |
| 512 MB of `/tmp` | Guide | Holds. Only job JARs go there, and the cache evicts at 256 MiB | |
| 1,024 threads and descriptors | Guide | Holds, by reading: 8 uploads, 16 prefetches, 64 idle connections an endpoint. The stand-in does not enforce either limit | |
| The zip can be uploaded directly | Guide: 50 MB | Holds | A test of its size |
| 3,000 workers may run | Guide: 1,000 by default | Needs a larger quota | Said in the docs |

## S3

| Assumption | Source | Verdict | Fix |
|---|---|---|---|
| Uploads can be listed by prefix | Model, MinIO | **Wrong on MinIO,** which takes the prefix for a whole key. The sweep aborted nothing there | List from a key marker with no prefix, and stop past the folder. Not tried on several nodes |
| An error comes after the whole body is sent | Run, on the JDK's HTTP server | **Wrong.** A server that refuses by the headers hangs up, and `ExpiredToken` was retried and reported as a failed write | Read the reply after a failed write |
| The endpoint is the bucket's region | Model, REST | Otherwise 301, 307 or 400. Failing is right, but the message did not say where to go | It names the region |
| Path-style addresses work | REST | Holds: both styles are documented. Virtual hosts are not supported | |
| Pages hold up to 1,000 keys; a 200 may hold broken XML | Model | Holds | |
| Completion may send spaces, then an error in a 200 | Model | Holds | |
| A batch deletes up to 1,000 keys, each with its own result | Model | Holds | |
| An ETag is opaque, and `If-Match` gives 412 | Model | Holds. Under KMS it is no MD5, so a repeated PUT may change it. A read then fails; it is never wrong | |
| `SlowDown`, `RequestTimeout`, `OperationAborted` and `BadDigest` pass | Model | Holds | |
| Clocks agree | Model | `RequestTimeTooSkewed` fails at once, by name. No offset is kept | |
| The SOCKS5 proxy works | Run | Holds | A test |

The bundled server needed no change: it already honoured a key marker.

## Ratis

| Assumption | Source | Verdict | Fix |
|---|---|---|---|
| A term and a vote are durable before they are used | `AtomicFileOutputStream` | **Wrong.** The file is synced and renamed, but its folder is not synced. If all three lose the rename in one power cut, their logs are a term ahead. With the files put back so, a leader was elected in the same term again, and two logs could then differ at one term and index | The vote floor's term is at least that of the highest last entry |
| A heartbeat with no previous entry commits nothing | `effectiveCommitIndex` | **Wrong.** It commits entry 0, whatever that is. A member holding the first entry of a leader that died at once could never be refilled | Send no commit index above what the request matches |
| An entry is synced before it counts | `SegmentedRaftLogWorker`, `BufferedWriteChannel` | Holds. Unsafe and asynchronous flushes are off by default | |
| What is found at start-up is synced | `SegmentedRaftLogWorker.start` | Ratis assumes so; we already sync the folder first | |
| A follower's success means synced | `RaftServerImpl` | Not for a request with no entries; we already wait for the flush index | |
| A new segment's name is durable with its first entry | `StartLogSegment` | **Open.** Ratis syncs the file and not its folder, so this rests on the file system. It matters only if two members lose the name in one power cut | None |
| A received snapshot is whole before the log is purged | `SnapshotInstallationHandler` | Holds: `pause` comes just before the move, and we sync there | |
| "Leader ready" follows the term's first entry | `LeaderStateImpl.checkReady` | Holds | |
| Appends reach a follower in order | `RaftServerImpl` | Holds: one batch is in flight, and a gap is refused | |
| A 32 MiB entry fits | `SegmentedRaftLogWorker`, `RaftServerConfigKeys` | Holds: the write buffer exceeds the entry limit by more than 8 bytes, and the queue holds 64 MB | |
