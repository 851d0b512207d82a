# A round of commits

## The problem

Every job ends with a commit. Under 0.6.0 the whole cluster made about 10 a second at S3's latency, because each commit's copy was
stored after the last one's. A one-row `INSERT` took 15 to 17 trips to the store in turn. Nine of those followed its last task, and
ten with a key: a marker, a `HEAD`, a read, a listing, a marker, a listing, the copy, the mark, a marker and a listing.

On a fleet with 32 MinIO nodes, the main job took 3.6 and 3.9 s from its commit task to its success. The timelines split that at the seal,
into 1.7 to 1.8 s and 1.9 to 2.1 s. They record no single requests, so the causes are read from the code:

- Before the seal, the leader read all of some 170 MB of output, since MinIO checks its disks only on a read. It read one file first, and then 32 at a time.
- Each of the four listings is at least three requests in turn on MinIO, and each of those checks the node's quorum.
- On several nodes, a copy goes through an upload, a note, two listings and a delete. A marker is one plain write.

## Options for storing a round

| Option | Trips after the seal | Verdict |
|---|---|---|
| Write each commit's copy at once, in the old order of markers | 5 | It lifts the rate and nothing else |
| Write the copies beside their closing marker | 2 | A backup from between the two passes for whole (`COPY_BESIDE_ITS_MARKER`). And a log that goes back is trusted beside a copy that it lacks (`FILED_AT_THE_SEAL`) |
| One lasting object for each round, in the markers' folder | 2 | Every look would list all of history, since MinIO can't list a range. Fifteen readers find a commit by its name, and would need an index |
| **The marker holds the round, and each commit's own copy follows its success** | 2 | Chosen. One listing shows the round, its spare and the last confirmed marker, so no object need be asked for by name. The lasting format is 0.6.0's, and a rebuild only gains a first step |

Filing costs what the copies cost before, which is two writes and two looks for each commit, and one more of each for a key. `accept-loss` still
reads every commit's copy, so at 100 commits a second it will soon be too slow. Packing old copies is the next step, and can be done behind the success.

## Options for the check

| Option | Trips | Verdict |
|---|---|---|
| A marker, the check, a listing | 3 | As before, and still the way of outputs, whose look at their path takes several trips itself |
| Write the marker while the last task runs | 2 | **This was the plan, and it is unsafe.** A backup from between that marker and the task's last file passes every listing. One change of disk after the check then serves a commit without its files (`MARKER_DURING_THE_TASK`) |
| The check beside the marker's write | 2 | The check can be answered by the old disk, and the marker land on the backup (`NO_SECOND_LOOK`) |
| The marker, and then the check beside the listing | 2 | Not modelled. A disk that comes just for the check may stay as long as it likes |
| **The check beside the write, and a second look beside the listing** | 2 | Chosen. It passes with two changes of disk, and fails with three, as every order does. It costs one `HEAD` for each file |

## What Spin found

The names in capitals are flags of `disks.pml` and `rounds.pml`, each of which breaks its model. My first design failed twice.

| I thought | The counterexample | Mended by |
|---|---|---|
| A round may go once the log shows no unfiled commit in it | The log goes back to just before the success. Its new leader's first marker tidies the round away, and the commit is only in the log | No round goes while a commit waits (`TIDIES_PENDING`) |
| A late round of a lost log is overruled by the last commit that a later marker had *sealed* | That commit is not in the bucket yet, so the dead round's commits below it rival those that were served | A marker names what it has served, and lists what waits (`WAITING_OVERRULED`) |

The old path needed none of this, because it confirmed a marker between the seal and the copy. Those are the two trips that the rule about bases saves.
With five markers the search passed 33 million states without an error, and was stopped. With four it ends at 5.9 million.

## Other changes

