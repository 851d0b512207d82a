# Were any tests loosened to hide a fault?

The rule is that a failing fault test is answered by fixing the system, and that a wrong test is replaced by one as strict.
A model that wrote none of these tests judged the suspects, and every line of a test or checker that was changed or removed
between 0.3.0 and `9731a80c`. No test file was deleted. A verdict rests on reading, unless it names a run.

## Loosened before 0.3.0

| Test | Did it hide a fault? | Now |
|---|---|---|
| `OutputCheck.undeleted` (`aa0457d1`) | It could have: one late write of any key turned the check off for the run | Only keys that were written late are excused. The first repair also let a late `DELETE` excuse its key, though that puts nothing back, and no longer does. `chaos storage --seed 1` passed, with 23 such writes read from the store's log and nothing left by prunes |
| `WrongDisk` (`cb25a2f4`) | Yes. A late copy of a refused submit reserved a path | The system is fixed and the limit is one job again. None of seeds 1 to 40,000 failed on it. The old rate was 3 in 100,000, so that is weak evidence, and `ClosedTriesTest` is the direct test |
| `FencingTest` (`56a3e44e`) | The cut was shortened to suit a worker that gave up sooner, which broke the rule. The zombie was gone, and was never accepted | `928c9c35` had put back both the three leases and the worker's 15 s before the release |
| `MergeTest` (`6961310f`, `37e79d56`) | No. It injects no fault there, and pins a tuning | Kept. The width of 20 is the least batch. A flush is due at unsaved work of 0.7 to 2 times the time left, which puts the first at 41% to 67% of a task, and the bounds are 40 and 70. Restoring them would only undo the tuning |
| `TaskCheck` (`8b127817`, `1c70c5a2`) | No. The first excuse was too wide, and was narrowed | Kept. It needs a lease with no commit, 12 s of silence in the log, and hosts' logs that show no start. No work is repeated then. It changes only the count of restarts, and no promise's check |
| `RareEvents` (`b32d002c`, `9ea3a16e`) | No. The longer wait is for a fault to happen, not for the system to recover | Kept. A run without the event still fails. Its cuts reset connections, but `zombies` and `FencingTest` still cut silently too |

## Changed since 0.3.0

Most changes follow a new signature or add cases. These accept something that they did not, or look as if they do.

| Test | Change | Verdict |
|---|---|---|
| The simulator's `Oracle.failed` | Excuses a job that fails while waiting to plan, after a seed failed | The failure is intended, and is in `docs/internals/scheduling.md`. **The excuse was too wide:** it held at any limit. The jobs with stages to plan must now exceed the limit together. It still counts rivals that have ended, since one may end while the failure is on its way to the log. `TaskRoomTest` has the exact rule |
| `FailureOwnerTest`, `LeaseTest` | Twenty lost workers no longer fail every job | Justified by [that fix](bugs/k25-twenty-lost-workers-fail-a-sound-job.md). Stricter too: it requires the exact count for nine kinds of loss |
| The simulator's `Accounts` | A retried append may run again once its output is removed | Justified, and narrow: it needs a successful removal of that path at a later version |
| The simulator's `Submission` | Makes a new try after "the path is busy" | Justified: that refusal is now final for its try. Late copies of the old try are still sent |
| The simulator's `Node` | A node that is paused again stops running its backlog | A correction of the model |
| Chaos's `Uploader` | Accepts an overtaken put | A harder load, with two puts at once. One must succeed, and the folder must be wholly that of one that did. A lone put must still succeed |
| `FilesTest` | `{d1,d2}` became `{d1,d2*}` | Justified: a plain name that matches nothing is now an error, which `LocationsTest` requires |
| `WholePutsTest` | Its killed put is written as 0.3.0's, and the journal has four objects | Justified: the old method is gone. `PutTest` still kills a real put of this version |
| `MisbehavingServerTest` | Three cases call `listSome`, not `list` | Slightly narrower. On MinIO a whole listing is now several requests, which these scripts do not spell. Its first request is the one that they test |
| `TextFilesTest` | Zeros after a gzip member are no error | Justified: no row is lost by it, and every cut-off file is still refused |
| `PublishedFilesTest` | A header in another order than the manifest's is refused, where it was matched by name | Intended by `1c8b3de8`, and it gives no wrong answer. The test dates from after 0.3.0 |
| `FirstRowsTest` | A limit no longer excuses a missing column | Stricter. The old test required the bug |
| `QuickSearchTest` | Compares with the product's `Regex.parse`, not plain RE2/J | Justified: RE2/J was wrong for these patterns. It now shows only that the two paths agree |
| `AttemptTest.aFailedUploadFailsTheCheckpoint` | The long key comes from the job's id | As strict. A task's own long name is now bad input, and has its own case |
| `HttpApiTest` | Plans spell required fields, and a reservation may have 1 MiB | As strict: the messages are the same, and both size limits are checked |
| `RetriedKeyTest`, `GroupKeysTest`, `SubmitterTest` | Versions for each path, sizes for each key, and the new route for a release | As strict |
| `OldDiskTest` | One case deletes a member's record of what it acknowledged | It keeps the case's entry uncommitted, as its name says. No assertion was removed |

The long run of the simulator also found [a real fault](bugs/own-splits-fail-a-job-at-the-task-limit.md), which was fixed and not excused.

## A test that raced

`LostHistoryTest.aJobWhoseInputAnOldBucketLacksWaitsForTheRightOne` failed on a busy machine. It assumed that the leader would not
look at the bucket until a task reported. But the leader looks every 5 s while a job runs, and rightly starts no task during a
loss. If the host took longer to start, no task ever missed its input. The test was wrong, and the system was right.

A proxy now holds the leader's listings of markers until the task's report passes. Accepting either order would have been
simpler, but then a slow machine would never test the report. The test also requires that the report costs the task no try.

| One run each | Old test | New test |
|---|---|---|
| Unchanged | Passed | Passed |
| The host starts 7 s late | Failed, as on the busy machine | Passed |
| 25 s and 45 s late | Not run | Passed |
| The leader charges the report, whatever its look shows | Passed | Failed |

## Changed between `d6507050` and `84019486`

A model that wrote none of these changes read every changed or removed line of a test, and every change to the simulator's checks. No test file was
deleted, no chaos scenario or existing Spin model changed, and no seed changed. A verdict rests on reading, unless it names a run.

| Test | Change | Verdict |
|---|---|---|
| `MinioNodeLossTest` (`bb7f3343`) | Writes and lists under `objects/`, where it listed the whole bucket | **It hides a fault.** That commit refuses to list the whole bucket while one particular node of four is down. `mayfly ls` then failed after 120 s in 2 runs of 2, and 0.3.0 lists. The manual states this cost, but the README and changelog don't, and no test is marked for it |
| `MinioNodeLossTest.aNodeIsPaused` | Removed for `MinioNodesTest.writesGoOnBesideAFrozenNode` | Looser, and declared in [K16](bugs/k16-frozen-minio-node-stops-every-job.md). The old one required a large write just after the freeze to succeed, though containers skipped it. That write is now expected to fail. The rest runs with the leader's watch, and allows up to 29 writes at each node to hang first |
| `MinioNodesTest`, `Minio` | Run on loopback, with `MINIO_CONN_USER_TIMEOUT=2s` and without syncing | Justified. `up` sets that timeout, no test here cuts power, and fewer tests are skipped |
| `DeliveredLogsTest.oneBadRecordTooManyFails` | The bad record `x,y` became `x,x` | Changed to suit the product: `x,y` now fails the job as a possible header. Justified, since the other reading swaps columns silently, and the manual and changelog say so. It did hide how wide the rule was: a tester showed `unknown,n/a` refused, and such words are now excepted |
| `FailureOwnerTest` | Four kinds of loss no longer fail a job at 250 | Justified by [K25](bugs/k25-twenty-lost-workers-fail-a-sound-job.md): the job must now outlast 300 and succeed. What that costs, a lone task that exits unreported, has a marked test |
| `RetriedKeyTest` | A marked case is removed | Justified. Its bug is fixed, and `RecalledKeysTest` requires the repeat to succeed and each day to count once. A lost job of 0.3.0 is still refused, as the journal says |
| `DamageTest` | Two cases removed | Stricter. `DamageOnTheWayTest` has them on both stores, with the marked one now required |
| `DriftingFilesTest` | `json_each` gives another spelling in two cases, and a refusal may name either of two files | Justified. Each still requires one exact spelling, and the refusal both field names. A narrower open case is marked |
| `GuardsTest`, `LargePlansTest`, `FileNamesTest`, `HealingNodeTest` | Marked cases are now required | Stricter. A `CASE` of 25 nested subqueries is newly marked |
| `InvokeTest` | The marked case for a fixed path is renamed | As strict. The new cases for `/tmp` can be skipped only outside CI |
| `DiskTest` | Looks only at `jdk.FileForce` events | Justified: the JVM's other events are no syncs |
| `RetriedAppendTest` | Its random walk may also lose the log | Stricter. The old walks keep their seeds and draws |
| The simulator's `Oracle` | Roll-backs no longer excuse a failed job | Stricter |
| The simulator's `OutputChecks` | Lets receipts be written | Narrow: only while their job is publishing or has succeeded |
| The simulator's `Rewind`, `Chores`, `LoneLeader`, `Bucket` | A half-copied bucket, witnesses and dated markers | Stricter. The sixth kind of loss changes the ending that a seed draws |
| `FrameDecoderTest`, `TaskRoomTest`, `AttemptTest`, `BoundedWorkTest`, `StorageDelayTest`, `ActivityTest`, `ReplacementTest`, `MinioContractTest`, `Rig` | New signatures and helpers | As strict |

