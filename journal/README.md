# The journal

Each entry records one decision: the problem, the options with their numbers, and what went wrong on the way.
An entry describes the code of its day. [docs/](../docs) describes today's, and
[performance.md](../docs/performance.md) has today's figures. **Superseded** marks what a later decision replaced.

[bugs/](bugs/README.md) has one file for each bug, fixed or open: who found it, its cause, its fix and its test.
The testers are models.

## Runs

| Entry | What was run |
|---|---|
| [baseline](baseline.md) | Commit `fca5422`, the first that ran the main job |
| [figures-of-the-first-release](figures-of-the-first-release.md) | 0.1.0, with the only runs of Spark and Dask |
| [separate-machines](separate-machines.md) | Partitions and power cuts on ten machines |
| [thousand-machines](thousand-machines.md) | The paced job on 557 machines |
| [real-size-runs](real-size-runs.md) | Real bytes on a fleet, and the 40 TB run that broke its store |
| [figures-of-the-second-release](figures-of-the-second-release.md) | 0.2.0 on one machine, and against Trino and DuckDB |
| [figures-of-the-third-release](figures-of-the-third-release.md) | 0.3.0, and the first runs of 0.5.0's features |
| [figures-of-the-fifth-release](figures-of-the-fifth-release.md) | 0.5.0 on a quiet machine, and where a busy one misled |
| [the-starting-point](the-starting-point.md) | 0.2.0 at 40 TB, where the work on 0.3.0 began |
| [forty-terabytes](forty-terabytes.md) | 0.3.0 at 40 TB, on smaller fleets, and against 0.2.0 |
| [what-the-fixes-cost](what-the-fixes-cost.md) | 0.4.0 against 0.3.0 |
| [what-the-features-cost](what-the-features-cost.md) | Tables and types against 0.4.0 |
| [losing-machines-at-the-peak](losing-machines-at-the-peak.md) | Two of five schedulers and a tenth of the hosts are lost at the peak, on 500 machines |
| [two-nights-of-forty-terabytes](two-nights-of-forty-terabytes.md) | A first night and a next one at 40 TB, into a table |
| [checking-the-first-fixes-of-the-sixth-release](checking-the-first-fixes-of-the-sixth-release.md) | What the fixes cost, the scripts, the table checker, and the leads that are left |
| [checking-the-later-fixes-of-the-sixth-release](checking-the-later-fixes-of-the-sixth-release.md) | The table checker in the project, the scripts again, and more leads |
| [checking-the-last-fixes-of-the-sixth-release](checking-the-last-fixes-of-the-sixth-release.md) | Where each bug stands by rank, the last regressions, the simulator's long runs, and leads |
| [where-the-time-goes](where-the-time-goes/README.md) | 0.6.0 at full size: each phase, what the machines did, and why the last were last |
| [checking-the-first-redesigns](checking-the-first-redesigns.md) | The new commit, transaction and end of a stage against 0.6.0, what testers found, and their leads |
| [after-the-first-redesigns](where-the-time-goes/after-the-first-redesigns.md) | The first fleet with TLS: a tail twice the model's, a leader with no descriptors left, and what the rig costs |
| [checking-loads-and-heavy-forms](checking-loads-and-heavy-forms.md) | What testers found in loads, delete files, heavy forms and small data, the tests that became weaker, and their leads |
| [with-the-redesigns-whole](where-the-time-goes/with-the-redesigns-whole.md) | The week, the next night and 10,000 workers again, and what stands in the way of their goals |
| [beside-the-last-release](where-the-time-goes/beside-the-last-release.md) | The main job and 0.6.0 on the same fleet, and a large exchange |
| [checking-catalogs-and-slow-machines](checking-catalogs-and-slow-machines.md) | What testers found in attached catalogs, upkeep and scratch buckets, the tests that changed, and their leads |
| [five-hundred-machines-with-tls](five-hundred-machines-with-tls.md) | The storm and a failover on 500 machines, where both benchmarks failed in their harness |
| [the-seventh-release](where-the-time-goes/the-seventh-release.md) | 0.7.0 at full size, with losses at the peak |
| [figures-of-the-seventh-release](figures-of-the-seventh-release.md) | 0.7.0 beside 0.6.0: the main job, small statements, and each feature through each interface |
| [the-manuals-earlier-figures](the-manuals-earlier-figures.md) | Bursts, many files and shapes of query, as 0.5.0 ran them |
| [checking-the-last-changes-of-the-seventh-release](checking-the-last-changes-of-the-seventh-release.md) | Equality deletes, signed requests, twins, five schedulers and the page on real processes |
| [checking-the-promises-of-the-seventh-release](checking-the-promises-of-the-seventh-release.md) | The chaos scenarios, the checkers and the old scripts on the last code |
| [what-the-seeds-found](what-the-seeds-found.md) | 100,000 seeds of the simulator, and two that fail on 0.6.0 |

