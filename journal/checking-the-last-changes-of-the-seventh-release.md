# Checking the last changes of the seventh release

The tester was a model that had written none of the code. It first tried what [earlier testers had left](checking-catalogs-and-slow-machines.md), and then read each change of the product as it landed and ran it on real processes.
All of that took about 90 minutes, on four cores of a busy machine. It found no wrong row and no lost commit.

## What it found

| Find | State |
|---|---|
| `INSERT OVERWRITE` of an attached table was refused for delete files of an earlier partitioning, which Spark's compaction leaves behind | Fixed, and tried again |
| After `accept-loss`, a table's upkeep ran as the administrator, outside its user's cap | Fixed, and tried again |
| A query whose answer was in the log stayed at "99% done" | Fixed, and tried again |
| An attached table went back to its creator if it changed hands under another name and was renamed back | Fixed, and tried again |
| A restored table's retention expires its history within seconds, even if the owner had raised it after the backup | Open, in the known issues |

## What held

Each run used the build of its moment, and some used a change before it had landed.

| What | Runs |
|---|---|
| Equality deletes, with nulls, nested keys and no partition, among Spark's and Mayfly's changes in both write modes | 28 histories of up to 22 steps, against a model |
| A rival's equality delete, position delete, compaction or expiry between Mayfly's plan and its commit | 71 held races |
| OAuth with tokens of 4 s that were also revoked at random, and signed requests that botocore checked | Those races, and 447 signatures. A catalog that echoed each secret got none into an error. Among files only `secrets.properties` had one, and only gateways and their planners had the signing key in their environment |
| Upkeep of a role's table | It ran, stopped when its user left the role, went on under another member, and followed a rename |
| Five schedulers, of which the leader and another were killed, paused or emptied, while a quarter of the attempts had faults | 8 transactions over 8 million rows, with 23 such double faults, against DuckDB |
| Early merges, as `status --times` counted them | 10 in two transactions, of which 8 were dropped |
| Twins, likewise | 9 in six jobs that wrote tables |
| A file that is lost late in a stage of 32 tasks, which for an output is after the leader's early look | 10 jobs, 4 with the leader killed too. Each wrote the file again |
| Pieces of a large row group with no index of pages, whose wide rows come first, last or in bursts | 70 queries against DuckDB, 18 of them under faults. Also 9 changes of such files in an attached table, which Spark then read |
| The new Parquet writer | 37 columns of values among nulls. DuckDB's counts of them were Mayfly's, and their statistics held for what pyarrow read |
| A failed keyed overwrite and an output's `--retry`, around roll-backs in both directions, expiry and `optimize` | 150 random histories. No retry replaced changed rows or returned a stale output. 18 overwrites and 8 outputs were refused although their rows were the same again |
| Listing and refreshes on a store with late and lost replies | 10 refreshes over about 10,000 files, 4 of them with stored parts or data files deleted, and 28 queries beside a `put --replace` |
| A lone scheduler's disk or the bucket going back under keyed load | 9 restores. `accept-loss` named each of the 41 commits that it gave up |
| The upgrade from the real 0.6.0, back, forward again and the raise | 92 keyed loads meanwhile, commits of 1,000 files from both commands, and outputs' retries across it |
| The page in Chromium | Large numbers, markup in values, reloads during writes, a killed gateway, and a second user in one tab |

## What misled it

- In three more histories the rows were wrong, each time right after a statement of Spark's on a table with an equality delete on a nested field. Spark's own read differed from the model too. In one of the 28, only Spark's last read differed, on such a table. The later histories kept Spark's changes apart from such keys. Nobody has shown the cause.
- Six jobs seemed to succeed with a lost file. The script had deleted it after the job's end, while the command was still exiting.
- It reported an empty job id in the output of `accept-loss`, which its own filter had removed.
- Faults alone start neither twins nor early merges. Merges came with a slow declared store and workers' lives of 45 s. Twins came in the narrow last stages of a wide job.

## Tests that changed

| Test | The second reader |
|---|---|
| `CommandLineIT` waits for warm workers to leave | As strict |
| The helper of the attached catalog's races holds all requests | As strict, and the rival now surely comes first |
| `AttachedFaultsTest.aDenialIsFoundBeforeTheSeal` | It had stopped saying what becomes of the files, and now says that they stay |
| `PublishingTest`, a long list | As strict. Its old case has a test of its own |
| `AttachmentsTest` and `RefusedPathsTest` expect another message and another result | As strict |
| The oracle lets a grant go that was revoked in another history, even by a revocation that took nothing | Looser in that one case, where the cluster gives the grant up on purpose. It excuses no right that comes back |
| `chaos merges` declares 100 reads a second | As strict in what it checks. It no longer shows that merges happen at the default rate |
| The oracle lets a cancelled job commit after the log has gone back | It first took the cluster's word that the loss could not be noticed, and now looks at the markers itself. The promise's new end is in the known issues |

## Not tried

With TLS and two scratch buckets it ran only 2 transactions under 6 double faults, which held. It did not try MinIO, Flink or any real writer of equality deletes, a real OAuth server or AWS, or more than ten workers.
So it has only read the leader's second queue under a crowd, the sweep of a shut scratch bucket, and plans near 1 MiB in the log. Nor did it run a retry after midnight, or the marker that level 6 now keeps.

## Leads

Their causes were not looked into.

- A scan of Parquet with a row group of about 150 MB and no index fails for lack of time if workers live 20 s on links of 60 Mbit/s, and so does 0.6.0's. With lives of 45 s it passed. The error says that restoring took 17 s, though the state was empty. The known issue speaks only of a dictionary and a page, so a first step may wait for more bytes than it needs.
- A catalog that takes the probe but denies every snapshot holds its job as publishing until it relents.
- `SET AUTHORIZATION` takes a name that no user has, at least for an attached table.