### The history checker's judge

A roll-back now ends every backup of its job. That is right: by design a change of the roll-back epoch ends a backup,
and `TaskRules.rollBack` ends them in every stage. Nine made-up audit trails went through both judges. The old one raised a false FE1 and FE2 on a
sound trail, and **missed a commit by a backup that a roll-back had ended**, which the new one reports. Both pass the two other sound trails and catch the five other faults.
The record of seed 90303 had been deleted, so it was not judged again.

### Replaced scripts

Run on 0.3.0 and on `09289dcb`. An exit of 1 shows the bug. The judge wrote the first four, so they still need another reader.

| Script | The old one on 0.4.0 | The replacement | 0.3.0 | 0.4.0 |
|---|---|---|---|---|
| `manifest-version-stops-every-scheduler` | 2: `put` refuses the name | Stores it with the analyst's S3 keys, and tries two more versions | 1 | 0 |
| `k22-upgraded-job-publishes-for-ever` | 2: `up` refuses 0.2.0's key name | Renames the key, as the manual says | 1 | 0 |
| `one-failing-job-stalls-all-others` | 0, but its neighbour has failed, so it proves nothing | A proxy refuses the neighbour's reads, and it must keep failing | 1 | 0 |
| `k40-fixed-path-files-reach-the-next-job` | 1, rightly | Adds a file in `/tmp`. That and the relative path are fixed, and a file beside the cluster's folder is not | 1 | **1** |
| `select-star-gets-new-rows-with-old-columns` | 2: there is no third listing | Stricter: replaces before each of the query's 10 requests to storage | 1 | 0 |
| `ended-print-leaves-its-job-running` | 2: the route has a query string | As strict: only that match differs | 1 | 0 |
| `five-minio-nodes-hide-files-from-a-query` | Not run. Its fixer saw 2, since a put now fails with two of five down | As strict: takes the files off two disks, checks where they are, and requires the right count afterwards | 1 | 0 |
| `five-minio-nodes-raise-a-false-loss` | The same | As strict: the same for the marker, and it reads `doctor` too | 1 | 0 |

A second model read the first four against their originals, and found each as strict. The `k40` script exits 1 either way, so only its text would show a fault in the parts that are fixed.
It also found the simulator's narrower mutation `hasty_alarm` as strict as the old one. `MinioNodeLossTest` lists the whole bucket again, now that [its fault](bugs/ls-fails-with-one-minio-node-down.md) is fixed.

## `chaos merges`

Seed 807041 once failed for want of a race, with every promise kept. Tasks split only when a slot would idle, and on a crowded machine none did. The scenario now seeks its missing races once slots are free.
A model that did not write the change found the checker, the required counts and the first pass's limit unchanged, and saw that seed pass.
On two shared cores at a load of 126, the new scenario failed once, past the time limit for its first pass. That limit was left as it is.

## Changed between `3fa8a234` and `d7c8215e`

Two models that wrote none of these changes read them. They did not run the tests.

| Test | Change | Verdict |
|---|---|---|
| `RetriedAppendTest.aFirstStepMayReadTheTotalAndAnOldLookup` | Its lookup gives no rows, where it gave unknown ones, as a join does | **Narrower.** On real processes a first step that joins an old lookup passed on four days of four |
| `MinioNodesTest` (`a3c9527e`) | A put lets three nodes meet before the listing | No assertion changed. **But the put steers round a fault:** a listing in the first 10 s of a restart could show a half-deleted file |
| `MinioFoldersTest` (`910d470c`) | Its restarts follow stops, and old contents have a new place | As strict, except that it no longer starts a node repeatedly after crashes alone |
| `MinioNodesTest` (`cec00758`) | A refusal became a whole listing, and two marked cases are now required | Stricter. A key with only `s3:ListBucket` is no longer tried |
| `MinioNodeLossTest` (`cec00758`) | Loses nodes 0 and 1 in turn, and lists the whole bucket | As strict |
| `LocationsTest` | Two locations that had to resolve were swapped for easier ones | It hides no fault. They are now refused on purpose, which new cases require and the changelog says |
| The simulator's `ManyDisks` | A fourth kind of disk | Stricter. That disk leaves out a manifest only where a receipt can tell. The choice changes what old seeds draw |
| `FailureOwnerTest` | A marked case is now required, with exact counts | Stricter. It allows 23 lives where the mark asked for 21 |
| `ShapeSurveyTest` | Removed | It hides nothing. It counted footers for an early stop that is gone |
| `GuardsTest`, `SlowJoinTest`, `DriftingFilesTest`, `FullDiskTest` | More cases, and marked ones now required | As strict or stricter |

## Changed after `2a2f4682`

Models that wrote none of these changes read them.

| Test | Change | Verdict |
|---|---|---|
| `Minio.startAll` (`9d15d459`) | After `MinioNodeLossTest` failed once, it waits for every node's health before a test may kill one | As strict, **but it steers round a fault** that users can meet: [a node that dies as it starts](bugs/minio-node-killed-as-it-starts.md) holds up the others for two minutes. That is in the known issues, and has no test |
| `ChangedDiskTest` (`8492e3ee`) | Lost two cases of a job with no receipt | **Weaker:** with their rule turned off, every test passed. Both are back, with a job of 0.3.0 |
| `aTableMayGetNewRowsBetweenItsUseAndItsUpdate` (`faea22a0`) | Replaced by a case with one favourable record | **Weaker:** it missed two new refusals. It is back |
| `ListingTest`, `HealingNodeTest`, `MisbehavingServerTest` (`a6b1b4e9`) | List the cluster's own bucket, where they listed another | As strict, but nothing then checked that no upload begins in another's bucket. A test of that was added |
| `MinioNodesTest` (`a6b1b4e9`) | The put that let the nodes meet is gone | Stricter. The fault that it steered round is fixed |
| `RepeatedDaysTest` (`38a70562`) | No seed had both a copy and a correction that is taken back | **Weaker:** it hid [a fault](bugs/correction-taken-back-across-a-copy-reruns-a-day.md). Every seed has both again, and 11 of 300 are marked. Another model found that as strict |
| `FencingTest`, `FolderOwnerTest`, `PublishingTest`, `VouchingTest` | Their lists of objects leave out receipts | As strict |
| `LastVersionTest`, `StaleInputsTest`, `KeptDaysTest`, `KeyedSubmitTest` | New set-up, or a new message | As strict |
| `CopiedBucketTest`, `RetriedKeyTest`, `DriftingFilesTest` | Marked cases are now required, or cases were added | Stricter |

`MinioFoldersTest` has its starts after crashes again, and `RetriedAppendTest` a lookup that is joined.
`CleanedUpInputTest` now expects a refusal, and still the kept rows, for a day whose folder has gone. Another model found that as strict.

## Replaced when retries stopped guessing