## The log and the schedulers

| Entry | Decision |
|---|---|
| [five-schedulers](five-schedulers.md) | A mark on each reply keeps a forgotten one from counting, and three grow to five by refusing each other |
| [vote-floor](vote-floor.md) | A restarted member asks the others how far its log must reach before it votes |
| [log-transport](log-transport.md) | Ratis runs over a transport of our own |
| [log-failover](log-failover.md) | The election timeout is long, and a closed connection starts an election at once |
| [scheduler-loop](scheduler-loop.md) | One thread owns the core, and commits in groups with no timer |
| [tasks-that-do-nothing](tasks-that-do-nothing.md) | The log's round trip limits empty tasks, and is left as it is |
| [log-and-bucket](log-and-bucket.md) | Numbered markers show when the log or the bucket has gone back in time |
| [replacing-a-member](replacing-a-member.md) | A scheduler at a new address gets a key of its own |
| [declining-an-upgrade](declining-an-upgrade.md) | A new version reads the log without opening it, and declines while old jobs run |
| [translating-an-old-log](translating-an-old-log.md) | The outcomes of 0.4.0's records are read from their sequels, and the result is logged |
| [levels](levels.md) | One number names all formats, and one record raises it |
| [leaving-level-five](leaving-level-five.md) | A leader raises a log that it can read but not serve |
| [sizes-of-worker](sizes-of-worker.md) | Each size has its own queue and its part of the slots |
| [upgrades-with-jobs-running](upgrades-with-jobs-running.md) | Each level has an alias of each function, and a made-up next release tests it |
| [one-clock-for-a-job](one-clock-for-a-job.md) | Followers keep the leader's time |
| [a-slow-leader](a-slow-leader.md) | Every member times the steps of a commit, and a slow leader hands over |
| [a-cold-leader](a-cold-leader.md) | The compiler, the door and heartbeats under a crowd of 10,000; backups for mass deaths |
| [a-full-loop](a-full-loop.md) | Why a leader of 10,000 fell behind as the scan ended, and two queues for its loop |

## Leases and failures

| Entry | Decision |
|---|---|
| [leases-and-the-listening-clock](leases-and-the-listening-clock.md) | A lease ages only while the leader can listen |
| [worker-identity](worker-identity.md) | A worker's id is the hash of its secret |
| [failure-budgets](failure-budgets.md) | A task has one budget, charged by cause. The charge for storage is **superseded** by [whose-fault](whose-fault.md) |
| [whose-fault](whose-fault.md) | Only a job's own failures can end it |
| [findings](findings.md) | Facts that only the whole job can judge travel in checkpoints, and bad records in objects that those name |

## Scheduling

