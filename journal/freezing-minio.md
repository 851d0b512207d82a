# Freezing MinIO

MinIO is unmaintained, and about 1,600 lines exist for it. They were woven through the S3 client: a request had six fields for MinIO's quorum,
and the transport called its checks by name. Four wrong answers were still open. No packaged store is sounder, so the safeguards stay, and get no successors:
a new fault is met by refusing the set-up.

## The decorator

| Option | |
|---|---|
| A decorator over `ObjectStore` alone | Not enough. A check must go to the very node that takes each try, and only the transport knows that node |
| Keep `new S3Store(settings)`, and wrap it at each caller | One forgotten caller loses every safeguard in silence |
| **`MinioStore` around `S3Store`, a `TryCheck` on each request, and one `Stores.open`** | Chosen. `StorageLayersTest` keeps `s3` from knowing `minio`, and other modules from making a bare store |

The client still asks whether a store is *trusted* before it races parts, believes a completion or a delete that was repeated, or infers damage from cut replies.

## An old disk

The earlier entry said that a snapshot of a running node equals the disk of one that crashed. That is true only if nothing writes to the disk after a crash.

| Option | |
|---|---|
| Rebuild every disk after a crash | Each crash would cost a whole rebuild, and a second would be refused |
| Compare all objects on the disks, and look for splits of two against two | It parses MinIO's files, and a write that a crash cut off looks the same |
| A counter that ticks while the node runs | It only narrows the window to one tick |
| **A mark that exists exactly while MinIO runs** | Chosen. `xargs rm` waits on a pipe that only MinIO holds, so it outlives a SIGKILL |

One marked disk among sound ones is rebuilt. After a power cut all are marked, and the operator must say that none is a snapshot. That is the price.
A node that Mayfly does not start has no mark.

## A file that hides a folder

`inspect-data` had been rejected because it sends each matched file whole: 103 MB for a table of 50 MB. But a pattern need match no listed file.
A disk keeps an object as `NAME/xl.meta` and `NAME/ID/part.N`, so `NAME/*/xl.meta` and `NAME/*/*/*` match only what is hidden. All files at one depth
share their patterns, so a regular table takes three such calls however many files it has. Each file beside a folder adds two. The time was not measured.

My first pattern was `NAME/*/**/xl.meta`, and it matched nothing. What the disks show is confirmed by a read or a listing, since a disk that was away keeps deleted files.
A key without `admin:InspectData` is refused. That right reads every file on the disks, so a MinIO that other teams share no longer suits.

## The skipped condition

Refusing the sets in which two write quorums share less than a read quorum would leave only sets of four disks, and would lock owners out of their data.
Acknowledging a manifest only once every disk has it would stop publishing while one node is down.

The earlier entry saw that an upload stops a late copy, but not a paused leader. `put` had already solved that: note the upload's id, and have the next writer abort it.
`ExclusivePut` does the same. Of two writers at least one sees the other's note, so it ends that upload or finds its object. It rests on MinIO's abort, as `put` does. `exclusive.pml` checks it with three writers in 538,000 states, and five looser readings fail.
A worker's objects are exempt, since losing one is an error and never fewer rows. Those that may be published [later got uploads too](bugs/k11-minio-skips-a-condition.md).

At first two racing writers aborted each other five times and failed, so each now stays away for a random multiple of its last attempt. I also used it for every key
outside `_mayfly/`. But beside a frozen node even a small part hangs until the leader's watch has had that node left out, where a small PUT does not. So only manifests and the leaders' records take it.

## A listing that ends early

A key without `admin:StorageInfo` guessed the nodes from its endpoints. Refusing it only while a disk is away fails on a set of eight, whose health check passes with one node down.
So such a key lists nothing, and the guesses are deleted. A proxy may replace the `Server` header, so every store of unknown kind is now asked once for MinIO's health check.