These asserted an inference that [was withdrawn](declaring-what-a-retry-means.md). The model that made the change wrote this list, and [a second reader](#the-second-reading-for-050) checked it.

| Test | What it asserted | What covers it now |
|---|---|---|
| `StaleInputsTest`, `AppendShapesTest`, `RowsTakenTest`: deleted | Which stale inputs a plan proves harmless | Every stale input is refused: `RetryModelTest`, `LateStepsTest` |
| `RepeatedDaysTest`, `KeptDaysTest`: deleted | A day runs again by itself if its rows would differ | `RetryModelTest`, with no excepted seeds: a day runs again only if asked, and never over another key |
| `UpgradedKeysTest`: deleted | Guesses about keys whose records of 0.3.0 were replayed | `KeyMarksTest`, `RetriedAppendTest.anInputOfUnknownHistoryReplacesNothingThatItMayBeMadeFrom` |
| `FingerprintTest`, and `CopiedBucketTest.aDayWhoseFilesArePartlyPutAgain…`: deleted | Files with other ETags are compared by their bytes | Another ETag is a change: the rest of `CopiedBucketTest`, which now declares `keep` or `rerun` |
| `LastVersionTest.aJobThatTheLastReleaseSealedPastTheEnd…`: deleted | A replay of 0.3.0's log | Nothing, since such a log is no longer replayed |
| `SubmitterTest.planningCodeIsTheSameRequestOnOtherInput`: deleted | An expected failure | `CopiedBucketTest.aJobWithNoSourceIsRefusedUnlessItIsKept` |
| `RetriedAppendTest`: rewritten | Shared staging paths, old lookups and rebuilt totals run with no option | They are refused there, and its random orders are in `RetryModelTest`. Its demand that every day arrive in the end is left only for staging by day |
| `RetriedKeyTest`: two cases deleted, and five declare `rerun` | An append ignores late data, and other jobs run again unasked | The refusals, there and in `RetriedAppendTest` |
| `RecalledKeysTest`, `ChangedDiskTest`, `RestoreTest` | A lost job runs again unasked, a replaced day is returned, and a forgotten append is refused | The same rows after `rerun` or `keep`. A forgotten append is returned. An append to a rebuilt total, and a lost staged step, are refused. A log of 0.3.0 is imitated by editing a snapshot |
| `LateStepsTest` | Six sound late steps run, and seven wrong ones were expected failures | All 21 are refused, and the six run with `--allow-loop` |
| `DailyUpdatesTest` | No sound shape is ever refused | Every task has `rerun`. Shapes of one chain need nothing more, and those of two have `--allow-loop` while they run in turn. The random orders never have it |
| `CleanedUpInputTest`, `KeyedSubmitTest`, `OutputPathsTest`, the chaos `Owner`, Python's `test_jobs.py` | A clean-up returns the job, late data or a removal runs it again, and a late merge or a shared path passes | The same rows after the declared option. The late merge is refused, and Python stages by day |

Five of the testers' scripts were replaced.

| Script | Why | The replacement requires |
|---|---|---|
| `half-done-append-is-lost-on-retry` | Its set-up shares a staging path | That refusal, and then day 1 exactly once |
| `repeated-key-fails-once-its-input-is-gone` | A removed input is a change | A refusal that names `keep`, and the job with it |
| `retry-empties-its-day-after-a-same-bytes-upload` | Its set-up needs another ETag to count as no change | No new job, and the same rows |
| `retry-key-skips-a-lost-job` | It passes on a refusal alone | That `keep` is refused too, and that `rerun` gives the rows |
| `stalled-try-publishes-old-input-over-new` | Its control needs late data to run unasked | The same total with `rerun` on both tries |

## The second reading for 0.5.0

A model that wrote none of these changes read the list above, and the changed tests of storage and locations. Of the deleted files it read only the cases' names.
A verdict rests on reading, unless it names a run. The tests that it tightened pass, and nobody else has read those changes.

| Test | Verdict |
|---|---|
| `DailyUpdatesTest` | **Weaker:** every task declared `rerun`, so none showed that days in turn need no option. They now run without it, and each step is retried. Shapes of two chains still have `--allow-loop` |
| `RestoreTest` | **Weaker:** its helpers always declared `keep` or `rerun`, and `keep` returns a job whatever has changed. It now requires the refusal before it gives an option |
| `StaleInputsTest.aVersionThatTheLogHasLostIsJudgedAtTheSeal` | **Weaker:** it was deleted, though the seal still makes that check. `RetriedKeyTest` has such a case again, which fails with the check turned off |
| `CopiedBucketTest` | **Weaker** in one respect: the deleted case also retried a key that was first used without `--retry`. `RetriedAppendTest` now does. The rest is as strict |
| `FingerprintTest` | Its subject is gone. `LocationsTest` now pins the two hashes that remain, worked out from the source of 0.4.0 |
| `LocationsTest`, `FilesTest`, and the globs of `BucketStateTest` | Justified, since a glob for outputs must now end in `/manifest-*`, and a marked case is now required. **Weaker** in that `by_shop/*` and `**` were dropped with no assertion. They must now be refused |
| `LastVersionTest` | **Weaker, and left so.** `Publisher.advance` still fails a job that was sealed past the last version, and its test is gone. Only a job of 0.3.0 that 0.4.0 never ended can get there |
| `SimulationTest` | **Slightly weaker, and left so.** A branch now counts as reached if the seeds with tables reach it, so the other seeds could stop reaching it unnoticed |
| The other deleted tests of inferences, `RetriedAppendTest`, `RetriedKeyTest`, `SubmitterTest` | As strict about wrong rows, through `RetryModelTest`. They accept more refusals, as intended. No test set `readsCut`, which hid [a fault](bugs/late-copy-from-a-table-drops-a-day.md) |
| `LateStepsTest`, `CleanedUpInputTest` | Stricter. Marked cases are now required, and refusals must name their cause |
| `RecalledKeysTest`, `ChangedDiskTest`, `KeyedSubmitTest`, `OutputPathsTest`, `Owner`, `test_jobs.py`, the simulator's `Submission` | As strict. They still check the rows, and `rerun` is the harder case for safety |
| `BucketStateTest`'s lost file | As strict. A put now sends it again, must leave exactly its own file, and must fail at a second loss |
| `SemanticsTest` | Stricter. The old answer is still required of `substring(x FROM n)` |
| `EarlyMergesTest` | As strict: no assertion or limit changed, and it may lose more merges than before. It was run once, and passed. The race that it allows for was never reproduced, so the cause of its one failure is not proved |
| `puts.pml` | Stricter. It adds void uploads, and lets only the holder send again. Spin finds no error in 52,080 states, and each of the eight flags, `RESEND` too, still breaks it. The model checks the turn and opens the upload in one step, where the code checks before and after |
| `MinioFoldersTest`, `MinioContractTest`, `MinioNodesTest` | Stricter, since four marked cases are now required. The late write is now a manifest, so the fix is shown only for such keys. Limited keys have gained `admin:StorageInfo`, and one without it must be refused |
| The other tests of storage | As strict. They follow new signatures, and their stand-in servers handle MinIO's health check |
| The five replaced scripts | As strict or stricter. Each was run, and passed |
| The script `retried-two-job-append-loses-a-day` | **Weaker:** it passed on refusals alone. Its replacement stages by day, requires each exit status and every day once, and passed |

### Seed 1506

It broke `LOSS_IS_NOTICED` at `e13b9c83`, and the simulator was changed to take its last snapshot once. That also removes two random draws, so the seed's passing proved nothing.

The seed was replayed at that commit. Two crashes that the storm had put off struck after the run, and `WrongDisk` was handed an empty snapshot, of 9 bytes where the current one had 952.
Its leader rightly reported a lost log before the check took its stamp, and the check then demanded that the stamp change again. With the current snapshot and those two draws kept, the seed passes.
So it was a flaw of the harness, and no check was loosened.

## Changed for the upgrade and for nested types

A model that wrote none of these changes judged them. A verdict rests on reading, unless it names a run.

| Test | Verdict |
|---|---|
| `WireTest`: deleted | **Weaker:** the handshake took over its refusal, and had no test. `PortTest` now has one, which fails if the handshake's version is put back |
| `EarlierJobsTest`: deleted | Mostly justified, since no job of an earlier release goes on any more, and `UpgradeTest` requires the refusal. **Weaker, and left so:** no test shows that 0.4.0 can't take an upgraded log for its own, or that a sealed but unpublished job declines the start |
| `LastVersionTest` | **Weaker**, as the reading above says. The branch is dead, since a job that has not ended declines the upgrade |
| `FindingsTest` | Justified. The deleted case replayed records of 0.2.0. Other cases cover the limit, and counting once through a failover |
| `UpgradeTest` | Stricter on the whole: it adds 0.4.0, three members and a restart. Older releases are declined unchanged, and then give the same rows by way of 0.4.0. Their keys are retried with `keep`, and once each, which is weaker; the keys of 0.4.0 are retried twice with no option. For three members only the bucket is compared after a refusal |
| `UpgradeCheckTest` | **Slightly weaker**, by design. Its reservation needed a later record, since one with none is now dropped and no longer stops the start. Such a job never ran, but its uploads stay |
| `DriverTest` | As strict. One word of the message changed |
| `RefusalTest` | As strict. Each changed line still requires a refusal, its place and its cause. What is no longer refused is now a feature with its own tests |
| `DriftingFilesTest` | As strict. The old query was run, and is still refused, now for ordering a nested value as text. With the cast it reaches the check of letter case |
| `OddParquetTest` | As strict. It requires the list's new type exactly |

## A count that a hiccup changed

`ExactOutputTest.aNodeDiesAndComesBack` failed once in CI: it expected no lost worker, and there was one. Its logs were not kept. I first guessed that a worker had been saving as storage died,
but 30 runs with outages of 4 to 12 s, and pauses before or during them, lost none. A pause of 1 to 2.5 s just as the tasks were released gave the same failure in six runs of seven, and in none of three with
remedies off. A backup had overtaken the paused worker, as it should, and that counts as a loss. So this is the likely cause, though not a proven one.

The test now runs both ways. With remedies off, its counts are exact as before. With them on, only an attempt that a remedy ended may be lost besides. `MemberTest`'s replacement counted attempts too, and now
has remedies off. To look for others of the kind, `scripts/with-hiccups` pauses a twelfth of the workers for 1.2 s every 2 s. All 400 system tests passed under it, in one run.

## A rate that is no longer fixed

`ReadBudgetTest`'s first three tests hold a scan to 22 workers at most. By default the leader now [tries more](finding-the-stores-rate.md) from time to time, and two of them failed: one met 24 workers,
and one 5,179 worker-seconds against 5,000. They now run with the rate set, as `--store-reads` sets it, and keep their limits. Their store also reports which reads it refused.
New tests cover the default, with the same 1.1 for time and 1.25 for the bill, but only for a scan that was planned as 20 tasks.

## Changed for the gateway, other engines and stray files

A model that wrote none of these changes judged them. A verdict rests on reading, unless it names a run.

| Change | Verdict |
|---|---|
| A gateway's query reserves its path with no look at it (`JobRoutes.reserve`) | As safe. The look before the seal still finds the path's version, its owner and any denial, between two markers. A store that denies writes there now fails the query after it has run, not before. The shortcut has no test of its own |
| `jdbcLosesAndDoublesNothing…` became `realClientsLoseAndDoubleNothing…` | Stricter. The same kills meet a running insert, and the last assertion is the same. It adds a count after each insert, two Python clients and the access log. Outside CI it is skipped if that Python is not installed, where the JDBC part always ran |
| `thePythonClientWorks` became `pythonsClientsWork` | Stricter. Its script lost no assertion |
| Spark's fixture was made again with its cache of delete files off | As strict. Changing the reference until it agrees proves little, so a script applied the specification's rules for deletes to the files of the table `equality`, with neither engine's reader. It gave the fixture's rows in all 8 snapshots |
| `ExactOutputTest.aNodeDiesAndComesBack` | As strict with remedies off. **Slightly weaker** with them on, and left so: a needless backup would pass, and a killed worker that was overtaken counts both among the four and in the allowance. The output must still be exact |
| `MemberTest`'s replacement | As strict about its subject. No assertion changed, and remedies have no part in replacing a member |
| `FilesTest`, `LargeTablesTest` | As strict. They now write the mark that a real seal writes, as 0.4.0's did. The refusal with no mark is required in `LargeTablesTest` and `LocationsTest` |
| `StoredOutputsTest.onlyAFolderOfFilesIsMarkedAsOne` | As strict. Its old folder had both files and outputs, which is now left unmarked on purpose, and a new case requires that |

## Changed for the other types, functions and the store's rate

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| Rows of `RefusalTest`, `NestedSqlTest` and `TrinoDialectTest` whose SQL now runs | As strict. Each became another refusal, or gave way to recorded answers. Timestamps' precision is now compared too |
| Maps keep their entries' order in `NestedSqlTest`, and `NestedTypesTest` sorts them first | As strict for the new rule. New rows require that groups and windows take two orders as one key |
| `INTERVAL` replaces `TIME` as the type that can't be read | As strict |
| `PruningTest` draws from more types | Wider, with fewer trials for each old type |
| `check_tables.py` skips infinite `REAL` filters, and expects no bounds for a `UUID` | Only new types are affected |
| `ReadBudgetTest`'s first three tests set the rate | **Weaker for the default.** Trying a higher rate costs some workers, and the new tests allow the bill 1.25 times its least |

## The last reading for 0.5.0

A model that wrote none of these changes read them. A verdict rests on reading, unless it names a run. Nobody else has read the tests that it added.

| Change | Verdict |
|---|---|
| `TableLosses`, for summaries, released files and groups | Justified in most: a half-copied bucket is completed only as far as the catalog's manual requires, and marks are no longer put back, which is stricter. A named file may now be deleted only if the log goes on and no head needs it. **Weaker** in one clause: once any table was left damaged, any committed job could show as failed. It now excuses only the jobs that added objects to a damaged table |
| `ReadBudgetTest`'s first three tests set the rate | **Weaker for the default,** as said above. New cases run the default on scans of 10, 60 and 500 tasks, and on two scans at once. All keep the old limit on time, and all but one the old limit on the bill. With 500 tasks the bill is 5,179 worker-seconds, or 1.29 times its least, so that case allows 1.3. That is a real cost of trying higher rates. The bound of 22 workers holds only with the rate set |
| `ExactOutputTest.aNodeDiesAndComesBack` | As the reading above says. The exact count is kept with remedies off, and the output must be exact both ways. No exact count can hold with them on |
| The pipeline's DuckDB reference stores its `MERGE`'s source first | As strict, and the reference was what was wrong. The statement was run for 30 days in DuckDB 1.5.1 beside a plain loop, which gave 4,081 rows. The old form gave 3,522, and the new form exactly the loop's. Mayfly still runs the statement as written |
| `AdmissionTest.largePlansWaitUntilOthersHaveEnded` gives its fifth plan to a third analyst | As strict about the limit, since an analyst who holds nothing is refused. The old order is now refused by the room that is kept for others, and no test required that for plans. `FairAdmissionTest` now does. The other changes follow new signatures |
| `CleanUpTest` cancels its failed job | Justified, since a failed job now keeps its work. It still requires an empty folder, and also that the job could be resumed. That the work goes when its time is over is shown only without real processes, by `ResumeTest` and the simulator |
| `EarlyExtractionTest` expects 3,009 shuffled rows, not 3,300 | As strict. The count is still exact, and so are the result's rows and the bound on bytes. The bound is a little easier to meet, but one whole text would still break it |
| `ExtremesTest`, `RecalledKeysTest` fail `ListPage` in place of `ListKeys` | As strict. Sweeps now list by pages, so the same requests fail. Receipts are still listed the old way, so their exception is not needed |
| `KeyFiltersTest` has longer files and a tuning ten times as large | Stricter. No assertion changed, and its scans can now be split |
| The browser's waits went from 30 s to 180 s | **Weaker** for the scheduler's tests of the page, which got the system tests' patience when the two came to share `Browser`. They have 30 s again |
| The check of dbt and Airflow gives each kill a night of its own | As strict about what it claims: each of eight kills must meet its write, or the check fails, and the rows are checked after each. It does not kill twice in one run of dbt. The first form was never committed, so only its description was read |
| `ResumeChecks` expects an heir to inherit nothing of a commit stage | Stricter on the whole. The product never inherits one, and the oracle now also refuses an heir that does |
| `AttemptChecks` excuses the leases that are live when an upgrade kills a member | **Slightly weaker,** and left so. That kill is a fault, but the excuse also covers workers with life to spare. `FailoverTest` still requires that a failover ends no lease |
| The simulator's `Oracle.takenOver` ignores a late copy of a retry that an earlier job has answered | A false alarm, at seed 20492 of 70,000. The product answers such a copy with that earlier job, and the oracle had counted its version against a later one |
| That oracle forgets a try with its job | The change above made false alarms of its own, at seeds 18712 and 61793. A copy that outlives its job's place in the history is a new try to the log, and can take over a later reservation, whose job then fails at its seal. The simulator's clients send no stamp of when they planned. The real client does, and `RetriedKeyTest` shows that a retry's copy is refused. A second reader found that a plain submit's copy can still take over, after which the live client plans again; that has no test. It also judged the oracle **slightly weaker** than before both changes. It can overlook a takeover by a try that a job has dropped from its latest 64, or that an older job than the key's last had answered |
| `WrongDisk` removes a spending cap that its run has left | A false alarm, at seeds 34558 and 42654. Its job rightly failed on a cap of $0. No check changed |
| `chaos upgrade` trained the next release's start-up cache before its load began | **Weaker, and it hid a fault.** It is as it was again, and [the fault is fixed](training-beside-the-workers.md) |

A second reader planted nine faults to try the two changes of the simulator. For eight of them it compared the old and new checks, which never differed. The simulator caught five, and `RetriedKeyTest` two more.
**Neither it nor the core's tests caught two,** both in `AdmissionRules.takeOver`: an overtaken try that takes its reservation back, and a takeover that keeps the version that was judged before.
`RetriedKeyTest` now catches the first. A test for the second passed with the fault planted, so it was not kept.

Another reader checked [the new set-up](bugs/minio-first-start-leaves-disks-apart.md) of `aDeletedFileIsNotListedInAnotherBucketWhileNodesMeet`. It is as strict: without the product's check, it failed five times in five.

### Twelve replaced scripts

These reproduce old faults, and no longer ran as written. Their changes were read, and they were not run again for this reading.

| Script or test | Verdict |
|---|---|
| `half-done-append-is-lost-on-retry`, `retried-two-job-append-loses-a-day`, `retry-key-skips-a-lost-job`, `repeated-key-fails-once-its-input-is-gone` | Stricter. Each now requires every exit status and the final rows or job, where three of them passed on any refusal. The first two no longer have a control |
| `retry-empties-its-day-after-a-same-bytes-upload` | Stricter about harm: the rows must stay, no job may start, and the last retry must be refused. It no longer requires that the same bytes count as unchanged |
| `stalled-try-publishes-old-input-over-new`, `ended-print-leaves-its-job-running` | As strict. One declares `rerun`, which is the harder case, and the other follows a changed URL |
| `manifest-version-stops-every-scheduler` | Stricter. It tries three versions, and stores the name as another tool would, since `put` refuses it |
| `select-star-gets-new-rows-with-old-columns` | Wider, since it replaces the output before each request in turn. As before, any refusal passes |
| The two on five MinIO nodes | Stricter in what they require afterwards. They now delete two disks' copies, where the nodes used to miss the write, and do not require that a put is refused meanwhile |
| `second-upgrade-skips-the-check` | Its assertions are the same, but **it now passes at its first exit,** since 0.4.0 can't start on a log that 0.5.0 has led. That rules the fault out. The declined upgrade is covered by `UpgradeTest`, and not by this run |
| `RetriedAppendTest`, for another user's retry of a key | Only added to. The new rule can only refuse. It looks at the results that the log remembers at that path, so it does not reach beyond the latest 100,000 |

## Tests that failed now and then in 0.5.0

| Test | What was found | Change |
|---|---|---|
| `EarlyMergesTest` | The race is now reproduced. With 4 s between its look and its delete, the first form of the test failed in 3 runs of 12, exactly those in which a later merge had read the chosen one. Today's form met the race 5 times in 12 runs with the same pause, and passed them all | None |
| `PeerRequestsTest` | Any thread that closed any log could end its wait | It waits for a thread that joins this log's own loader |
| `ExactOutputTest.aNodeDiesAndComesBack` | It excused every attempt that a remedy ended, so a needless backup would pass | Tasks record their steps, and only an attempt that took none for 250 ms is excused. The cause of its one failure stays unproved, since those logs are gone |
| `RollingUpgradeTest` | A new cluster now raises its own level | It requires exactly two raises, where it required one |

## Changed with the fixes of 0.6.0

Two testers read these changes, and ran none. They are models that wrote none of them.

| Test or oracle | What changed | Verdict | Why |
|---|---|---|---|
| `SubmitKeysTest` | It was deleted with its class. | **Weaker** | Its rule moved to `StatementLine.hasStarted`. I found no test there for a job that succeeded though the log lost its submit. `journal/bugs/README.md` line 312 still names the deleted test. Move both cases into `StatementLineTest`. |
| Simulation, `Upgrade.draw` | Until a level is in the log, or the upgrade is over, it draws only the old release. | **Weaker**, slightly | No invariant changed, and a real upgrade does begin on the old release. But a new member that founds a cluster beside old ones is no longer simulated. That case needs a test of its own. |
| `trino-434-types.jsonl` | Seven self-joins, one for each type, became left joins and were recorded again. | **Weaker**, slightly | The answer for instants pinned a bug that Trino shares, so changing that one is right. The other six were sound: they gain a null row but lose their inner join. `EqualValuesTest` has no inner join on `=` either. Keep both forms for the six. |
| `trino-434.jsonl` | The query with `HAVING hour(k) = 2` was removed. | As strict | It pinned a wrong answer of Trino's. `EqualValuesTest` now requires that such a filter keeps groups whole. |
| Simulation, `TableChecks.accepted` | It passes over the steps `admit` and `conceal`. | As strict | Both are new, and all older steps are checked as before. The simulation checks nothing about the new ones. |
| `RandomQueryTest`, `LargeGroupsTest` | DuckDB gets `CURRENT ROW` in place of `0 PRECEDING` and `0 FOLLOWING`. | As strict | They mean the same. Mayfly still gets the original text, and the seeds and sizes are unchanged. |
| `ExactOutputTest`, with `Audit`, `Gates` and `CountingTask` | An overtaken worker is excused only if it stood still for over 250 ms. Each step now appends its time to a file. | Stricter | Every overtaken worker used to be excused. The comment there says a second, and the code 250 ms. |
| `PeerRequestsTest` | It waits for the thread that joins its own loader, and not for any thread in `stopAndJoin`. | Stricter | Another test's thread can no longer end the wait early. |
| `ChangedDiskTest` | It has a sixth place to cut, and expects "has not finished" only from the second change on. | As strict | The fence is one more write. A cut after the first must now recover with no second `accept-loss`, and the final assertions are the same. |
| `ResumedJobsTest` | A retry reads the clock anew an hour later, where it was a day later. | As strict | The old case pinned L40. The assertions are the same, and `ClockTest` now covers the next day. |
| `DefinitionsTest` | After a roll-back it expects `a, b` to be `1 x`, where `*` was `1 null`. | As strict | The old answer was the bug. With `SELECT *` it would also show that no other column is left. |
| `OffersTest` | A group gives three snapshots, where it gave one. | Stricter | That is the fix. It also checks distinct times and a roll-back into the group. |
| `RollingUpgradeTest` | It expects two raises of the level, where it expected one. | As strict | A new cluster records its own, and the count is still exact. |
| `UpgradeTest` | It also upgrades from 0.5.0. | Stricter | The older releases are treated as before. |
| `OtherTypesTest` | Its clock has nine digits, where it had six. | Stricter | The expected values are the same. |
| `ScriptTest` | A cache must also be refused for an older build, and for other bytes of the same time. | Stricter | The old assertion stays. |
| The scheduler's `Rig` | Log entries carry the cluster's level, and not a fixed format. | As strict | It follows the product. Tests on this rig now run at the new level, and reach the old one only through `beginBeforeTheRaise`. |
| `UpkeepTest` | Its roll-back goes through a commit stage. | As strict | That is the product's path now, and the assertions are the same. |
| `ReplicatedStorageTest` | The check for MinIO moved to `@BeforeAll`. | As strict | CI still fails without MinIO. |
| `ResultPagesTest`, `HeadsTest`, `EvolutionTest`, `WritingTest`, `CommitsTest`, `MaterializedViewsTest`, `Lake`, `SparkTables`, `TableRig`, `Workflow`, `RawClient`, `Inserts` | They follow new signatures or share a helper. | As strict | No expected value or limit changed. |
| Simulation, `ResumeChecks.expired`, with `ReleaseChecks` and `Oracle` | Kept work may now be dropped early, if a served commit has released a version that the job used. | **Weaker**, by design | It follows the narrower promise of 6348cf0a in resuming.md. The exception is narrow, and the oracle works it out itself. But any expiry of a table now ends the chance to resume its failed readers, and the oracle only permits the drop, without requiring it. |
| Simulation, `Branch` and `TableLosses` | The branch `JOB_OF_UNKNOWN_FATE_FORGOTTEN` became `SUCCESS_LEARNT_BESIDE_SUMMARIES`, and three branches were added. | **Weaker**, slightly | The new branch is the better result. But the product still forgets such jobs if a copy is missing, and no branch now shows that a simulation gets there. `RebuildsTest` has one such case. |
| `OperatorTest.anOverrideLetsTwoMembersRunWithoutTheThird` | It no longer empties member `a` before the override. | As strict | The old workload pinned the unsafe override of an empty folder. A new test keeps that workload, and requires both the refusal and a way out. |
| Simulation, `OutputChecks` | Copies of spending caps may be put and deleted. | As strict | These objects are new, and the newest may not be deleted. Their content is not checked here. |
| Simulation, `TableLosses`, the refusal | A refusal is also expected if a mark, or a log no newer than the disk, shows a later commit. | Stricter | It is still an equality, and more losses must be noticed. |
| Simulation, `TableLosses`, the grants | An entry is looked up by name if the log lacks its id. | As strict | The old check demanded that a replaced table lose its grants, which was the bug. A replacement without grants still counts as a revocation. |
| Simulation, `Simulation`, `LoneLeader` and `Statement` | Sequences of restores run after the old losses. | Stricter | They come last, so the old workload is as it was. |
| `RebuildsTest.aJobThatCommittedBeforeThoseCopies…` | The job must now have succeeded, where it had to be forgotten. | Stricter | The files are checked as before, and a second case with a lost copy keeps the old assertion. |
| `RunningRightsTest.aReadersFailedJobKeepsNoErasedRows` | An insert took the place of the `REVOKE`. | Stricter | The same assertions hold for a reader who still has the right. The case with a `REVOKE` is no longer run by this test, and would be cheap to keep. |
| `TermsTest` | It expects "over 6 digits" in place of "finer than a microsecond". | As strict | The same values must be refused. Two tests were added. |
| `OneOutcomeTest.aWriteThatCannotBeFollowed…` | A helper builds its refusal. | As strict | The reason, the message and the assertions are the same. |
| `KeyedFilesTest.aFilesOwnUpkeepDoesNotStopIt` | Its file has one more `ALTER`, which does nothing. | Stricter | That was the trigger of a bug. |
| `ReleasesTest` and `ReserveTest` | Existing tests have more assertions. | Stricter | None was removed. |
| `AssignmentsTest`, `EqualValuesTest`, `OtherTypesTest`, `ParametersTest` and three `trino-434` recordings | They have more cases. | Stricter | No answer changed. The six inner joins that the first reading missed are back. |
| `RetriedAppendTest` and `ExactWritesTest` | Each gains a test that is expected to fail, for L3 and L79. | As strict | No existing test was marked so. |

Since then, the cases of `SubmitKeysTest` have come back as `SettledKeysTest`, and so have the six inner joins. `ThreeMembersTest` overrode two empty folders, which is now refused, so its members
first run once and restart.

A third model found both of those as strict. It found `check_killed_runs` of the dbt example **weaker** than the tester's script, since nothing makes the killed write overlap the next run. That check should hold
the workers, and assert that the write still runs.

## The table checker's changes

A model that wrote none of them compared `verify/table-checker` with the tester's first form, function by function, and judged two records of 745 and 979 commits. The split changed no load, fault or limit.

| Change | Verdict |
|---|---|
| A roll-back restores the snapshot's columns | Right by the manual, and as strict. Exactly one set of columns is still required |
| An insert may conflict with a roll-back | Right, and narrow. Only a roll-back that changes the columns counts |
| A replacement or roll-back undoes a keyed change of columns | Right. It permits the refusal, and also requires it. Neither record has such a key, so this rests on reading |
| A roll-back's snapshot is known by the job that wrote its list of manifests | Stricter. Any state with the same rows used to do |
| If an expiry rewrote that list, any earlier write with those rows will do | Right, and still stricter than the first form. Of several it takes the last, which could raise a false alarm about columns |
| The inserts of a group take their order from its snapshots | Right, since the log gives them none. One order must still explain every snapshot, which a new planted fault checks |
| A read settles a refresh's rows only if no other refresh explains it | The rule is right, but its code was **weaker:** [a long read hid a stale refresh](bugs/long-read-hides-a-stale-refresh-from-the-checker.md). That is mended |

Both records still pass, and all 30 planted faults are caught in each. Nobody else has read the mended judge.

## The gaps that earlier readings left

Each test in this table passed, and then failed with the fault planted.

| Gap | Test | Planted fault |
|---|---|---|
| A takeover keeps the version that was judged before | `RetriedKeyTest.aTryThatTakesOver…`, in two cases | `takeOver` ignores the new try's version |
| Something new is logged before the level is raised | `BeforeTheRaiseTest`, and every other test of the core at the old level | The leader keeps origins at any level |
| A sealed job must decline the upgrade from 0.4.0 | `EarlierLogTest.aSealedJobDeclines…` | Each of the two checks passes over it |
| 0.4.0 must not take an upgraded log for its own | `EarlierLogTest.theEarlierReleaseCannot…`, by the rule in that release's source | The state's entry has 0.4.0's format |
| A gateway reserves with no look at the path | `JobLifecycleTest.onlyAGatewaysResult…` | It skips the look at any path |
| A failed job's kept work ends, on real processes | `CleanUpTest.aFailedJobsKeptWorkGoes…` | It is kept a thousand times as long |
| A sealed job's manifest can never be stored | The core's `PublishingTest.aSealedJobFailsIf…` | The leader ignores that answer |

`UpgradeTest` now also retries three keys of 0.3.0 with no option. Two must be refused, one succeeds, and the total must be exact. No fault was planted for that.

The check before the raise walks each entry by the descriptors of 0.5.0's messages. For one run, nearly all the core's tests began at the old level. New fields appeared only where a test had itself set
`untrusted` or a read's name, which the HTTP layer withholds until the raise. The check sees neither that layer, nor the simulator, nor what goes to the bucket.

| Gap | Outcome |
|---|---|
| `ReadBudgetTest` allows the default 1.3 times the least bill | [Fixed](bugs/scan-of-many-tasks-pays-for-finding-the-rate.md), and 1.25 is required again. The bound of 22 workers still holds only with the rate set, since finding a rate means trying more |
| The races of `PeerRequestsTest` and `EarlyMergesTest` | [Settled before](#tests-that-failed-now-and-then-in-050) |
| MinIO's first start | [Settled before](bugs/minio-first-start-leaves-disks-apart.md): `up` starts again, and a second reader found the set-up as strict. One test still discards stores whose disks disagree |

Three more gaps now have a test on real processes. Each asserts that its fault fired or that its refusal came, and no fault was planted in the product for them.

| Gap | Test |
|---|---|
| The pipeline's month had no checkpoint | `CutOffWritesTest` kills the worker of an `INSERT` and of a `MERGE` after a checkpoint, and requires a resume and exact totals |
| The rule for retries had met no Java job, MinIO or lost disk | `RetriesAfterLostDisksTest` empties the leader's disk and one of MinIO's, and then retries SQL and Java |
| No test cut real schedulers off from each other | `PartitionedSchedulersTest` isolates the leader's log in mid-job, while clients and workers still reach it |

## Ten scripts that no longer reach their fault

Each test was read against the script's description.

| Script | The project's tests | What they require |
|---|---|---|
| `ended-print-leaves-its-job-running` | `WaitingCommandsTest.aPrintingQueryThatEnds…` | The plan's reply is lost, the command gets SIGTERM, and the job is cancelled |
| `five-minio-nodes-hide-files-from-a-query` | `MinioNodesTest.aListingIsRefusedIfTwoOfFive…`, `MinioDisksTest` | On five real nodes, the listing is whole with one down and refused with two |
| `five-minio-nodes-raise-a-false-loss` | The same, and `VouchingTest.storageThatIsAwayIsNotStale…` | That listing fails, and a failed listing is no loss. No one test has both halves |
| `k22-upgraded-job-publishes-for-ever` | `RefusedPathsTest.aSealedJobIsGivenUpOnlyForItsKey`, `PublishingTest.aSealedJobFailsIf…`, `OutputPathsTest.aPathThatTheStoreCannotHold…` | MinIO's answer counts as final, the sealed job then fails, and a new one is refused. The second had no test, and is new |
| `manifest-version-stops-every-scheduler` | `LastVersionTest` | A path at its last version is refused, at the reservation and at the seal |
| `select-star-gets-new-rows-with-old-columns` | `RacingPutsTest.aTablesColumnsAndRowsAreOfOneVersion` | An output is replaced during planning, and the query gives the new version whole |
| `repeated-key-fails-once-its-input-is-gone` | `KeyedSubmitTest.aRepeatReturnsItsJobOnceItsInputIsGone` | A plain repeat returns its job. A retry is told to add `keep`, and then does |
| `half-done-append-is-lost-on-retry` | `RetriedAppendTest.aCopyFromAPathThatTwoKeys…` and `anOvertakenDayArrives…` | A copy from a shared staging path is refused. With a path for each day, the overtaken day arrives once |
| `second-upgrade-skips-the-check` | `UpgradeCheckTest` | After a trial that logged nothing, an unfinished job still declines the start |
| `retry-empties-its-day-after-a-same-bytes-upload` | `CleanedUpInputTest.aDayOutlastsTheLossOfItsFolderThoughItsLookupWasMadeAgain`, `CopiedBucketTest.everyJobCanBeKept…` | With its day gone and its lookup made again, the retry is refused and the rows stay. Another ETag runs nothing unasked |

## The promises that the manual states again

Tests with a star were found by name, and not read. Those in bold failed with a fault planted.

| Promise | Test |
|---|---|
| The platform may be killed, paused, cut off or run twice | `HostsTest.runsAreSpreadOverHosts…` and the chaos runs kill it, and `ScriptsTest` pauses it. No test was found that runs two |
| Damage is reported with the file and offset | `CheckedInputTest` |
| Checksums tell bytes of another offset or object | `StrayReadTest`\* |
| A worker has a secret for redials | `AccessTest.aTicketWithoutTheWorkersSecret…` |
| The scheduler deserializes nothing | `BoundariesTest.theSchedulerNeverDeserializes…`\* |
| The sweep aborts uploads | **`UnfinishedUploadsTest`** |
| Positions out of range are refused | The core's `FencingTest.positionsOutside…` |
| An event keeps its request id, and a malformed call gets 400 | `InvokeTest.aFailedEventRunsTwiceMore…`\* and `badRequestsGetLambdasErrors` |
| A failed start is tried on other hosts | `HostsTest.aHostThatCannotStartWorkers…` |
| A refused write leaves the old object | The store's `ProcessTest.aWriteThatTheDiskRefuses…` |
| A missing bucket or right is no missing object | `BundledContractTest.aMissingBucketOrAWrongSecret…`\* |
| A copied manifest stops a prune | `ManifestsTest.pruningDeletesNothingThatTheOldJobDidNotWrite` |
| Prunes may run at once, and fail on another's output | `ManifestsTest.racingPrunesLeakNothing`, `OutputPathsTest.listsGetsAndPrunes…` |
| A proxy that hides MinIO's name leaves the safeguards on | A new case of **`MisbehavingServerTest.aListingCountsOnlyAtANode…`** |
| Control characters are escaped | `TerminalTest.spellsOutControlCharacters`\* |
| An interrupted submit frees its path and key | **`TerminatedCommandsTest`**, which is new |
| The printed result is removed | **`CommandLineIT.aQueryFromAnArgument…`** |
| A failed `up` stops what it started, and `down` stops only its own | `CommandLineIT.aFailedStartNamesItsCause…`, `FolderTest.aProcessBelongsToItsFolder…` |
| A missing class fails on the client | `BadInputTest.aClassThatIsNotInTheJar` |
| Each role gets only its secrets | `RoleTest` |
| After SIGTERM, `get` and `put` leave all or none, also of several outputs | **`TerminatedCommandsTest`**, `CommandLineIT.aTerminatedPut…`. By reading, the command waits only a minute for that |
| A change of `users` counts from the next request | `HttpApiTest.theUsersFileIsReadAgainWhenItChanges` |
| The page repeats a cancel, and says that storage is down | `WebPageTest.aCancelWithNoLeader…`\*, `MorningPageTest.whileStorageIsDown…`\* |
| An unsupported Parquet codec is named | **`OddParquetTest.aCodecThatIsNotSupportedIsNamed`**, which is new |

## The simulator's checks, made stricter for 0.6.0

| Check | Before | Now |
|---|---|---|
| `Oracle.takenOver` | It remembered which job had answered each try, and could overlook two kinds of takeover | Retries send their key's stamp, as real clients do, and a takeover counts whenever that stamp names the job |
| `AttemptChecks` | Every lease was excused if an upgrade killed a member | Only if the leader changed, and the worker's life ended within 3 s of the new leader's first record |
| `SimulationTest` | A branch counted if either range of seeds reached it | Each range must reach its own |
| `TableLosses` | A lost grant was excused whenever the log had no dropped entry of that name | The run's own history must show a drop or a replacement below level 6, or a later table of that name that was dropped without the grant. A revocation on a replacement must hold. Both excuses [have since gone](#changed-after-612f9833) |
| `Restores` | It required a grant to stay although it was revoked, its table dropped, and a new table of that name given one. That was wrong, and failed one seed of 2,500 | That grant must be gone |

## Changed after `e5a8f0bb`

A model that wrote none of these read each changed or deleted line of a test, oracle or checker up to `0a39b110`. Another model judged the rows with a star. No recording changed.

| Test or oracle | What changed | Verdict | Why |
|---|---|---|---|
| `OutsideTablesTest.everySnapshotIsReadWithoutATotal` | A snapshot with no totals is read, where it was refused | **Weaker**, and mended | It compared counts of files, where the old test compared rows. It now does both, and passes. Cut lists are still refused, now also without totals |
| Simulation, `TableLosses`, the grants | A drop no longer counts as a revocation | **Weaker**, slightly, and [since mended](#changed-after-612f9833) | The old rule was the bug, but it was exact. Either outcome then passed in two cases: a table that was dropped or replaced below level 6, and one whose name a later table took and left with no grant. So nothing checked a revocation on a replacement from below level 6 that was then dropped |
| `Inserts`, of the upgrade tests | A statement whose first request fails is sent again | **Weaker**, with the promise, and [since narrowed](#changed-after-612f9833) | [The old test asked what no stopped gateway can give](bugs/jdbc-insert-meets-a-stopped-gateway.md). Each number must still be stored once, and other errors fail. But a gateway that drops first requests while it runs would have passed |
| `KeyReachTest` | A trusted user may be added while the store gives no answer, where that was refused | **Weaker**, by design, and [since mended](#changed-after-612f9833) | The refusal stopped the set-up of a new cluster, and was undone. The new test pinned [what is still open](bugs/l62-a-profiles-key-reads-every-bucket.md) as if it were right, and no marked test showed it |
| `MajorityTimeTest` | A silent member keeps its vote, and the store votes only on signatures | As strict | The old answer let one machine's step through. The times are still exact, and the store's cases are the same |
| `KeyedFilesTest.aFileThatEmptiesItsTableAfterwards…`, `NewerWorkTest.aRetryKeepsNewerRows…` | They have more cases, and the first no longer makes the table again by hand | Stricter | The assertions are the same |
| Simulation, `TableLosses`, the copies | A spare counts as a copy, and goes with it four times in five. An unknown marker shows a commit | As strict | The refusal is still an equality. Without the new draw hardly any copy would be lost. It shifts each seed's later draws |
| Simulation, `Restores` | A grant that was given again before a drop may come back. One that was revoked before a drop must not | As strict | Each case still has one right answer |
| Simulation, `AttemptChecks`, `ReleaseChecks`, `ResumeChecks`, `SimulationTest` | Their excuses are narrower | Stricter | Each new excuse lies within the old one |
| Simulation, `Oracle.takenOver`, `Submission` | Retries send their key's stamp, and a takeover is known by it | As strict | The oracle reads the request, and not the product's verdict. Retries with no stamp are no longer drawn |
| Simulation, `OutputChecks` | Spares may be put | As strict | They are held to the rule for copies |
| `RestoresTest`, `RebuildsTest`, `ReleasesTest` | A copy that is to be lost for good goes with its spare | As strict | The assertions are the same. New cases lose the copy alone, and require that nothing is lost |
| `MisleadingFilesTest.aLineOfCodes…` | `h2,E404,E500` is refused, where it was a row | As strict | The answer is reversed on purpose, and the changelog has the step. The old rows are still required with `repeated_headers 'data'` |
| `AssignmentsTest`, `ExactWritesTest` | The refusal names the column and the rounded number | As strict | The same writes must be refused |
| `KeyedFilesTest.twoDaysThatOverlap…` | Both days must be refused. The file that empties its table last has left this test | As strict | That file has a test of its own, in which the second day is refused and the total is exact |
| `LargePlansTest.rowsWithNullsAfter…` | It has no mark, and many rows under the class's time limit in place of a ratio of times | As strict | The ratio was expected to fail. It moved to a marked test of what is left |
| `ForgottenReplyTest` | It reads reports in the process, and its stand-in answers calls back | As strict | Its faults and assertions are the same |
| `GivingWayTest` | It first waits for the old leader to name its fault | As strict | All the old assertions follow. It no longer shows that the reason is there as soon as a successor is, [which was never so](bugs/election-before-a-hung-disk-is-noticed.md) |
| `GatewayFaultsTest`\* | No statement begins at a dead gateway, and a fourth kill meets a query | As strict | Neither version asserts that a kill hit a statement |
| `DamageTest`\* | The error may come as the read opens | As strict | A new case keeps the client's own check |
| The four tests of the users file\* | A removed user may get 503 before 401 | As strict on safety | Only `LeaversTest` bounds the second that this may take |
| `OpenQueryBugsTest`, and a marked test of `PassedOnGrantsTest` | They were deleted | Stricter | Each case is required without a mark in `TrinoScopesTest`, `MisspelledFieldsTest`, `AssignmentsTest`, `GuardsTest` or `EarlierGrantsTest` |
| `TwoMajoritiesTest`, `MemberTest`, `ReleasesTest`, `RestoresTest` | Marks were removed | Stricter | What was expected to fail must hold |
| `TrinoDialectTest` | A failure is no longer excused where Trino gave null | Stricter | An excuse has gone |
| The dbt example's `check_killed_runs` | It holds the workers, and asserts that the two runs overlap | Stricter | That is the mend which an earlier reading asked for |
| `GatewaySqlIT`, `HeadsTest`, `MisbehavingServerTest`, `MinioNodesTest`, `LostHistoryTest`, `UpgradeTest`, `OffersTest`, `EqualValuesTest`, `NestedSqlTest`, the core's `Rig`, the models | They have more cases or assertions | Stricter | The old ones stay, except that a user with a token cancels in the administrator's place |
| `CleanUpTest`, `NewerWorkTest`, `StatementLineTest`, `CommitsTest`, `RetriedKeyTest`, `SharedKeysTest`, `PeerRequestsTest`, `InvokerTest` and helpers | They follow new signatures, or change their set-up | As strict | No expected value or limit changed |

### The table checker's excuse for a refused retry

The other model found that `would_undo` excused a refusal after a write to any partition, a rename or a change of columns. It now follows [the rule](keeping-newer-work.md#retries-under-a-key):
since another try failed, rows must have changed in a partition that the retry replaces and does not read. By that rule it also gained three excuses. A try with no job counts, so does an
earlier statement of the file, and all rows are newer if the failed try found the name free.

No real record has such a refusal, so eight were planted in one. The old judge passed them all, and the new one passes only the four that are fair. Two of the others are now planted in every run.

A further model read this change, and that to [the checker's old marks](bugs/old-marks-stall-the-table-checker.md). `would_undo` is stricter on partitions, and its three new excuses follow the rule. The relay's fault is **milder**, since a mark that is written a second time is spared for 5 s. First looks still reach the old disk.

## Changed after `612f9833`

A model that wrote none of these read each changed or deleted line of a test, oracle or checker up to `dcb4a32a`, and the later changes that the table names. No test file was deleted, and no recording changed.

| Test or oracle | What changed | Verdict | Why |
|---|---|---|---|
| Simulation, `HEALTHY_LEASES_LAST`, a long step | A lease may run out of time after a step of over a twentieth of a life | **Weaker**, and narrowed | [The old check asked too much](bugs/simulated-step-outlasts-a-hand-off.md). But the excuse also covered a step that had ended long before the hand-off, and so a save that hangs. The step must now end in the last tenth of the life. The simulator still never tries the save before a long step |
| Simulation, `HEALTHY_LEASES_LAST`, a cancel | A lease may end just before its job's cancel | **Weaker**, slightly | The leader does that on purpose. The excuse needs that ending, a cancel of that job, and a worker that had not dialled that leader, and the oracle sees the last two itself |
| Simulation, `Upgrade` | All members are of the old release until the first marker is intended | **Weaker** | The workload changed after a seed failed. The moment that it leaves out is a limit of the product: a new cluster of two releases may raise its level and stop its older members. A marked test of `FirstLevelTest` now shows it |
| Simulation, `Simulation` | The losses after a run take the log and the bucket at one moment | As strict | No check changed. The old set-up made a loss that its checks did not know of |
| Simulation, `TaskData` | [A commit reports one row](bugs/simulated-commits-report-no-rows.md), where it reported none | As strict | The workload changed after seeds failed, but it had contradicted itself, since it added files. The oracle is the same. A commit of no rows is now left to `GroupsTest` |
| Simulation, `TableLosses`, `TableFate`, `TableModel` | The run's history gives one answer for each grant | Stricter | Either outcome passed in two cases, and now in none on a whole disk. The oracle no longer reads the log's grants. One answer is [reversed on purpose](bugs/restore-judges-a-dropped-table-by-its-namesake.md): a later table of the name takes a grant only if it was revoked there |
| Simulation, `TableFate`, renames | A revocation follows its table to the name that it takes | As strict | Each grant still has one answer, and more must be gone. But the oracle follows the product, so it takes [two open shapes](bugs/restore-undoes-a-revocation-after-a-rename.md) for right. Only the marked test of `RestoredLinesTest` shows those |
| Simulation, `Restores` | A grant must be gone whenever its table lacked it at its drop | As strict | That includes the old case. The new one, in which an earlier acceptance took the grant, has the opposite and safer answer. Each case still has only one |
| `NewerWorkTest.aRetriedFileKeepsANewerTableThatALater…` | It has no mark, and five files | Stricter, once mended | The old file, with no parameter and a partitioned table, was not among them. It is back as a test of its own, and passes |
| `NewerWorkTest.aLateDayRebuildsItsMonthsSummary` | Two files with a `DELETE` for retention are no longer required to run | **Weaker**, with the product | The rule that let them through also let newer rows be replaced, and three new cases require those refusals. Both deletes are now marked cases of `OpenRetryBugsTest`. The test is newer than `612f9833` |
| `KeyedFilesTest.aFileThatIsNotSureToRemove…` | It was deleted | Stricter | Both its files are cases of an unmarked test, which also requires the refusal and the exact total |
| `Inserts` | Only a refused connection is sent again | Stricter | It is still **weaker** than in 0.5.0, by just the open bug that `GatewayFaultsTest` marks |
| `KeyReachTest` | A store that gives no answer is refused again | Stricter | What is still open, a new store of no stated kind, has a marked test |
| `SharedKeysTest.aStrangersRunningJob…` | It has no mark, and the stranger's job is refused where it ran on | Stricter | The statement must commit at once, with one mark stored. A new test requires that the stranger's job commits if that statement fails |
| `UpkeepTest.anExpirySaysWhich…` | After a roll-back the version is 6, where it was 10 | As strict | It is still an equality, and [10 was the bug](bugs/expiry-after-a-roll-back-drops-kept-work.md). `KeptWorkAndExpiryTest` requires that a reader of the undone rows keeps nothing |
| `ResumedJobsTest`, `TaskAttemptTest`, `EncodedFilesTest` | Marks were removed | Stricter | The job is resumed and its rows compared, the list is restored whole, and ISO-2022-JP must resume. The old refusal is required below level 6, and another encoding has the mark |
| `ReadBudgetTest` | The bill for 500 tasks is held to 1.25 times its least | Stricter | Its marked twin has gone |
| `CommitsTest.sixteenUsers…`, `MinioNodesTest`, `MisspelledFieldsTest`, `RowChangesTest` | They have one more mark or case | As strict | The old assertions stay. The first two now pin an open bug beside its mark, so a fix must change both |
| `RetriesAfterLostDisksTest` | It waits for MinIO's mark to go before it empties the disk | As strict | Its own deletion raced with the mark's removal. The kill, the emptied disk and the assertions are the same |
| `CutOffWritesTest` | It restarts the host after it slows the link, and restores the link before the kill | As strict | A sandbox keeps the link that it began with, so a warm one could finish before the kill. It still requires a lost attempt, a resume and exact totals |
| `WorkerIT.reportsAHeapThatIsSoFull…` | It has a mark, and the test of a full cache has gone | **Weaker**, with the product | [The fix was undone](bugs/thrashing-worker-counts-as-lost.md), and both tests had come with it. No test of `612f9833` changed. The mark accepts any exception |
| `EarlierGrantsTest`, `PassedOnGrantsTest`, `LeaversTest`, the rigs and fixtures | They follow new signatures, or share their set-up | As strict | No case, expected value or limit changed |

Each new marked test up to `dcb4a32a` was run with its failure printed, and each failed for the reason that it claims. Later ones were only read, except that of `WorkerIT`. Three depend on a measurement or a race.

| Marked test | Could it pass by chance? |
|---|---|
| `OpenMinioBugsTest.aNodeThatIsKilledInItsFirstStart…` | Only if 15 kills in a row miss the lock. Four of five hit it, with MinIO's 503 each time. A start that merely took over 15 s would also count as the bug |
| `LongValuesTest.soShouldASubscriptAfterAJoin` | Hardly. It counts allocated bytes, and took 90 MB where its limit was 40 MB |
| `WorkerIT.reportsAHeapThatIsSoFull…` | Only if the JVM itself runs out of memory, and the task stops filling the heap before that. In five runs the worker twice sent only heartbeats, and three times hung up |