| Entry | Decision |
|---|---|
| [a-fair-queue](a-fair-queue.md) | A queued job is an ordinary job, room is kept for others, and slots change hands as tasks end |
| [daily-caps](daily-caps.md) | The log counts each analyst's day, and the leader fails jobs at the cap |
| [sharing-slots](sharing-slots.md) | Analysts share evenly, and small jobs borrow a head start |
| [a-night-of-sql](a-night-of-sql.md) | On a busy cluster, tasks are sized and split by the job's share of the slots |
| [the-price-of-stopping](the-price-of-stopping.md) | One class takes tasks away, by a price that the worker measures |
| [what-a-bad-night-loses](what-a-bad-night-loses.md) | A job's own losses pace its checkpoints, and a successor waits for its hand-off |
| [one-decision-for-the-end](one-decision-for-the-end.md) | Why 10,000 workers ended late, and one forecast that prices splits, flushes, merges and backups |
| [the-stores-queue](the-stores-queue.md) | From the scan to the table: the store as one queue, the shapes of merges, and why readers don't start early |
| [a-crowd-at-the-door](a-crowd-at-the-door.md) | Taking in 10,000 workers with TLS: BoringSSL, a paced accept, and workers that keep their place |
| [what-cheap-checkpoints-made-needless](what-cheap-checkpoints-made-needless.md) | Each rule was switched off again. Two went, and the rehearsal stays |
| [slow-and-lost-workers](slow-and-lost-workers.md) | One estimate chooses between waiting, moving, a backup and giving up. **Superseded** by [one-decision-for-the-end](one-decision-for-the-end.md) |
| [stragglers-on-real-processes](stragglers-on-real-processes.md) | A move's cost includes the wait to write |
| [a-race-that-nobody-wins](a-race-that-nobody-wins.md) | A backup ends when it falls behind as its holder did |
| [the-end-of-a-stage](the-end-of-a-stage.md) | Rules for a stage's last tasks. **Superseded** by [slow-and-lost-workers](slow-and-lost-workers.md) |
| [a-stalled-store](a-stalled-store.md) | Attempts that wait for storage are excused. Its rules for slow workers are **superseded** by the same |
| [splits-only-between-attempts](splits-only-between-attempts.md) | A task yields in order to be split. **Superseded** by [early-merges](early-merges.md#splits): its own checkpoint carries the cut |
| [resuming-failed-jobs](resuming-failed-jobs.md) | A new job takes over a failed one's folder, and inherits the tasks whose bytes are the same |
| [turns-to-write](turns-to-write.md) | The leader admits large writes, and learns how many the store takes |
| [synchronous-invocations](synchronous-invocations.md) | Workers are invoked with `RequestResponse` |
| [starting-a-fleet](starting-a-fleet.md) | Invocations go out without the SDK, from the reservation on |
| [requests-in-turn](requests-in-turn.md) | Publishing and planning overlap their requests, and why reads stay dear |
| [a-short-jobs-fixed-cost](a-short-jobs-fixed-cost.md) | The floor of a short job, and why its widest stage's workers start with it |
| [machines-that-fail](machines-that-fail.md) | What outages cost, and why a task whose write hangs counts as standing still |
| [what-a-job-costs](what-a-job-costs.md) | Time outside leases is billed to a worker's next or last job |
| [how-long-a-job-waited](how-long-a-job-waited.md) | A job's waits are logged by cause, with its bill |
| [slow-hosts-at-the-end](slow-hosts-at-the-end.md) | The last stages waited for hosts that the scan had already shown to be slow, and choosing hosts gained more than twins, width or any tuning of merges |

## The worker

| Entry | Decision |
|---|---|
| [worker-start-up](worker-start-up.md) | A start-up cache makes the JVM cheap, and the optimising compiler stays |
| [compiling-for-batches](compiling-for-batches.md) | Operators are compiled after a few batches, and the cache's profiles are not used |
| [training-beside-the-workers](training-beside-the-workers.md) | A host trains its workers' start-up cache while they run |
| [the-cold-worker](the-cold-worker.md) | A first task loads few classes from outside that cache |
| [the-cold-workers-account](the-cold-workers-account.md) | Where the seconds over the limit go on 16 workers, and five cuts of compiling that gained nothing |
| [accounting-for-attempts](accounting-for-attempts.md) | What an attempt's parts are, how they agree with `/proc`, and how the last tasks' causes are named |
| [delivering-payloads](delivering-payloads.md) | Payloads come from storage, not over the control connection |
| [the-storm-floor](the-storm-floor.md) | A storm is measured against a stub that only deals grants |
| [when-to-checkpoint](when-to-checkpoint.md) | The interval is Young's, and shorter in a stage's last wave |
| [saving-large-state](saving-large-state.md) | Large state saved whole and as changes, across real lifetimes |
| [long-messages](long-messages.md) | Long checkpoints and grants travel in longer frames |
| [isolating-jobs](isolating-jobs.md) | A process that has run a job's own code runs no other job |
| [reporting-a-full-heap](reporting-a-full-heap.md) | A reserve is taken once a third of the heap is in use |
| [a-workers-cycles](a-workers-cycles.md) | What each layer of a cold worker's scan costs; BoringSSL, even batches of CSV, less compiling and huge pages; why workers still start at the reservation |

## Plans and exchanges

| Entry | Decision |
|---|---|
| [planning-as-a-task](planning-as-a-task.md) | A task plans the later stages from measured sizes |
| [one-task-for-each-slot](one-task-for-each-slot.md) | A scan has one long task for each slot. Saving a partial aggregate's table is **superseded** by [early-merges](early-merges.md) |
| [smaller-partial-results](smaller-partial-results.md) | Buckets are sorted and packed. The early upload is **superseded** by [early-merges](early-merges.md) |
| [early-merges](early-merges.md) | Checkpoints pass their rows on, and those are merged while the scan runs |
| [bundles](bundles.md) | A very large shuffle commits one entry for each checkpoint, and keeps its notes in storage |
| [a-full-store](a-full-store.md) | At a full store the leader asks for fewer flushes, and cuts longer pieces |
| [three-bytes-a-group](three-bytes-a-group.md) | A bucket implies a byte of its keys, and a slow store's merges begin sooner |
| [half-the-bill](half-the-bill.md) | A job that waits for its links runs on 1 GB, with a denser table of groups |
| [exchange-requests](exchange-requests.md) | A reader takes its range of a segment with one request, through levels of mergers if need be |
| [when-aggregating-early-does-not-pay](when-aggregating-early-does-not-pay.md) | Rows skip the early table where keys hardly repeat |
| [grouping-below-the-join](grouping-below-the-join.md) | The large side is totalled before it is joined |
| [join-order](join-order.md) | File sizes order the joins, and measured sizes may swap sides |
| [joins-that-filter-scans](joins-that-filter-scans.md) | Either side's keys filter the other; footers order the joins; TPC-H beside Trino |
| [sorting-by-ranges](sorting-by-ranges.md) | A large sort stores its rows, samples them and deals them into ranges |
| [filters-below-joins](filters-below-joins.md) | Each table gets its part of an `OR`, and a semi join moves down to a small input |
| [joining-hot-keys](joining-hot-keys.md) | Rows with hot keys are joined where they are scanned, and only the rest are shuffled |
| [counting-distinct-values](counting-distinct-values.md) | Distinct numbers are kept as lists or bitmaps |
| [extracting-before-a-shuffle](extracting-before-a-shuffle.md) | Fields leave their text before an exchange, and failures travel as notes |
| [computing-a-query-once](computing-a-query-once.md) | A repeated step is planned both ways |
| [stopping-a-limit-early](stopping-a-limit-early.md) | A `LIMIT` with no order reads in growing waves |
| [the-price-of-real-size](the-price-of-real-size.md) | What the work for 40 TB cost short jobs, and how it was won back |
| [sub-second-queries](sub-second-queries.md) | Where a query of half a second spends its time |
| [branches-of-a-stage](branches-of-a-stage.md) | A stage's tasks can run different pipelines, so a union stores nothing |
| [hot-buckets](hot-buckets.md) | Only the hot buckets of a join, a window or a grouping are moved again |
| [exchanging-less](exchanging-less.md) | Compressed text, work that stays in the cache, and scans of the keys alone, with the heavy forms' figures |
| [a-large-exchange](a-large-exchange.md) | Scratch buckets, large segments, and a table of 40 TB |
| [sharing-a-row-group](sharing-a-row-group.md) | Where a plan cuts Parquet row groups that have no index of pages, and what a piece fetches |
| [the-heavy-forms-cycles](the-heavy-forms-cycles.md) | The heavy forms' profiles and times, and why twice the limit is still missed |

## SQL and operators

| Entry | Decision |
|---|---|
| [zones-and-other-types](zones-and-other-types.md) | The clock counts as an input, and an instant keeps its zone in a second word |
| [trinos-dialect](trinos-dialect.md) | Trino's dialect binds only listed names, and is checked against a real Trino |
| [trinos-functions](trinos-functions.md) | JSON, `try` and statistics; TPC-H and TPC-DS in Trino's text; times beside Trino |
| [everyday-queries](everyday-queries.md) | 96 of 100 model-written queries ran at first, and one refusal was a serious bug |
| [sql-front-end](sql-front-end.md) | Calcite builds the algebra, and sees no value or type |
| [checkpointing-operators](checkpointing-operators.md) | Operators are pulled a batch at a time, and keep large state in spools |
| [exact-sums](exact-sums.md) | Sums do not depend on their order |
| [aggregates-in-one-scan](aggregates-in-one-scan.md) | Distinct aggregates, percentiles and subtotals share a scan |
| [window-functions](window-functions.md) | A partition lies on a tape that spills |
| [sharing-a-window](sharing-a-window.md) | Tasks share a hot partition by ranges, and borrow their neighbours' rows and totals |
| [percentiles-from-runs](percentiles-from-runs.md) | A percentile is searched for among sorted runs |
| [shapes-of-queries](shapes-of-queries.md) | Clickstream queries beside DuckDB, and functions beside Trino |
| [quotients-and-patterns](quotients-and-patterns.md) | A quotient of decimals is a `DOUBLE`, and patterns follow RE2 |

## Reading input

| Entry | Decision |
|---|---|
| [what-a-file-says](what-a-file-says.md) | A file that is not text is no bad record, and two faults of CSV are beyond any reader |
| [file-readers](file-readers.md) | CSV and Parquet have scanners of our own |
| [parsing-at-duckdbs-speed](parsing-at-duckdbs-speed.md), [parquet-at-duckdbs-speed](parquet-at-duckdbs-speed.md), [short-parquet-scans](short-parquet-scans.md) | Three rounds of making them as quick as DuckDB's |
| [decoding-only-survivors](decoding-only-survivors.md) | A Parquet scan decodes only the rows that its filter or top-N keeps |
| [trusting-statistics](trusting-statistics.md) | A row group is skipped only on statistics that its writer is known to get right |
| [split-boundaries](split-boundaries.md) | A scan can be cut at any byte |
| [resuming-gzip](resuming-gzip.md) | An inflater of our own stops and resumes anywhere |
| [reading-ahead](reading-ahead.md) | One window reads ahead over all ranges, and late requests are sent again |
| [one-connection](one-connection.md) | Two requests at a time fill a link that one connection can't |
| [scan-width](scan-width.md) | A scan gets the workers that its share of requests keeps busy |
| [a-task-for-every-slot](a-task-for-every-slot.md) | A scan starts with as many tasks as repay their requests, and a level is planned with its readers |
| [finding-the-stores-rate](finding-the-stores-rate.md) | Scans widen until the store throttles them |
| [listing-millions-of-files](listing-millions-of-files.md) | Workers list a large table for the client, which holds only digests |
| [before-the-submit](before-the-submit.md) | A cold process, listing large folders, late requests, and why workers start only at the reservation |
| [wide-logs](wide-logs.md) | Text keys are numbered by themselves, and stored once in an exchange |
| [reading-into-the-next-task](reading-into-the-next-task.md) | A hint lets a worker read for its next task |
| [nested-values](nested-values.md) | Nested values as JSON text |
| [arrays-maps-and-rows](arrays-maps-and-rows.md) | Arrays, maps and rows are canonical bytes |
| [hidden-files](hidden-files.md) | The catalog decides which files are data |
| [misleading-files](misleading-files.md) | Input with two readings is refused, and an option chooses |
| [what-stored-values-mean](what-stored-values-mean.md) | The same rule for VARIANT, old calendars and commit markers |

## Storage

| Entry | Decision |
|---|---|
| [s3-client](s3-client.md) | The client uses plain sockets |
| [slow-but-moving](slow-but-moving.md) | A transfer that still moves is not sent again |
| [a-dead-store-node](a-dead-store-node.md) | A silent endpoint is probed, and late parts are sent again |
| [deletes-on-minio](deletes-on-minio.md) | Deletes go only to a node that has just shown that it can write |
| [erasure-sets](erasure-sets.md) | Deletes and listings on MinIO are checked in every erasure set |
| [freezing-minio](freezing-minio.md) | MinIO's safeguards are one decorator, and a set-up that can't be verified is refused |
| [matching-s3-and-ceph](matching-s3-and-ceph.md) | The client takes S3's and Ceph's odd replies, and the bundled store imitates them |
| [what-no-engine-can-see](what-no-engine-can-see.md) | Four faults of storage are assumptions, since each looks like something sound |
| [listing-minio](listing-minio.md) | MinIO is listed with version 1 of the call, and the kind of store is a setting |
| [bundled-store-layout](bundled-store-layout.md) | An object is a file named by its key's hash |
| [slow-addresses](slow-addresses.md) | Connections are spread over the store's addresses, and the quickest gateway gets the statement |

## Tables

| Entry | Decision |
|---|---|
| [table-statements](table-statements.md) | Changes of rows are composed as queries, and values are stored exactly or not at all |
| [the-next-night](the-next-night.md) | A materialized view keeps each day's partial states, below the joins, as segments of the next night's exchange |
| [questions-about-the-catalog](questions-about-the-catalog.md) | `information_schema` is queried by the real engine, in the caller's process |
| [catalog-in-the-log](catalog-in-the-log.md) | A seal swaps tables' heads and spends a key, and a chain of copies in the bucket can rebuild both |
| [commits-in-groups](commits-in-groups.md) | Waiting inserts offer their files to the one whose turn it is: 100 take 4 to 7 s, down from 68 s |
| [a-round-of-commits](a-round-of-commits.md) | A marker holds the sealed commits, and their copies follow the success |
| [small-data-in-the-log](small-data-in-the-log.md) | Small segments and results travel in their checkpoints' records |
| [a-warm-committer](a-warm-committer.md) | A worker loads the library and reads the metadata before the commit needs them |
| [the-last-steps](the-last-steps.md) | Why a wide job's check took 1.9 s, lists and plans in the log, and the settings of merges that gained nothing |
| [a-file-is-one-transaction](a-file-is-one-transaction.md) | One job in phases, the net commit, and one guard. It supersedes what a keyed file may read, and most of keeping newer work |
| [gateways-drive-statements](gateways-drive-statements.md) | The typed statement, handing over a first try, the launch's time, and seven wrong answers |
| [changing-a-few-rows](changing-a-few-rows.md) | Positions as bitmaps, one delete file for each data file, and a rewrite with no exchange |
| [fewer-bytes-in-tables](fewer-bytes-in-tables.md) | zstd, and fine checksums in the footer |
| [loading-each-file-once](loading-each-file-once.md) | Where a table's record of files is, and how millions are compared with it |
| [layers-of-a-view](layers-of-a-view.md) | How a refresh keeps the data files that new files don't change |
| [committing-with-icebergs-library](committing-with-icebergs-library.md) | Only the commit stage loads the library, which commits to memory |
| [checksums-of-tables](checksums-of-tables.md) | A data file's checksums are a bound in its manifest, and a manifest's is in its name |
| [writing-partitions](writing-partitions.md) | Rows are exchanged and sorted by partition, and a change of rows is one plan |
| [one-day-of-a-million-files](one-day-of-a-million-files.md) | Manifests have 2 MiB, since a scan decodes a whole one |
| [scripts-and-transactions](scripts-and-transactions.md) | A transaction is one job with several results, and whoever waits makes a detached statement's next try |
| [table-upkeep](table-upkeep.md) | A writer undoes a compaction, an expiry erases bounds too, and old snapshots leave the head |
| [deleting-the-files-of-tables](deleting-the-files-of-tables.md) | The log closes versions, the copies name the files, and no rebuild goes back across a release |
| [other-engines-tables](other-engines-tables.md) | Scans apply delete files, secrets live in the bucket, and the REST catalog gives no keys |
| [committing-to-another-catalog](committing-to-another-catalog.md) | A sequence number makes a request apply once, and no file that a checkpoint named can safely be deleted there |
| [writing-other-engines-tables](writing-other-engines-tables.md) | One writer and committer for tables that Spark shares, and how names, grants and secrets reach them |
| [upkeep-without-a-timer](upkeep-without-a-timer.md) | A head's name says that it declares upkeep, and the defaults of both statements would have been wrong for it |

## Outputs and submits

| Entry | Decision |
|---|---|
| [damage-before-the-seal](damage-before-the-seal.md) | Committed ETags are compared with a listing before the seal |
| [checking-published-input](checking-published-input.md) | A manifest has a checksum for each block |
| [tables-and-outputs](tables-and-outputs.md) | An append names the version that it read, and files hide the outputs among them |
| [owners-of-folders](owners-of-folders.md) | A folder of outputs has an owner, and a removal publishes a tombstone |
| [manifest-pruning](manifest-pruning.md) | A prune puts a copy of each manifest aside first |
| [putting-files](putting-files.md) | `put` uses multipart uploads, and names its keys before they appear |
| [tries-of-one-submit](tries-of-one-submit.md) | A leader takes the tries of one key in turn |
| [a-key-for-retried-tasks](a-key-for-retried-tasks.md) | With `--retry`, the log decides whether a key starts another job. Its loops among paths are **superseded** |
| [which-versions-made-a-result](which-versions-made-a-result.md) | A retry is judged by the versions that jobs read and published |
| [receipts](receipts.md) | Each job leaves its key and sources in the bucket, so that a log that went back can learn them |
| [what-makes-two-inputs-the-same](what-makes-two-inputs-the-same.md) | **Superseded.** A retry compared files by their bytes, and outputs by how they were made and what they hold |
| [where-columns-come-from](where-columns-come-from.md) | **Undone.** A record of each result's columns, to tell a harmless late update from one that loses rows |
| [what-a-step-takes](what-a-step-takes.md) | **Superseded.** An old input of an append was stale unless its step's plan proved it harmless |
| [declaring-what-a-retry-means](declaring-what-a-retry-means.md) | A retry after a change is refused until the caller says what it means. The leader logs its decision, and a spent key leaves a mark for good |
| [ordering-puts](ordering-puts.md) | Puts take turns in the log |
| [planning-from-one-state](planning-from-one-state.md) | A plan counts only between two equal stamps from the leader |
| [accepting-a-loss](accepting-a-loss.md) | The newest whole version is published again above the lost ones |

## Clients and stand-ins

| Entry | Decision |
|---|---|
| [the-gateway](the-gateway.md) | A statement's state is in its client's next URI, and planning is in child processes |
| [the-gateways-figures](the-gateways-figures.md) | Publishing was half of a small query's time |
| [dbt-and-airflow](dbt-and-airflow.md) | dbt needed one system table and no transactions, and each layer of retries has its own guard |
| [trust-and-rights](trust-and-rights.md) | A plan needs a trusted user or a gateway, and errors hide what a view hides |
| [users-in-the-log](users-in-the-log.md) | Users are records whose copies can be joined in any order, so a removal needs no guess |
| [command-start-up](command-start-up.md) | The command loads little, and has a start-up cache |
| [leaving-a-paused-leader](leaving-a-paused-leader.md) | How a client tells a paused leader from a busy one |
| [python-and-printed-results](python-and-printed-results.md) | The Python package calls the command |
| [sql-on-the-page](sql-on-the-page.md) | The page is one more client of the gateways, and each member notes refusals and outages |
| [a-page-that-stays](a-page-that-stays.md) | The page outlives the scheduler that served it |
| [local-cluster](local-cluster.md) | A cluster is a folder, with no supervisor |
| [host-agents](host-agents.md) | A host has one link and one loop, and its workers die with it |

## Fixing the bugs of 0.5.0

| Entry | Decision |
|---|---|
| [commits-by-their-chain](commits-by-their-chain.md) | Knowing a commit by its chain |
| [equal-and-identical-values](equal-and-identical-values.md) | Equal and identical values, and tests that reach the fast paths |
| [fencing-a-takeover](fencing-a-takeover.md) | Fencing a takeover |
| [keeping-newer-work](keeping-newer-work.md) | Keeping newer work |
| [names-by-clause-and-dialect](names-by-clause-and-dialect.md) | One lookup for names, by clause and dialect |
| [one-commit-for-each-dbt-change](one-commit-for-each-dbt-change.md) | One commit for each of dbt's changes |
| [one-outcome-for-a-statement](one-outcome-for-a-statement.md) | One outcome for a statement |
| [replaying-the-last-release](replaying-the-last-release.md) | Checking a release against the real last one |
| [rights-over-time](rights-over-time.md) | Rights while the catalog changes |
| [rounding-on-the-way-to-a-table](rounding-on-the-way-to-a-table.md) | Rounding on the way to a table |
| [the-first-level-of-a-cluster](the-first-level-of-a-cluster.md) | The level at which a cluster begins |
| [the-time-of-a-commit](the-time-of-a-commit.md) | The time of a commit |
| [views-keep-their-columns](views-keep-their-columns.md) | A stored view keeps its columns when a rule is mended |
| [what-a-keyed-file-may-read](what-a-keyed-file-may-read.md) | What a keyed file may read |
| [erasing-beside-kept-work](erasing-beside-kept-work.md) | Erasing rows while a failed job keeps its work |
| [lists-without-totals](lists-without-totals.md) | Lists of manifests without totals |
| [surviving-a-lost-copy](surviving-a-lost-copy.md) | Surviving the loss of a commit's copy |
| [who-holds-a-members-address](who-holds-a-members-address.md) | Which machine holds a member's address |

## Checking and measuring

| Entry | Decision |
|---|---|
| [simulator](simulator.md) | The real core runs in simulated time, against an oracle |
| [a-model-of-the-full-size](a-model-of-the-full-size.md) | The real leader and planner in virtual time, each parameter's source, and how it compares with the fleet |
| [a-truer-rig](a-truer-rig.md) | TLS, one keeper of S3's request rates, and a sharded store |
| [random-parquet](random-parquet.md), [testing-at-thresholds](testing-at-thresholds.md) | Seeded tests start at any row of a Parquet file, and reach the plans of large inputs |
| [loosened-tests](loosened-tests.md) | Tests that had been loosened or changed are judged by a model that wrote none of them |
| [chaos-checker](chaos-checker.md) | The promises are checked from outside, on real processes |
| [promise-check](promise-check.md) | A second check of the promises, by a model that wrote none of the code |
| [checking-tables-under-faults](checking-tables-under-faults.md) | The promises of 0.5.0 are checked with real clients while nodes fail |
| [checking-the-upkeep-of-tables](checking-the-upkeep-of-tables.md) | Expiry, groups and transactions are checked by a model that wrote none of them |
| [checking-merges](checking-merges.md) | Early merges, removals and retries are checked on real processes |
| [review-findings](review-findings.md) | What a reading of the code found |
| [outside-world](outside-world.md) | The code, read against Lambda, S3 and Ratis |
| [contradictions-about-storage-and-files](contradictions-about-storage-and-files.md) | How seven disagreements between pages were settled |
| [testing-with-gates](testing-with-gates.md) | Tests aim their faults with files and proxies |
| [timing-faults](timing-faults.md) | Faults are dealt from a shuffled hand, and fire in mid-task |
| [finding-a-free-port](finding-a-free-port.md) | A test holds its port with a socket that does not listen |
| [input-at-full-size](input-at-full-size.md) | Each host serves a pool of rows whose keys it varies |
| [comparing-with-peers](comparing-with-peers.md) | Peers read the same files, and their answers are checked |
| [a-shorter-manual](a-shorter-manual.md) | What was cut from the manual, and what had to go back |
| [splitting-the-state-and-the-planner](splitting-the-state-and-the-planner.md) | Packages by feature, and the three cycles of files that stay |