| Change | Gain by itself |
|---|---|
| Those who ask while a marker's intent is being logged share that marker | The marker of a submit no longer stands between a `CREATE TABLE`'s check and its round: up to two trips, counted |
| A small file is checked by one read, pinned by its ETag | One trip and half the requests, counted. Outputs gain this too |
| 128 files are checked at a time, in place of 32 | A quarter as many waves. Not timed |
| A key's mark is looked for while the tasks run, with no marker before it | Two trips fewer, and the other five no longer delay the tasks, counted. A job of several phases still waits, since its sender acts on what its tasks did |
| The manifests that Iceberg's library is about to merge are read at once | A group of 60 inserts with reads of 35 ms: 5.0 to 5.3 s before, 2.9 to 3.4 after |
| An append gives the library no pool of threads | The same group: 0.7 to 0.9 s once warm. The library polls a pool every 10 ms, several times for each snapshot |
| A commit stage prefers a worker that has run one | It saves loading the library, about a second. Not timed apart. The main job's workers are all new to it |
| Clean-up scans the history once a second, and has 128 places for small jobs. Timelines are stored 16 at a time | By count, 100 jobs are swept within ten trips. It has not been run for ten minutes at that rate |

The two figures for the group are from one test process on a busy machine, with six repeats each. I had assumed that a library commit for each
snapshot was the cost, and meant to write the snapshots by hand. A profile showed under 10 ms of processor time in each, and the rest was waiting.

## Measured

Clients sent statements in a loop through one gateway with 16 planners, to a cluster from `mayfly up --workers 16 --profile aws` on a quiet machine of 32 cores. 0.6.0 and the new
build ran alternately, three times each. Each load lasted 5 to 8 s, and the lone `CREATE TABLE` 3 s. The tables of the first four rows were then counted, and all were exact.

| | 0.6.0 | With rounds | Goal |
|---|---|---|---|
| `CREATE TABLE`s a second, 100 clients | 11.3, 10.8, 11.3 | 161, 132, 157 | 100 |
| `INSERT`s a second into 100 tables | 8.1, 7.7, 6.8 | 47, 45, 40 | 100 |
| The same into one table | 11.4, 12.2, 11.6 | 28, 30, 32 | 50 |
| `UPDATE`s a second of one table's separate partitions, 10 clients | 1.2, 1.0, 1.2 | 1.3, 1.2, 1.4 | 3 |
| A lone `INSERT`'s median, s | 0.79, 0.76, 0.76 | 0.47, 0.47, 0.49 | 0.4 |
| A lone `CREATE TABLE`'s, s | 0.55, 0.49, 0.55 | 0.36, 0.33, 0.40 | |

`RoundsTest` counts four trips from the last task to the success. A commit that arrives while a marker is under way waits for the next, so under load it takes six or more.

The figure for `UPDATE` showed that its turn is spent in its commit stage, which read the same manifests up to three times and its rivals' lists in turn. That stage now keeps what it
reads, and fetches those lists at once. The table is from before that change, which has not been timed.

A second set of three alternate runs met a host that was short of cores, so its figures are rough. From a lone `INSERT`'s last task to its success, the medians of nine were 525, 482 and 429 ms
under 0.6.0, and 242, 291 and 268 with rounds. A query and an `INSERT` from no workers showed no gain. With 48 workers, 100 tables took only 34, 37 and 34 inserts a second, and one table 18 in the one run that
got so far. All three of those runs were cut off before their end. So they don't confirm the first estimate below.

## What stands in the way

- **An `INSERT` holds a worker for two tasks.** By my estimate that is 0.3 s, so 16 workers stop near 50 a second. One task that writes both data and metadata would about halve it.
- **The main job's commit task takes 1.4 to 2.3 s,** mostly to load the library on a worker that has never committed. An idle worker could load it while the last stage runs.
- **No fleet has run the new path.** Two listings on MinIO and the reading of the output remain, so I expect it to miss 0.7 s there. The data files could be read while the commit task runs.
- **Markers don't overlap.** Letting them would save a busy cluster's commits about two trips.
- **An output's manifest still takes its own trips:** a receipt, the manifest, a marker and a listing. A receipt could travel in a marker as a commit does.
