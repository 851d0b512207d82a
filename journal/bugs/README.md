# Every bug

This lists each bug that has been fixed or is still open. Its entry says who found it, what caused it and what was tried. The testers are models.
Bugs with one cause share an entry. The [known issues](../../docs/known-issues.md) say what to avoid.
[The last section](#the-39-wrong-answers-of-040) accounts for the wrong answers that 0.4.0 was known to give.

## Open

Many of these are fixed in part, and the table names the part that is left. Each test that is named is expected to fail.

### Wrong rows or lost data

| What is left | What was tried | Test |
|---|---|---|
| [A MinIO node that Mayfly does not start believes an old disk](minio-node-on-an-old-disk-gives-a-wrong-count.md) | Mayfly marks the disks of its own nodes, and can't see others' | None |
| [A folder can still change its kind in one rare way](empty-export-turns-a-glob-into-an-output.md) | Marks, and a refusal of folders that have both kinds | None |
| [Gaps in tables and rights](gaps-in-tables-and-rights.md) | See each | None |

### Other open bugs

Some of the fixed entries below also name a part that is left. The known issues list those parts.

| Bug | Test |
|---|---|
| [A retry returns its old job although its input was corrected from its result](l3-retry-ignores-a-corrected-input.md) | `RetriedAppendTest` |
| [A change of rows that others keep changing uses up its ten tries](l79-a-busy-table-uses-up-the-tries.md) | `ExactWritesTest.aChangeThatIsAlwaysOvertakenStillCommits` |
| [Trino's Python client drops the warning of bad records](l10-trinos-client-drops-warnings.md) | `test_trinos_client_has_the_warning_of_bad_records` |
| [A user can learn that a hidden table's name exists](l65-names-of-hidden-tables-can-be-guessed.md) | `HiddenValuesTest.aHiddenTableIsLikeNone` |
| [Late steps on outputs that look like sound ones](late-steps-that-look-sound.md) | `OpenRetryBugsTest` |
| [Sound retries of outputs are refused](sound-retries-that-are-refused.md) | `OpenRetryBugsTest` |
| [Some objects stay in the bucket for good](objects-that-no-sweep-finds.md) | `BusyRestoresTest.theFilesOfACommitThatWasGivenUpGoWithTheirTable` |
| [A task could not resume inside a file that is not UTF-8](l89-a-task-cannot-resume-inside-some-files.md) | `EncodedFilesTest` |
| [A sound snapshot without totals was refused as cut off](sound-snapshot-without-totals-is-refused.md) | `OddOutsideTablesTest` |
| [A restore gave back rights on a table that was moved, or a view that was given away, and then replaced](restore-gives-back-a-moved-and-replaced-table.md) | `RestoredLinesTest` |
| [A keyed retry replaces newer rows if its first send was killed before it submitted](keyed-retry-replaces-newer-rows.md) | `LateDaysTest.aRetryKeepsNewerRowsIfTheFirstSendWasKilledBeforeItSubmitted` |
| [A client's read counted although an old disk came and went during it](l22-old-disk-comes-and-goes-during-a-read.md) | `OpenMinioBugsTest` |
| [A hand-off allowed no time for a step that waits for a slow link](hand-off-allows-for-no-long-step.md) | `OutOfTimeTest.aLifeThatBarelyFetchesThePagesOfAScanStillSavesAStep` |
| [A new JDBC statement fails while its only gateway restarts](jdbc-insert-meets-a-stopped-gateway.md) | `GatewayFaultsTest.aNewStatementOfJdbcWaitsForAGatewayThatRestarts` |
| [A commit under fast clocks is dated in the future](commit-under-fast-clocks-is-dated-in-the-future.md) | `MajorityTimeTest.aCommitHasTheTrueTimeAlthoughMostClocksAreFast` |
| [A new gateway keeps its first queries waiting](l112-new-gateway-keeps-its-first-queries-waiting.md) | None |
| [An archived object fails its task and not the planning, and SnapStart's credentials are not read (L97)](l97-archived-objects-and-snapstart.md) | `OpenAwsBugsTest` |
| [Three cases in which an upgrade needs an operator (L83, L93)](upgrades-that-need-an-operator.md) | `EarlierLogTest.aHistoryOfAnySizeIsUpgraded`, `LevelTest` |
| [A worker whose heap thrashes counts as lost](thrashing-worker-counts-as-lost.md) | `WorkerIT.reportsAHeapThatIsSoFullThatItOnlyCollects` |
| [A paused store used up a statement's time for planning](paused-store-uses-up-planning-time.md) | `PlanningTimeTest.norDoesAPlannerThatIsPaused` |
| [An expiry after a roll-back dropped work whose snapshot stayed](expiry-after-a-roll-back-drops-kept-work.md) | None, for the part that is left |
| [A half-made copy of the bucket is trusted if its last marker was copied within a second](copy-within-a-second-of-the-last-marker.md) | `ChangedDiskTest.aCopyThatIsMadeWithinASecondOfTheLastMarkerIsRefused` |
| [A revoked grant came back after a backup was tried in which its table is dropped](second-backup-undoes-a-revocation.md) | `RestoredLinesTest` |
| [A restore undoes a revocation on the table that took the name, if a rename is involved](restore-undoes-a-revocation-after-a-rename.md) | `RestoredLinesTest` |
| [A better backup loses a grant after the log went back to between two changes of rights](better-backup-loses-a-grant-after-two-restores.md) | `RestoredLinesTest` |

### Beyond any engine

[The promises rest on these not happening](../what-no-engine-can-see.md).

| What is left | Why | Test |
|---|---|---|
| [The log and the bucket go back together, unnoticed](k8-log-and-bucket-go-back-together.md) | Every stored byte is then that of a cluster which was started late | `ChangedDiskTest.aLogAndABucketThatGoBackTogetherAreNoticed` |
| [The log goes back to just before a cancel](log-goes-back-to-just-before-a-cancel.md) | Until the next marker has landed, the bucket shows nothing of it | None |
| [A half-done copy that keeps the objects' times is trusted](half-copied-bucket-with-its-times-is-trusted.md) | It equals a bucket from which another tool has deleted files | `ChangedDiskTest.aHalfCopiedBucketIsNoticedThoughItsObjectsKeepTheirTimes` |
| [A job succeeds though another tool has deleted its files since the seal](file-deleted-after-the-seal.md) | Any check leaves a moment after it | `PublishingTest.aJobWhoseFileIsDeletedAfterTheSealDoesNotSucceed` |
| [A delete that is over 35 minutes late removes a newer file](k15-very-late-delete.md) | The bundled store refuses it. Other stores have no such guard | `VeryLateDeleteTest.aDeleteThatOutlastsItsWaitRemovesNoLaterFile` |

### Rules of a format, and no longer bugs

The bytes can't decide these, so [the reference](../../docs/reference/files.md#what-is-refused-as-unclear) states what they mean. Their tests check that rule, and pass.

| Input | Test |
|---|---|
| [A later CSV header of new names is a row, in a table of text](later-header-swaps-columns-silently.md) | `DriftingFilesTest.onlyTheFirstLineIsAHeaderIfALaterOneHasOnlyNewNames` |
| [Stray quotes beside a bad line enclose one value](json-in-a-csv-is-taken-for-rows.md) | `DriftingFilesTest.aQuotedValueRunsToItsClosingQuote` |
| [A binary file of a few dozen bytes counts as a record](few-binary-bytes-count-as-a-record.md) | `DriftingFilesTest.aFewBinaryBytesAreARecordWhoseValueCantBeRead` |

### Refusals, failures and delays

| What is left | What was tried | Test |
|---|---|---|
| [A CSV row with words in all typed columns is refused as a header](two-missing-words-fail-as-a-header.md) | Common words for a missing value are excepted | `DriftingFilesTest.aRowWithOtherWordsInAllTypedColumnsIsNoHeader` |
| [So is a row whose values name half of the columns](row-that-names-other-columns-fails-as-a-header.md) | A fix let a real header through, and was undone | `DriftingFilesTest.aRowThatNamesHalfOfTheColumnsIsNoHeader` |
| [`CASE` does not guard subqueries past 256 stages](case-does-not-guard-a-subquery.md) | Every guard that fits is kept. Carrying a failure with its row was weighed | `GuardsTest.caseGuardsSubqueriesWhoseGuardsWouldPassTheLimitOnStages` |
| [`IN` compares rows in pairs if they have a null after the sixth column](not-in-of-two-columns-compares-every-pair.md) | Later columns are keys wherever they have no null | `LargePlansTest` |
| [A grouping fails if `--link-mbit` is many times too high](short-lives-on-a-slow-link.md) | Steps are sized by that option | `DoomedTest.aGroupingThatOutgrowsWhatALifeCanRestoreSucceeds` |
| [On a very slow store, a step that can't end waits for its deadline](k21-endless-small-reads-blamed-on-storage.md) | No rule tells it from a store that will recover | `StorageDelayTest.aStoreThatAlwaysTakesFiveSecondsWastesNothing` |
| [A key for one folder can't list with a certain MinIO node down](folder-key-cannot-list-with-one-node-down.md) | The other answer is a listing that may be short | `MinioNodesTest.aKeyForOneFolderListsItWhileItsKeeperIsDown` |
| [Several erasure sets can list a deleted file just after a start](k2-k30-several-erasure-sets.md) | A key for each set was weighed, and not built | `SeveralSetsTest` |
| [A frozen MinIO node holds up a large write for 2 minutes](k16-frozen-minio-node-stops-every-job.md) | The node is avoided and named. MinIO keeps the key locked | `MinioNodesTest.writesGoOnBesideAFrozenNode` |
| [A MinIO node that dies as it starts holds up the others for 2 minutes](minio-node-killed-as-it-starts.md) | It is MinIO's own lock. A staged kill misses one time in three | `OpenMinioBugsTest` |
| [`prune` and `rm` may fail on a full MinIO](full-store-cannot-be-freed.md) | The bundled store is mended. On MinIO a reserve could not be deleted | `FullDiskTest.whatADeleteMustWriteFirstFitsAFullMinio` |
| [An old bucket that comes and goes twice fails a job](k43-old-bucket-comes-and-goes-twice.md) | The leader sees the same as for an input that is gone | `FailureOwnerTest.soItDoesOnAStoreThatSaysNothingOfItsDisk` |

### Leftovers, and figures

| What is left | What was tried | Test |
|---|---|---|
| [A file that job code writes outside `/tmp` stays on the host](k40-fixed-path-files-reach-the-next-job.md) | A read-only sandbox was built, and broke jobs that 0.3.0 runs | `InvokeTest.aFileInAnotherFolderOfTheHostEndsWithItsSandbox` |
| [A late write puts back a pruned file](k29-late-write-puts-back-a-pruned-file.md) | The job's last sweep deletes it, unless it comes later still | `ManifestsTest.aPruneRemovesAFileThatALateWritePutBack` |
| [On Lambda, an exit after job code counts as an error](k46-exit-after-job-code-counts-as-an-error.md) | Nothing was built, since only a run on AWS can check it | `WorkerIT.theImagesEntryPointTrainsACacheAndStartsFromItWithNoOldFiles` |
| [A benchmark stood still on a fleet](k35-storm-stood-still-after-the-large-run.md) | It did not repeat on one machine, or on 500 | None |
| [Healthy workers were given up as 3,000 started](k36-healthy-workers-given-up-in-a-storm.md) | It did not repeat with 10,000, though a few got needless backups | None |
| [One cost was 2.3% under the bill](k41-cost-under-the-bill.md) | It did not repeat | None |
| [A list of released objects could name a live file of its own table](l17-a-release-list-could-name-a-live-file.md) | No such list was ever seen | None |
| [pyiceberg finds no row for an infinite constant on a `REAL`](l39-pyiceberg-drops-an-infinite-real.md) | It is pyiceberg's own error | None |

## Now refused until the caller says what is meant

These came from guessing what a retry means, and ended with [that guess](../declaring-what-a-retry-means.md). An entry says if a part is beyond the reach of any rule.

| Bug | Test |
|---|---|
| [An append through `get` and `put` was applied again, and a loop that is no append ignored late data](k9-k10-loops-that-cannot-be-told-apart.md) | `RetryModelTest`, `RetriedAppendTest.aCorrectionOfAnAppendIsNeitherIgnoredNorAppliedBesideIt` |
| [A late copy from a shared staging path took another day's rows](copy-key-is-spent-on-another-days-rows.md) | `RetriedAppendTest.aCopyFromAPathThatTwoKeysHaveWrittenNeedsAllowLoop` |
| [So did one on an append's second day](append-that-starts-through-staging-loses-its-guards.md) | `RetriedAppendTest.soDoesOneWhoseTotalBeganAtThatPath` |
| [A late copy that picked its rows by a stored column dropped a day](copy-that-filters-a-stored-column-drops-a-day.md) | `DailyUpdatesTest.aCopyThatPicksAmongFilteredCopiesIsRefused` |
| [A late update overwrote a change that one job had made meanwhile](late-update-by-left-join-drops-a-day.md) | `LateStepsTest` |
| [A late join blanked or dropped the rows that had been appended meanwhile](late-update-blanks-the-rows-added-since.md) | `LateStepsTest` |
| [A late union doubled the rows that had been changed meanwhile](late-union-doubles-changed-rows.md) | `LateStepsTest` |
| [A retry emptied a cleaned-up day](cleaned-up-day-folder-empties-its-result.md) | `CleanedUpInputTest`, `RetryOptionsTest` |
| [A removed table, or a removed name in braces, hid another's new rows](unlisted-table-still-hides-a-change.md) | `CleanedUpInputTest.aTableWithNoColumnListAndNothingToReadHidesNoChange`, `RetryOptionsTest` |
| [A correction that was taken back across a copy ran an old day again](correction-taken-back-across-a-copy-reruns-a-day.md) | `RetryModelTest` |
| [A forgotten copy step of 0.3.0 dropped later days](old-copy-step-of-0.3.0-drops-later-days.md) | `RetriedAppendTest.anInputOfUnknownHistoryReplacesNothingThatItMayBeMadeFrom` |
| [Kept jobs ran again after a move from a store that draws its ETags](copied-bucket-reruns-kept-jobs.md) | `CopiedBucketTest.everyJobCanBeKeptAndNoneRunsAgainUnasked` |
| [The second of two daily updates could not run with `--retry`](second-update-of-a-day-is-refused-every-day.md) | `DailyUpdatesTest.twoFeedsMayBeLoadedBeforeEitherIsApplied` |
| [Nor could an append with a retention and yesterday's lookup](append-with-yesterdays-lookup-is-refused.md) | `DailyUpdatesTest.anAppendWithARetentionMayJoinYesterdaysModel` |
| [Nor could a join after an update through a staging path](table-with-two-daily-updates-is-refused-every-day.md) | `DailyUpdatesTest.noTaskIsRefusedWhileEachDayEndsBeforeTheNextBegins` |
| [Nor could a copy that picks one of a day's two changed copies](two-changed-copies-a-day-block-every-later-day.md) | `CleanedUpInputTest.aCopyMayPickOneOfADaysTwoChangedCopies` |
| [A retry could not return its job once a table with no column list had been removed](one-missing-table-hides-a-changed-one.md) | `CleanedUpInputTest.aRetryMayKeepItsJobOnceATableWithNoColumnListHasGone` |
| [Nor could that of a Java append with no `source`](retried-java-append-without-a-source-is-refused.md) | `CopiedBucketTest.aJobWithNoSourceIsRefusedUnlessItIsKept` |

## Fixed

The groups are model-labelled from the titles, and a bug with two causes is under one. An entry may name more tests than the one here.

| Cause | Bugs |
|---|---|
| [A retry guessed what its sender meant](#a-retry-guessed-what-its-sender-meant) | 77 |
| [A disk, a log or a bucket went back in time](#a-disk-a-log-or-a-bucket-went-back-in-time) | 73 |
| [SQL was given another meaning, or a value was changed](#sql-was-given-another-meaning-or-a-value-was-changed) | 59 |
| [A client, the page or dbt lost or changed something](#a-client-the-page-or-dbt-lost-or-changed-something) | 54 |
| [Something had no bound](#something-had-no-bound) | 51 |
| [A worker, a host or a wait was misjudged](#a-worker-a-host-or-a-wait-was-misjudged) | 47 |
| [A file's bytes, types or statistics were misread](#a-files-bytes-types-or-statistics-were-misread) | 45 |
| [A location named the wrong files](#a-location-named-the-wrong-files) | 40 |
| [The store failed in a way that was not expected](#the-store-failed-in-a-way-that-was-not-expected) | 41 |
| [Rights were judged on the wrong user, table or moment](#rights-were-judged-on-the-wrong-user-table-or-moment) | 35 |
| [A table's history, definition or stored parts were misjudged](#a-tables-history-definition-or-stored-parts-were-misjudged) | 32 |
| [The log lost its majority, its order or its disk](#the-log-lost-its-majority-its-order-or-its-disk) | 27 |
| [An operator's command or report was wrong](#an-operators-command-or-report-was-wrong) | 25 |
| [A rewrite or a fast path changed the answer or its cost](#a-rewrite-or-a-fast-path-changed-the-answer-or-its-cost) | 24 |
| [A statement had two outcomes](#a-statement-had-two-outcomes) | 17 |
| [Two releases disagreed](#two-releases-disagreed) | 11 |
| [Equal values were taken for identical ones](#equal-values-were-taken-for-identical-ones) | 10 |
| [The test was wrong](#the-test-was-wrong) | 11 |
| [One clock was trusted](#one-clock-was-trusted) | 8 |

### A retry guessed what its sender meant

A key, a resume or a late step was judged by inference, case by case. [A keyed file is now one transaction](../a-file-is-one-transaction.md).

| Bug | Test |
|---|---|
| [A colleague's repeat of a committed key failed](colleagues-repeat-of-a-key-fails.md) | `KeyedFilesTest` |
| [A keyed file that dropped its scratch schema could not go on](file-with-a-scratch-schema-cannot-go-on.md) | `KeyedFilesTest` |
| [The key of a change of columns that a roll-back had undone was reported as a repeat](key-of-a-rolled-back-alter-still-repeats.md) | `ExactWritesTest` |
| [A keyed file took its own expiry for another's change](keyed-file-takes-its-own-upkeep-for-anothers.md) | `KeyedFilesTest.aFilesOwnUpkeepDoesNotStopIt` |
| [A retry after midnight spent the old day's key on the new day's rows](l40-retry-after-midnight-spends-the-old-days-key.md) | `ClockTest` |
| [A resumed `INSERT OVERWRITE` deleted newer rows](l6-resumed-overwrite-undoes-newer-rows.md) | `NewerWorkTest` |
| [A mended file could not go on under its key](mended-file-cannot-go-on-under-its-key.md) | `KeyedFilesTest` |
| [`--on-change rerun` of a file left the old result](rerun-of-a-file-skips-its-earlier-steps.md) | `KeyedFilesTest` |
| [`resume` dropped a table that was created after the job failed](resume-drops-a-table-made-since.md) | `NewerWorkTest` |
| [A resumed overwrite deleted rows that a roll-back had restored](resume-undoes-a-roll-back.md) | `NewerWorkTest.aResumeKeepsRowsThatARollBackHasRestored` |
| [A resumed job undid a write that was confirmed while it ran](resume-undoes-a-write-made-while-it-runs.md) | `NewerWorkTest` |
| [A retried file appended another day's staged rows](retried-file-loads-another-days-staged-rows.md) | `KeyedFilesTest` |
| [A retried file renamed another day's rows into place](retried-file-renames-another-days-rows-into-place.md) | `KeyedFilesTest` |
| [An upsert that stored `now()` was not tried again](upsert-that-stamps-its-rows-is-not-tried-again.md) | `NewerWorkTest.aStatementThatStampsTheRowsThatItFindsIsTriedAgain` |
| [Another user's retry applied an append again](another-users-retry-appends-again.md) | `RetriedAppendTest.anotherUsersRetryDoesNotAppendAgain` |
| [A resume reported another statement's success, or replaced a newer output](../resuming-failed-jobs.md#going-on-only-as-itself) | `ResumedJobsTest`, `ResumeModelTest` |
| [A late copy of a day that was staged in a table dropped a later day](late-copy-from-a-table-drops-a-day.md) | `RetryOptionsTest.aLateCopyOfADayThatWasStagedInATableIsRefused` |
| [A retry returned its old job after the catalog had changed](retry-misses-a-change-of-the-catalog.md) | `RetryOptionsTest.tablesThatSwapTheirNamesAreAChange` |
| [A copy that picked its day by a stored column dropped a day that had cleaned up](cleaned-up-rival-lets-a-late-copy-drop-a-day.md) | `RetryModelTest` |
| [After one copy, every later run of a fixed key read its unchanged files through the client](copy-makes-every-later-run-read-its-input.md) | `RetryModelTest` |
| [After a copy, a day that read files of put and of a streaming writer ran again over a newer one](copy-reruns-a-day-of-two-uploaders.md) | `RetryModelTest` |
| [After a copy, a day whose input pyarrow wrote ran again over a newer one](copy-reruns-a-day-that-pyarrow-wrote.md) | `RetryModelTest` |
| [A retried day wiped all later days, if its copy picked the day by a folder filter](copy-that-picks-its-day-by-a-filter-drops-later-days.md) | `KeyedSubmitTest.aCopyThatPicksItsDayByAFolderFilterReadsOnlyThatDay` |
| [A late copy step dropped a later day, if it also read a fresh lookup](copy-with-a-lookup-drops-a-later-day.md) | `RetriedAppendTest` |
| [A late copy dropped a later day if its subquery on the total became a join](copy-with-in-under-or-drops-a-day.md) | `RetryModelTest` |
| [A staged day stayed stale once a filter's last folder had gone](emptied-folder-leaves-a-staged-day-stale.md) | `CleanedUpInputTest.aStagedDayThatWentNowhereIsStagedAgainOnceItsLastHoldHasEnded` |
| [A monthly task with a fixed key was refused for good after one run by hand](fixed-key-is-refused-for-good-after-a-manual-run.md) | `RetryModelTest` |
| [A fixed key of 0.3.0 was refused after a copy, though new files had come](fixed-key-of-0.3.0-is-refused-after-a-copy.md) | `RetryModelTest` |
| [The last step of an append ran again after a week, and dropped later days](forgotten-copy-step-runs-again-and-drops-days.md) | `RetriedAppendTest` |
| [A day that 0.3.0 ran, and 0.4.0 forgot, ran again over a newer one](forgotten-day-of-0.3.0-replaces-a-newer.md) | `RetryModelTest` |
| [A forgotten day refused a correction of the same size](forgotten-day-refuses-a-correction.md) | `RetryModelTest` |
| [A day that had left the history ran again over a newer one](forgotten-day-replaces-a-newer.md) | `RetryModelTest` |
| [A day whose first task had left the history, and whose second had not, replaced a newer day](half-forgotten-day-replaces-a-newer.md) | `RetryModelTest` |
| [One run by hand with a key stopped a nightly task on every later night](keyed-manual-run-stops-a-nightly-task.md) | `RetryModelTest` |
| [A late copy of a retry started a job that had been forgotten](late-copy-of-a-joining-try.md) | `RetriedKeyTest.aLateCopyOfATryThatJoinedAForgottenJobStartsNoOther` |
| [A late copy dropped a day if its staging step computed a column](late-copy-of-changed-rows-drops-a-day.md) | `DailyUpdatesTest` |
| [A late copy step undid a total that had been rebuilt](late-copy-step-undoes-a-rebuilt-total.md) | `RetriedAppendTest` |
| [A late copy dropped a later day if its query also looked at the total](late-copy-that-checks-the-total-drops-a-day.md) | `KeyedSubmitTest` |
| [A later day's folder made an earlier day's retry run again](later-days-folder-reruns-an-earlier-day.md) | `CopiedBucketTest.aDayIsKnownByTheFoldersThatItsFilterReads` |
| [A late append of three tasks dropped a later day, if its middle task read a fresh lookup](lookup-in-a-middle-step-hides-stale-rows.md) | `RetriedAppendTest` |
| [A lookup that was refreshed between a day's two steps got the next day refused](lookup-refreshed-mid-append-blocks-the-next-day.md) | `RetryModelTest` |
| [A lost append was called applied once its job had left the history](lost-append-out-of-history-is-called-applied.md) | `ChangedDiskTest` |
| [A late merge that was refused as one task dropped a day as two](merge-in-two-steps-drops-a-day.md) | `RetryModelTest` |
| [A late append dropped a later day if a middle step only consulted the total](middle-step-that-consults-the-total-drops-a-day.md) | `RetryModelTest` |
| [An old job of a key could answer for a later one that had been forgotten](old-job-answers-for-its-forgotten-successor.md) | `RetryModelTest` |
| [After a copy, a job with a plain key was refused as one of 0.3.0](plain-key-is-taken-for-0.3.0-after-a-copy.md) | `CopiedBucketTest` |
| [After a copy, repeating a day's put and job put an old day over a newer](put-again-after-a-copy-reruns-a-kept-day.md) | `CopiedBucketTest` |
| [Once a table was rebuilt, the retry of an append was told to append again](rebuilt-table-tells-a-retry-to-append-twice.md) | `RetriedAppendTest` |
| [A task was skipped for good although its source had new rows](remade-source-with-new-rows-is-skipped.md) | `RetryModelTest` |
| [A repeat was refused while the log's disk was low](repeat-refused-on-a-low-disk.md) | `JobLifecycleTest.aNearlyFullDiskRefusesNewJobsButFinishesAcceptedOnes` |
| [A repeated key failed once its input was gone](repeated-key-fails-once-its-input-is-gone.md) | `KeyedSubmitTest.aRepeatReturnsItsJobOnceItsInputIsGone` |
| [A retried append of two jobs lost a day](retried-two-job-append-loses-a-day.md) | `RetriedAppendTest` |
| [A retried task failed if its cleaned-up input had left a marker, or lay in another bucket](retry-fails-after-other-cleanups.md) | `LocationsTest.anInputThatWasCleanedUpIsMissing` |
| [One analyst's retry of an old job made the cluster refuse everybody's waiting submits](retry-of-an-old-job-refuses-waiting-submits.md) | `RetriedKeyTest.aRetryOfAJobThatIsAboutToBeForgottenBarsNoOtherSubmit` |
| [A daily job was refused for good, as if it were a late step of an append](retry-refuses-a-daily-job-for-good.md) | `RetriedAppendTest` |
| [A later day's folder still ran an earlier day again if the location was a URL](s3-url-still-reruns-an-earlier-day.md) | `CleanedUpInputTest.aDayOutlastsLaterFoldersAndTheLossOfItsOwn` |
| [A constant that two days shared let a late copy drop one](shared-constant-hides-a-rival-day.md) | `DailyUpdatesTest` |
| [A staging step ignored its mended input](staged-step-ignores-mended-input.md) | `RetriedAppendTest` |
| [A stalled try published old input over a later try's result](stalled-try-publishes-old-input-over-new.md) | `RetriedKeyTest.aTryThatStalledAfterPlanningDoesNotPublishOverALaterOne` |
| [A late copy dropped a later day if the table's first version had read a lookup](table-in-a-lookups-loop-drops-a-day.md) | `RetriedAppendTest` |
| [A correction that was taken back ran a day's third step over a later day](taken-back-correction-reruns-a-third-step.md) | `CleanedUpInputTest.aCorrectionThatIsTakenBackDoesNotRunADaysThirdStepAgain` |
| [A day of three steps that 0.3.0 ran still replaced a newer one](three-steps-of-0.3.0-replace-a-newer-day.md) | `RetryModelTest` |
| [A day that was staged in two parts blocked every later day](two-staged-parts-block-the-next-day.md) | `RetryModelTest` |
| [Wide receipts hid an append, which was then applied twice](wide-receipts-crowd-out-an-append.md) | `RecalledKeysTest.wideReceiptsCrowdOutNoAppend` |
| [A keyed file was refused when others changed a table that it shares](keyed-file-is-refused-on-a-shared-table.md) | `KeyedFilesTest.aFileReadsATableThatItSharesAsItIsNow` |
| [A keyed file loaded a stopped run's rows, or another day's renamed table](keyed-file-loads-what-a-stopped-run-left.md) | `KeyedFilesTest.aFileThatEmptiesItsTableAfterwardsDoesNotLoadWhatAStoppedRunLeft` |
| [A keyed retry, or a `DELETE` and `INSERT` by the clock, replaced newer rows](keyed-retry-replaces-newer-rows.md) | `NewerWorkTest.aRetryUnderAKeyKeepsNewerRows` |
| [A late day's keyed file was refused at its summary by month](late-day-cannot-rebuild-its-summary.md) | `LateDaysTest` |
| [A keyed file that deleted other days after its insert loaded a later day](keyed-file-that-deletes-after-its-insert-loads-another-day.md) | `KeyedFilesTest.aFileThatDeletesOtherDaysAfterItsInsertDoesNotLoadALaterOne` |
| [Sound keyed files were refused halfway on their first run](keyed-rebuild-is-refused-after-its-rename.md) | `KeyedFilesTest.aFileThatHasNotEmptiedItsTableReadsTheRowsThatWereThere` |
| [The retry of a failed replacement was refused after upkeep](retry-is-refused-after-mere-upkeep.md) | `SoundRetriesTest.aFailedReplacementIsRetriedAfterUpkeep` |
| [The retry of a file took its own result for a change](retry-of-a-file-takes-its-own-result-for-a-change.md) | `SoundRetriesTest.anAppendIsARepeatThoughAnEarlierStatementReadsItsOutput` |
| [A roll-back kept a resumed insert's rows, but refused its key](roll-back-refuses-a-kept-resumed-insert.md) | `GroupsTest.aRollBackSparesAResumedJobByItsFolderAndOneThatAddedNothing` |
| [A retried load passed for a summary, and replaced newer rows](retried-load-passes-for-a-summary.md) | `NewerWorkTest` |
| [Upkeep got an output's `--retry` refused](upkeep-gets-an-outputs-retry-refused.md) | `SoundRetriesTest` |
| [A roll-back before the first send got a retry refused](earlier-roll-back-gets-a-retry-refused.md) | `NewerWorkTest.aRollBackBeforeTheFirstSendIsNoNewerWork` |
| [An output that had failed in planning took the next day's date](output-that-failed-in-planning-takes-the-next-day.md) | `ClockTest` |

### A disk, a log or a bucket went back in time

Something that was learnt from one copy was acted on in another, or a rebuild gave up too much or too little.

| Bug | Test |
|---|---|
| [After a lost log, a retry said that an unchanged table had changed](retry-after-a-lost-log-claims-changed-input.md) | `LostHistoryTest.aRetryAfterALostLogKnowsWhetherItsTableHasChanged` |
| [On an old disk, a query blamed its table's metadata](old-disk-is-reported-as-damaged-metadata.md) | `FollowedPagesTest` |
| [`accept-loss` expired snapshots that had been rolled back](accept-loss-expires-rolled-back-snapshots.md) | The tester's script, which needs a shifted clock |
| [`accept-loss` failed old queries whose results had only expired](accept-loss-fails-expired-queries.md) | `RestoresTest.aQueryWhoseResultHadExpiredStaysSucceeded` |
| [After a better backup was accepted, a key was spent although its rows were gone](better-backup-keeps-a-key-without-its-change.md) | `RestoresTest.aKeyOfAnotherHistoryIsNotSpentThoughABetterBackupHasItsNumber` |
| [Accepting a better backup brought back a former owner, and dropped its grants](better-backup-takes-rights-from-the-worse.md) | `RestoresTest.aBetterBackupKeepsItsOwnRights` and `butUndoesNoRevocationThatItLacks` |
| [`accept-loss` did not mend a damaged mark](damaged-key-mark-is-not-rebuilt.md) | `RestoresTest.aMarkOfAnEarlierEraIsMadeAgain` and `WitnessedWorkTest` |
| [A table's key committed twice if the look for its mark reached an old disk](key-commits-twice-beside-an-old-disk.md) | `RestoresTest.aKeyWhoseLookAloneReachedAnOldDiskIsSoughtAgain` and `LateDeleteTest` |
| [A sweep's late delete removed a published file from the disk that was put back](l1-late-sweep-reaches-the-current-disk.md) | `LateDeleteTest.aRequestThatPassedItsGateIsRefusedByADiskWithoutItsWitness` and `WitnessedWorkTest` |
| [A late deletion of a table's files damaged a restored backup](l2-late-delete-reaches-a-restored-table.md) | `LateDeleteTest.aRequestThatPassedItsGateIsRefusedByADiskWithoutItsWitness` and `WitnessedWorkTest` |
| [Erased rows stayed in the bucket after an accepted loss or a lost copy](l63-erased-rows-stay-after-a-loss.md) | `ReleasesTest.anExpiryDeletesFilesOnBothSidesOfAMissingCopy` and `anAcceptedLossCancelsDeletionsUntilTheNextExpiry` |
| [After a lost log, every spending cap was gone](l66-lost-log-drops-spending-caps.md) | `RestoresTest.theLatestCapsOutliveTheLogOrTheBucket` |
| [A job's last sweep deleted a table's files from a better backup](last-sweep-deletes-a-better-backups-files.md) | `RestoresTest.aJobThatCommittedInBothHistoriesKeepsTheFilesOfTheOneThatCounts` |
| [The copy of a commit on a losing branch spent its key](late-copy-of-a-lost-commit-spends-its-key.md) | `RestoresTest.aLateCopyOfALostCommitSpendsNoKey` |
| [`accept-loss` gave up commits unasked if the newest copies were the missing ones](missing-newest-copies-go-unnoticed.md) | `RestoresTest.aMarkShowsThatTheNewestCopyIsMissing` and `soDoesALogWhoseLastMarkerTheBucketHas` |
| [A move to another cluster lost the commits that the old one confirmed meanwhile](move-to-a-new-cluster-loses-commits.md) | `TakeoverTest.whatTheOldClusterConfirmsAtAnyStepIsKept` |
| [A busy old cluster was not stopped by a takeover](old-cluster-outruns-a-takeover.md) | `TakeoverTest.anOldClusterThatWritesMarkersQuicklyIsStoppedToo` |
| [After a move to a new bucket, a put with an old profile succeeded and was lost](profile-of-the-old-bucket-is-vouched-for.md) | `CopiedBucketTest.aProfileThatNamesAnotherCopyOfTheBucketIsRefused` |
| [One missing copy made the rebuild go back past a deletion](rebuild-goes-back-past-a-deletion.md) | `RestoresTest.aSummaryStandsInForTheMissingCopyOfItsOwnCommit` |
| [A key from before an earlier loss committed twice](remade-key-mark-is-ignored.md) | `RestoresTest.aMarkOfAnEarlierEraIsMadeAgain` |
| [A restore dropped every grant on a table that had been replaced since the backup](restore-drops-grants-of-replaced-tables.md) | `RestoresTest.aTableThatWasReplacedKeepsTheGrantsThatNobodyRevoked` |
| [A restore handed old rows to a later owner](restore-hands-old-rows-to-a-later-owner.md) | `RestoresTest.anEntryWhoseOwnerHasChangedSinceTheBackupBelongsToNeither` |
| [A gateway ran one statement twice after a lost log](statement-runs-twice-after-a-lost-log.md) | `RestoresTest.aSubmitFromBeforeALostLogDoesNotRunAgain` |
| [An expiry during a move left a table unreadable](upkeep-during-a-takeover-destroys-a-table.md) | `TakeoverTest.whatTheOldClusterConfirmsAtAnyStepIsKept` |
| [After a better backup was accepted, a kept day ran again over a later one](better-backup-reruns-a-kept-day.md) | `ChangedDiskTest.aDayThatWasRepeatedOnAnOldDiskDoesNotRunAgainOnABetterOne` |
| [A query was answered from a backup that was half copied](bucket-is-trusted-halfway-through-a-restore.md) | `ChangedDiskTest.aCopyOfTheBucketIsRefusedUntilTheOperatorSaysThatItIsComplete` |
| [A damaged manifest kept `accept-loss` from ending](damaged-manifest-hangs-accept-loss.md) | `RestoreTest.aManifestThatStorageCannotReadCountsAsLost` |
| [`accept-loss` failed past jobs of `doctor`](doctor-jobs-are-taken-for-lost.md) | `CopiedBucketTest.theJobsOfDoctorAreNotTakenForLost` |
| [After a loss of the log, an append whose staged rows had expired was applied twice](expired-staging-doubles-a-recalled-append.md) | `RecalledKeysTest` |
| [An `accept-loss` that had failed took effect later, on the right disk](failed-accept-loss-fails-jobs-later.md) | `VouchingTest.anAcceptanceThatStorageHeldUpComesToNothingOnceTheRightDiskIsBack` |
| [An `accept-loss` that had failed hid good outputs on the right disk](failed-accept-loss-overwrites-the-right-disk.md) | `ChangedDiskTest.anAcceptanceThatIsCutShortChangesNothingOnTheRightDisk` |
| [A start that met a full disk made a sound disk look old](full-disk-at-start-makes-a-sound-disk-old.md) | `MinioFoldersTest.aFailedDiskKeepsNoneFromStarting` |
| [A leader on an old log acknowledged jobs, which then vanished](job-accepted-on-an-old-log-vanishes.md) | `RestoreTest.aLeaderThatHasNotSeenTheBucketAcknowledgesNothingAndDeniesNoJob` |
| [A log from before the upgrade was restored, and an append was then applied twice](log-from-before-an-upgrade-appends-twice.md) | `RetriedAppendTest.anAppendIsRecalledThoughAnEarlierVersionAcceptedTheLossOfItsLog` |
| [`accept-loss` gave up after 2 minutes, while the leader went on](long-accept-loss-fails-the-command.md) | `CopiedBucketTest.anAcceptanceMayOutlastTheWaitForALeader` |
| [After a loss of the log, a retried append was applied twice](lost-log-appends-twice.md) | `RecalledKeysTest` |
| [A manifest landed on a restored bucket without its files, and hid the good version](manifest-lands-on-restored-bucket.md) | `RestoreTest.lostJobsFailTheirKeysRunAgainAndTheirManifestsHideNothing` |
| [A listing of markers that spanned two disks made the right one look old](markers-of-two-disks-confirm-each-other.md) | `MarkerListingTest` |
| [Once a bucket had been copied, a later loss of the log hid a correction](old-copy-hides-a-correction-after-a-lost-log.md) | `CopiedBucketTest.anOldCopyHidesNoCorrectionAfterALossOfTheLog` |
| [After an old log was accepted, the repeat of an append that it knew was refused](old-log-refuses-the-repeat-of-a-kept-append.md) | `RecalledKeysTest.theNightsCommandsAreRepeatedAndEachAppendIsAppliedOnce` |
| [A restored log showed a lost job as succeeded](old-log-revives-a-lost-job.md) | `ChangedDiskTest.aLostJobStaysLostWhenTheLogGoesBackToBeforeTheAcceptance` |
| After `accept-loss`, a job whose commit had lost files stayed abandoned if an old log had ended it so. Two simulator seeds of 30,000 found it | `RebuildsTest`, `SimulationTest` |
| [A folder of files was reserved as an output path while storage was on an empty disk](path-is-reserved-on-an-empty-disk.md) | `ReservingOnAnOldDiskTest` |
| [A prune deleted the only version that a restored bucket had](prune-deletes-last-version-of-restored-bucket.md) | `OldDiskClientsTest.aPruneSparesTheOnlyVersionOfARestoredBucket` |
| [A put succeeded though a roll-back had lost its files](put-succeeds-though-rollback-lost-it.md) | `OldDiskClientsTest.aPutFailsIfStorageGoesBackToBeforeIt` |
| [A query that was planned on an old disk published a wrong answer on the right one](query-planned-on-old-bucket.md) | `OldDiskClientsTest.aPlanThatWasMadeOnAnOldDiskIsMadeAgain` |
| [A submit that a loss had refused kept its output path](release-during-a-loss-keeps-the-path.md) | `ReservingOnAnOldDiskTest.aTryThatIsGivenUpWhileTheDiskIsAwayHoldsNothingOnceItIsBack` |
| [A roll-back under the running bundled store was never noticed](restore-under-a-running-store-unnoticed.md) | `DamageTest.aFolderThatWentBackIsNeitherListedNorChanged` |
| [After a lost bucket, a retried key exited 0 and did not run its job](retry-key-skips-a-lost-job.md) | `RestoreTest.lostJobsFailTheirKeysRunAgainAndTheirManifestsHideNothing` |
| [After an old log was accepted, a retry exited 0 for a removed result](retry-returns-a-removed-result-after-an-old-log.md) | `RetriedKeyTest` |
| [Jobs stayed failed on the disk that held their results](second-accept-loss-leaves-kept-jobs-failed.md) | `ChangedDiskTest.prunedJobsHaveSucceededAgainOnceTheRightDiskIsAccepted` |
| [A sweep that began on an old disk deleted a result on the current one](sweep-reaches-another-disk.md) | `SweepOnAnotherDiskTest` |
| [After a restore undid an `rm`, an old day published over a newer one](undone-rm-lets-an-old-day-publish-over-a-newer.md) | `RestoreTest.lostJobsFailTheirKeysRunAgainAndTheirManifestsHideNothing` |
| [After a loss of both disks, a manifest without its files still hid the good version](unknown-path-keeps-a-manifest-without-files.md) | `RestoreTest.aManifestWithoutItsFilesHidesNothingAtAPathThatTheLogNeverKnew` |
| [An unreadable copy of a manifest kept `accept-loss` from ending](unreadable-archive-hangs-accept-loss.md) | `OutputSurveyTest.aDenialIsPassedOverOnlyAtAPathThatTheLogDoesNotKnow` |
| [`accept-loss` did not name the commit whose own copy was lost](accept-loss-omits-the-commit-whose-copy-is-lost.md) | `RestoresTest.commitsThatAreGivenUpAreNamedThoughTheirCopiesAreLost` |
| [`accept-loss` went back to the closing copy of a move that had failed under 0.5.0](accept-loss-trusts-a-failed-move.md) | `TakeoverTest.theClosingCopiesOfMovesThatFailedUnderTheLastReleaseCostNothing` |
| [An `accept-loss` that was cut short named no lost commit, and left erased rows](interrupted-accept-loss-keeps-erased-rows.md) | `BusyRestoresTest.theNextLeaderNamesWhatWasGivenUp` |
| [A restore dropped a right that had been passed on, and had since become a direct grant](restore-drops-a-right-that-became-direct.md) | `RestoresTest.aRightThatWasPassedOnAndIsNowDirectStays` |
| [A restore gave a table back to those who had lost it by a move, or by a change of owner before a drop](restore-gives-back-a-moved-tables-readers.md) | `BusyRestoresTest.aTableThatWasMovedOutOfASchemaDoesNotGoBackToThatOnesReaders` |
| [`accept-loss` refused a whole backup if the cluster had been busy](restore-of-a-busy-cluster-is-refused.md) | `BusyRestoresTest.whatTheLeaderStillWritesThereDoesNotCount` |
| [After an accepted loss, a direct grant counted as passed on](accept-loss-makes-an-owners-grant-a-passed-on-one.md) | `EarlierGrantsTest.aLossDoesNotHaveThemTracedAgain` |
| [A better backup lost a grant after two accepted losses](better-backup-loses-a-grant-after-two-restores.md) | `RestoredLinesTest.aBetterBackupKeepsAGrantThatTwoAcceptancesGaveUp` |
| [`accept-loss` waited for each of a table's copies in turn](l111-accept-loss-waits-for-each-copy.md) | `RebuildsTest.aRebuildDoesNotWaitForEachOfATablesCopiesInTurn` |
| [A commit's copy landed on a restored backup, and ruined a table](late-copy-ruins-a-restored-table.md) | `BusyRestoresTest.whatTheLeaderStillWritesThereDoesNotCount` |
| [After a restore, lost commits that replace anything were refused under their keys](resent-commits-are-refused-after-a-restore.md) | `CatalogTest.aReplacementThatAnOldBucketLosesRunsAgainUnderItsKey` |
| [`accept-loss` called a lost statement only "query"](accept-loss-calls-a-statement-query.md) | `BusyRestoresTest` |
| [`accept-loss` did not say that a lost log resets a capped day's spending](lost-log-resets-a-capped-days-spending.md) | `RestoresTest` |
| [After a restore, a keyed file could not publish its lost output again](lost-output-of-a-file-cannot-be-replayed.md) | `CatalogTest` |
| [A repeat was refused if an old disk answered the read of its key's mark](old-disk-makes-a-keys-mark-look-damaged.md) | `RestoresTest` |
| [After a restore, the replay of a second night that reads the clock was refused](replay-of-a-second-night-is-refused.md) | `CatalogTest` |
| [A restore took the rights on a dropped table away if another had been made under its name](restore-judges-a-dropped-table-by-its-namesake.md) | `RestoresTest` |
| [A log that lacked one confirmation took the bucket for the older one](tidied-marker-makes-an-old-log-look-newer.md) | `VouchingTest` |

### SQL was given another meaning, or a value was changed

These are names, casts and functions, and sound queries that were refused.

| Bug | Test |
|---|---|
| [A `MERGE` that inserts was refused for a subquery in its `ON`](merge-on-with-a-subquery.md) | `OuterJoinSubqueriesTest` |
| [A column that is a bare NULL became text](a-null-column-becomes-text.md) | `TrinoDialectTest` |
| [A Java job's appendTo swapped the fields of a row](append-swaps-the-fields-of-a-row.md) | `ExactWritesTest` |
| [A cast of text to TIMESTAMP(0) did not round](cast-of-text-to-a-short-timestamp-keeps-its-digits.md) | `OtherTypesTest` |
| [The times in $snapshots were off by the session's offset from UTC](commit-times-are-off-by-the-sessions-zone.md) | `ExactWritesTest` |
| [current_user was an unknown column](current-user-is-unknown-in-a-query.md) | `TrinoDialectTest` |
| [date_diff of stored instants differs from Trino's](date-diff-of-stored-instants-differs.md) | `OtherTypesTest` |
| [DROP TABLE of a file's own external table dropped the stored table of that name](drop-of-a-declared-table-drops-the-stored-one.md) | `StatementsTest` |
| [A table's FLOAT column had 32 bits](float-column-silently-keeps-seven-digits.md) | `ExactWritesTest` |
| [HAVING read an alias in place of the column](having-reads-an-alias-for-the-column.md) | `TrinoDialectTest` |
| [IN (SELECT NULL) was refused for a number](in-of-a-null-subquery-is-refused.md) | `TrinoDialectTest` |
| [IS NULL of a row failed if its first field was VARBINARY](is-null-of-a-row-with-bytes-fails.md) | `SurvivingRowsTest` |
| [A Java function's TIMESTAMP(0) kept its fraction](java-time-keeps-digits-that-its-type-lacks.md) | `TermsTest` |
| [A Java time was cut to microseconds with no error](java-times-lose-their-nanoseconds.md) | `TermsTest` |
| [A cast of parsed JSON to a nested type rounded its decimals](json-cast-to-decimals-loses-digits.md) | `TrinoDialectTest` |
| [An exact number that met a DOUBLE on its way into a table was stored rounded](l9-integer-beside-a-double-is-stored-rounded.md) | `AssignmentsTest`, `ExactWritesTest` |
| [A join of two wide decimals failed on a value that had no match](large-decimal-key-fails-a-join.md) | `GuardsTest` |
| [An INSERT of least(x, cap) failed for the values that the cap replaces](least-refuses-a-value-that-it-does-not-store.md) | `AssignmentsTest` |
| [to_milliseconds of two instants could be off by one](milliseconds-between-instants-round-twice.md) | `TrinoDialectTest` |
| [In ORDER BY, subqueries and named windows read the wrong one of a column and an alias](order-by-reads-names-in-the-wrong-scope.md) | `TrinoDialectTest`, `NamesAndLabelsTest` |
| [An integer parameter in ORDER BY was read as the number of a column](parameter-is-read-as-a-column-number.md) | `TrinoClientsTest.aParameterIsNotTheNumberOfAColumn` |
| [A row's unquoted field names kept their capitals](row-fields-keep-their-capitals.md) | `TrinoDialectTest` |
| [SET SESSION took NULL, or any other word, for its own text](set-session-takes-a-word-for-its-text.md) | `TrinoClientsTest.aPropertyDoesNotTakeAWordForItsText` |
| [A time with over six digits of a second was cut or rounded as it was stored](seventh-digit-of-a-second-is-stored-inexactly.md) | `TypePairsTest` |
| [CASE x compared each WHEN in a type of its own](simple-case-compares-in-several-types.md) | `TrinoDialectTest` |
| [An expression of two grouping keys was refused as ungrouped](sound-groupings-are-refused-as-ungrouped.md) | `TrinoDialectTest` |
| [After JOIN ... USING, t.* had a column that Trino leaves out](star-of-a-table-keeps-the-using-column.md) | `TrinoDialectTest` |
| [TRY_CAST failed the query for the text 0000-00-00](try-cast-of-a-zero-date-fails.md) | `TrinoDialectTest` |
| [Dataflow.union mixed columns that came in another order](union-mixes-columns-of-the-same-names.md) | `TermsTest` |
| [`substr` with a negative start gives the whole text](../trinos-dialect.md#substr) | `TrinoDialectTest` |
| [`SELECT id0 AS id0` was refused](alias-hides-the-made-up-name-that-it-reads.md) | `NamesAndLabelsTest.anItemMayKeepTheMadeUpNameThatItReads` |
| [A bare name in the ON of a semi or anti join bound to the wrong table](anti-join-after-using.md) | `RefusalTest` |
| [A carriage return in a constant became a line feed](carriage-return-in-a-constant-becomes-a-line-feed.md) | `ScriptTest.lineEndsInsideQuotesStayAsTheyAre` |
| [A caught error from `output.accept` shifted the columns of later rows](caught-emit-error-shifts-columns.md) | `UserCodeTest` |
| [`FILTER` covered only an aggregate's first argument](filter-does-not-guard-max-by.md) | `GuardsTest.filterGuardsAllThatAnAggregateReads` |
| [A fold that was grouped by a cast could not read the cast's column](fold-by-a-cast-column-fails-at-run-time.md) | `UserCodeTest.aFolderReadsTheColumnThatItsComputedKeyIsNamedAfter` |
| [`GROUP BY ALL` with no key invented a row](group-by-all-no-keys.md) | `QueryShapesTest` |
| [A grouping key with AND or OR was refused at the start of a longer chain](grouped-and-is-no-longer-a-key-in-a-longer-and.md) | `GuardsTest.aGroupingKeyMayStartALongerChain` |
| [A default beside `->` never compared equal](json-default-compared.md) | `SemanticsTest` |
| [JSON's `true` cast to a null number](json-flag-as-number.md) | `SemanticsTest` |
| [A made-up name hid a real column](made-up-name-hides-a-real-column.md) | `NamesAndLabelsTest` |
| [`min_by` picked the row whose key was NaN](min-by-picks-a-nan-key.md) | `PairsTest` |
| [`NATURAL JOIN` no longer compared `count(*)` with `count(*)`](natural-join-skips-equal-unnamed-columns.md) | `RefusalTest` |
| [`percentile_disc` at two thirds gave the next value](percentile-fraction-rounded-up.md) | `LastDigitsTest.aPercentileKeepsItsFraction` |
| [A regular expression gave equal rows different answers](regex-alternatives-lose-letter-case.md) | `SemanticsTest` |
| [A subquery in the ON of a semi join was refused for its aliases](semi-join-check-refuses-aliases.md) | `NamesAndLabelsTest.anAliasIsNoColumnOfASemiJoin` |
| [A semi join in a subquery read the wrong table](semi-join-reads-tables-out-of-reach.md) | `NamesAndLabelsTest.aSemiJoinReadsTheOuterRowAsAnyJoinDoes` |
| [A zero lost its sign, and `strptime` made up times](small-differences-in-values.md) | `SemanticsTest` |
| [Three ordinary kinds of subquery were refused](sound-subqueries-are-refused.md) | `NamesAndLabelsTest` |
| [`SELECT *` gave a repeated column the name of a real one](star-renames-a-column-over-another.md) | `NamesAndLabelsTest` |
| [`TRY_CAST` of a quotient had other digits than `CAST`](try-cast-of-a-quotient-loses-digits.md) | `LastDigitsTest.tryCastRoundsTheExactQuotient` |
| [Signs, parentheses and escapes changed an answer, and VALUES rounded one](answers-that-differed-from-trinos.md) | `TrinoDialectTest` |
| [Unnested text was taken for JSON, and values lost their zones or signs](values-that-changed-on-the-way.md) | `KeptValuesTest` |
| [The pattern `M/d/y` read `1/5/26` as the year 26](year-of-one-letter-is-not-from-2000.md) | `ValuesTest.reads` |
| [A bad length beside a null failed in Trino's dialect](bad-length-beside-a-null-fails.md) | `TrinoScopesTest.aNullOperandExcusesABadOne` |
| [A window that picks several nulls lost its array](window-max-by-of-nulls-loses-its-array.md) | `TrinoScopesTest.aWindowThatPicksSeveralNullsGivesAnArray` |
| [`least` stored a rounded number that tied with a `DOUBLE`](least-stores-a-rounded-number-that-ties.md) | `AssignmentsTest.aRoundedExtremeDoesNotHideBehindADoubleThatItTiesWith` |
| [A view with a parameter was refused in Trino's dialect](trino-view-with-a-parameter-is-refused.md) | `TrinoDialectTest.suchAViewKeepsItsParameters` |
| [`SET PROPERTIES name = DEFAULT` was refused](property-cannot-be-set-to-default.md) | `DeleteFilesTest.aPropertyGoesBackToItsDefault` |

### A client, the page or dbt lost or changed something

| Bug | Test |
|---|---|
| [The page repeated a write after a reload](page-repeats-a-write-after-a-reload.md) | `AnalystsPageTest.aReloadForgetsNeitherTheLastWriteNorItsKey` |
| [`persist_docs` failed a dbt materialized view](dbt-persist-docs-fails-a-materialized-view.md) | `DbtStatementsTest.aMaterializedViewTakesACommentInTheAdaptersSpelling` |
| [A dbt view could not be made a table](dbt-replace-cannot-make-a-view-a-table.md) | `check_failed_runs` |
| [A user who was taken out of dbt's `grants` could still read](dbt-replace-never-revokes-a-grant.md) | `check_failed_runs` |
| [A failed dbt model with a contract lost all its rows](dbt-replace-with-a-contract-empties-the-table.md) | `DbtStatementsTest.aTableWithAContractIsReplacedWholeOrNotAtAll` |
| [An unchanged dbt model failed under `on_schema_change`](dbt-sees-a-schema-change-where-there-is-none.md) | `check_failed_runs` |
| [An empty `--output` dropped a Java append's key](empty-output-drops-a-java-appends-key.md) | `OneOutcomeTest` |
| [Mayfly's gateway clients hung on, or failed at, half a reply](gateway-clients-mishandle-half-a-reply.md) | `GatewayClientTest.halfAReplyIsAskedForAgain` |
| [Python's `execute` dropped the warning about bad records](gateway-execute-hides-bad-records.md) | `test_a_write_and_its_repeat_warn_of_bad_records` |
| [Through a gateway, the command printed numbers and nested values as text](gateway-jsonl-prints-numbers-as-text.md) | `GatewaySqlIT.rowsArePrintedAlike` |
| [Other users' queries ended a command that waited for room](gateway-queries-end-a-waiting-submit.md) | `OneOutcomeTest` |
| [JDBC's query timeout, and a null decimal, failed sound statements](jdbc-timeout-and-null-decimal-are-refused.md) | `TrinoClientsTest.aQueryTimeoutEndsOnlyWhatOutlastsIt` |
| [A dbt run that was killed and repeated stored a batch twice](killed-dbt-run-doubles-a-batch.md) | `check_killed_runs` |
| [A dbt run that was killed during a change of type lost the column's values](killed-dbt-run-loses-a-column.md) | `check_features` |
| [Python's `read` and a query gave different rows for one folder](l38-python-and-sql-read-a-folder-differently.md) | `test_a_folder_outranks_a_stored_column_as_in_a_query` |
| [The page's downloads did not read back as their rows](page-downloads-change-rows.md) | `AnalystsPageTest.aDownloadReadsBackAsItsRows` |
| [The page showed a committed write as failed, forgot one, or ran one twice](page-misreports-a-write.md) | `AnalystsPageTest.withNoGatewayAWriteIsUnknownForAnyTimeAndTheSchedulersCancelIt` |
| [datetime.date.min failed as a parameter](python-date-before-the-year-1000-is-refused.md) | `TrinoDialectTest` |
| [Python's `Gateway` gave instants that were off by an hour](python-gateway-shifts-instants-by-an-hour.md) | `test_an_instant_is_the_same_in_any_zone` |
| [A retried Python task that submits a Java append raised `KeyError`](python-retry-of-a-java-append-raises-keyerror.md) | `test_a_java_append_can_be_retried` |
| [Python's `sql` returned an earlier statement's failed job as the query's](python-sql-returns-a-failed-earlier-step.md) | `test_a_failed_statement_before_a_query_is_raised` |
| [A relayed 503 had no `Retry-After`](relayed-503-has-no-retry-after.md) | `FollowerTest.aRelayedRefusalSaysWhenToAskAgain` |
| [Time travel refused the parameters that drivers send](time-travel-refuses-a-parameter.md) | `StatementsTest` |
| [Ending a printing `sql` early left its job running](ended-print-leaves-its-job-running.md) | `WaitingCommandsTest.aPrintingQueryThatEndsBeforeItHearsOfItsJobCancelsIt` |
| [An `Error` in a function named no input line](error-in-function-names-no-line.md) | `UserCodeTest.anErrorArrivesWithItsLineToo` |
| [A callback that threw left its output path reserved](failed-callback-keeps-the-path.md) | `SubmitterTest.aCallbackThatThrowsFreesThePath` |
| [The HTTP API took ill-typed and missing fields](http-takes-ill-typed-and-missing-fields.md) | `IllTypedBodiesTest` |
| [An interrupted submit held its path for 30 minutes](interrupted-submit-blocks-its-path-for-30-minutes.md) | `ClosedTriesTest.aTryThatIsGivenUpByItsKeyHoldsNothingWhicheverRequestArrivesFirst` |
| [`await` gave up on a healthy cluster](k42-await-gives-up-on-a-healthy-cluster.md) | `WaitingCommandsTest.aLongPollIsNoOutage` |
| [`sql` and `wait` failed at once if they started during a restart](k42-command-gives-up-at-once-while-schedulers-restart.md) | `WaitingCommandsTest.aQueryThatStartsWhileTheSchedulerIsDownWaitsForIt` |
| [After a replacement, an old profile never left a paused member](old-profile-hangs-on-a-paused-member.md) | `SchedulerApiTest.leavesAPausedMemberForALeaderThatTheProfileLacks` |
| [A submit that waited for room failed when its reservation ended](overloaded-submit-gives-up-with-its-reservation.md) | `ClosedTriesTest.aPlanThatWaitsForRoomKeepsItsReservation` |
| [With over 100 active jobs, the page said that no job had ended](page-hides-ended-jobs.md) | `PageTruthTest.aListThatIsCutAmongActiveJobsDoesNotSayThatNoneHasEnded` |
| [Totals and timelines were short with no note](page-is-short-with-no-note.md) | `PageTruthTest.totalsSayWhenTheHistoryNoLongerCoversTheirPeriod` |
| [After midnight, the new night's figures stood under the old night's dates](page-keeps-old-dates.md) | `PageTruthTest.lastNightsDatesFollowTheClock` |
| ["Only my jobs" showed the jobs of the user before](page-keeps-the-last-users-jobs.md) | `PageTruthTest.myJobsAreThoseOfWhoeverSignedInLast` |
| [The page of an `rm` offered a download](page-offers-a-removed-output.md) | `PageTruthTest.aRemovalOffersNothingToDownload` |
| [The page stopped redrawing after a filter was closed with the keyboard](page-stops-redrawing.md) | `PageTruthTest.aFilterThatIsClosedWithTheKeyboardStillRedraws` |
| [A job's planning did not find its JAR's resources](planning-lacks-the-jars-class-loader.md) | `SubmitterTest.planningFindsTheJarsResourcesThroughItsThread` |
| [A result that could not be printed was deleted, and the command exited 0](printed-result-cut-off-exits-zero.md) | `CommandLineIT.aFailedWriteToStandardOutputFailsTheCommandAndKeepsTheResult` |
| [Python sent an enum's member as its name](python-enum-parameter-is-its-name.md) | `test_jobs.py` |
| [Python's `read` dropped a line feed](python-read-drops-a-line-feed.md) | `test_no_value_changes_at_the_edge_of_a_block` |
| [Python's `read` failed on two folders whose names differ only in case](python-read-fails-on-nested-folders-of-one-name.md) | `test_the_inner_of_two_folders_counts_in_any_letter_case` |
| [Python's `read` changed or refused text with a NUL](python-read-garbles-text-with-a-nul.md) | `test_text_with_a_nul_comes_back_exactly` |
| [One silent connection failed a command, though its leader was well](silent-connection-fails-a-command.md) | `SchedulerApiTest.repeatsACallThatALiveLeaderNeverAnswers` |
| [Six small faults of the page](small-faults-of-the-page.md) | `PageTruthTest` |
| [With TLS, a command gave up on a connection that closed during the handshake](tls-command-gives-up-on-a-closed-connection.md) | `SchedulerApiTest.waitsForAPortThatClosesDuringTheHandshake` |
| [A deadline of twelve days from Python was refused as no duration](twelve-days-in-milliseconds-are-refused.md) | `DurationsTest.daysMayBeSpelledInMilliseconds` |
| [A dbt seed that failed left its table empty](dbt-failed-seed-empties-its-table.md) | `verify/examples/check.py` |
| [The macros' `MERGE` compared every pair of a batch's rows, and refused a predicate with a subquery](dbt-merge-is-slow-or-refused.md) | None |
| [A statement with too many stages was told only that it "could not be planned"](limit-on-stages-is-not-named.md) | `GatewayLimitsTest.aStatementWithTooManyStagesIsToldTheLimit` |
| [A dbt snapshot with `hard_deletes` failed if its `updated_at` was a date](dbt-snapshot-of-dates-cannot-delete.md) | `verify/examples/run` |
| [dbt tried for minutes before it said that the certificate was refused](l94-dbt-hides-a-refused-certificate.md) | `verify/examples/run` |
| [Storage that was away for 11 s failed a gateway's write for good](short-storage-outage-fails-a-gateways-write.md) | `StorageOutageTest` |

### Something had no bound

It was memory, time, depth or a count, or else a bound was too low.

| Bug | Test |
|---|---|
| [$files failed at 17,520 rows, although it may have 100,000](files-table-fails-far-below-its-limit.md) | `HistoryTest` |
| [A long IN list was tried on every file, value by value](long-in-list-is-tried-on-every-file.md) | `PruningTest` |
| [Padding to 1 MB failed on 1,500 rows](long-texts-of-one-batch-fail-together.md) | `GuardsTest` |
| [Eight plans within every limit filled the scheduler's heap](names-in-queued-plans-fill-the-schedulers-heap.md) | `RunningRightsTest.theNamesInAPlanCountAsMemory` |
| [Each greatest or least around another doubled the time to plan](nested-greatest-never-finishes-planning.md) | `RepeatedOperandsTest` |
| [Each nullif of doubles around another multiplied the time to plan](nested-nullif-never-finishes-planning.md) | `RepeatedOperandsTest` |
| [Each comment on a column grew a table's head for good](old-schemas-grow-a-head-for-good.md) | `HistoryTest` |
| [A ROW of sixty fields could be declared, but not written or selected](row-of-sixty-fields-cannot-be-written-or-read.md) | `SubmittedPlansTest` |
| [A transaction could write 1,000 tables by the manual, but could not update 40](transaction-cannot-write-forty-tables.md) | `SubmittedPlansTest` |
| [A 65th nested view could be created, but not read](view-too-deep-to-read-is-created.md) | `ExactWritesTest` |
| [One user's views and waiting jobs made every GRANT freeze the scheduler](waiting-jobs-make-each-grant-freeze-the-scheduler.md) | `RightsTest.manyReadersShareOneWalkThroughTheViews` |
| [Wide decimals with the same low word all hashed alike](wide-decimal-keys-all-hash-alike.md) | `LargeGroupsTest` |
| [One wide query of a user with no rights stopped the gateway](wide-result-stops-the-gateway.md) | `ResultPagesTest.theFieldsOfAResultAreLimited` |
| [A broadcast side of 500 MB of text exhausted the heap](broadcast-join-runs-out-of-memory.md) | `JoinTableTest.textGrowsWithNoCopyOfItself` |
| [A CASE with sixteen subqueries in its conditions gave no answer](case-of-many-subqueries-never-plans.md) | `LargePlansTest.aCaseWithASubqueryInEachCondition` |
| [A chain of FULL joins never finished planning](chain-of-full-joins-never-plans.md) | `LargePlansTest` |
| [A filter above fourteen CASE steps never finished planning](filter-over-chained-cases-never-plans.md) | `LargePlansTest.aFilterAGroupingAndALimitAboveAChainOfChoices` |
| [A fold's state of a quarter of the heap failed its checkpoint](fold-state-that-fits-fails-its-checkpoint.md) | `FoldTest.stateIsSavedAndLoadedWithNoCopy` |
| [Null hashed as zero, so a grouping by flags took quadratic time](grouping-by-nullable-flags-is-quadratic.md) | `LargePlansTest.keysThatDifferOnlyInTheirNulls` |
| [A grouping ran out of memory when texts arrived after their groups](grouping-runs-out-of-memory-when-values-come-late.md) | `UnevenRowsTest` |
| [A chain of FULL joins in a CASE branch never finished planning](guarded-chain-of-full-joins-never-plans.md) | `LargePlansTest.aGuardedChainOfFullJoins` |
| [Guards passed the limit on stages once tables were not tiny](guards-still-pass-the-limit-on-stages.md) | `LargePlansTest.subqueriesOfALargerTableStayWithinTheLimitOnStages` |
| [A small join ran out of memory on one long row](join-runs-out-of-memory-on-one-long-row.md) | `UnevenRowsTest` |
| [A long query outgrew the limit on stages, and a wide one gave no answer](large-queries-outgrow-limits.md) | `LargePlansTest.aLongPlanStaysWithinTheLimitOnStages` |
| [One query that outgrew the disk stopped every scheduler](large-result-stops-every-scheduler.md) | `FullDiskTest.noWriteFillsTheDiskEvenForAMoment` |
| [A long AND overflowed the stack](long-and-overflows-the-stack.md) | `LargePlansTest.aLongChainOfConditions` |
| [A `coalesce` of 300 values overflowed the stack](long-coalesce-overflows-the-stack.md) | `LargePlansTest.hundredsOfDefaultsOrTexts` |
| [A hundred days in braces were refused](long-list-in-braces-is-refused.md) | `LocationsTest.bracesMayBeLongerThanAKey` |
| [One file's name stopped every scheduler, at each start](manifest-version-stops-every-scheduler.md) | `LastVersionTest` |
| [Large lists after a run of nulls exhausted the heap](nested-rows-after-nulls-run-out-of-memory.md) | `BoundedWorkTest.largeListsAfterNullsComeInSmallBatches` |
| [Three jobs within the limit on notes exhausted every scheduler's heap, at each start](notes-within-limits-crash-the-scheduler.md) | `MemoryWatchTest` |
| [Two plans with too many tasks exhausted the leader's heap](oversized-plans-crash-the-leader.md) | `HttpApiTest.aPlanOfCountlessValuesIsRefusedWhileItIsRead` |
| [A job's own splits and merges failed it at the limit on tasks](own-splits-fail-a-job-at-the-task-limit.md) | `TaskRoomTest.aJobsOwnSplitsDoNotCountAgainstItsPlan` |
| [A sort ran out of memory when its long rows sorted together](sort-runs-out-of-memory-on-uneven-rows.md) | `SortTest.blocksStaySmallWhereLongRowsMeet` |
| [Tasks that were planned at run time escaped `--max-tasks`, and exhausted every scheduler's heap](tasks-planned-at-run-time-crash-the-schedulers.md) | `TaskRoomTest` |
| [The leader remembered every asynchronous invocation for ever](unanswered-invocations-pile-up.md) | `FunctionsTest.invocationsWhoseEndIsNeverReportedAreForgotten` |
| [600 Parquet columns exhausted the heap](wide-parquet-runs-out-of-memory.md) | `BoundedWorkTest.aColumnHoldsItsDictionaryOnlyOnce` |
| [Work on each element of an array takes time in the square of its length](element-of-a-long-array-costs-its-length.md) | `LongValuesTest` |
| [Huge comments on public tables broke other users' questions about the catalog](huge-comments-break-listings.md) | `HiddenValuesTest.anothersHugeCommentsFailNoQuestion` |
| [After an accepted loss, a keyed file ran out of memory](keyed-file-runs-out-of-memory-after-a-loss.md) | None |
| [The task that plans an exchange's readers could run out of memory](l76-planning-task-holds-every-read.md) | `LargeExchangeTest` |
| [A page of over 64 MiB got 503 for ever](large-page-gets-503-for-ever.md) | `BudgetTest` |
| [A function of a long constant fills the heap beside a dictionary](long-constant-beside-a-dictionary-fills-the-heap.md) | `LongConstantsTest` |
| [Many equality deletes failed a scan](many-equality-deletes-fail-a-scan.md) | `DeletedKeysTest` |
| [One user's large head held up every other user's Iceberg requests](one-large-head-holds-up-all-others.md) | `HeadsTest.oneUsersSlowHeadsLeaveRoomForOthers` |
| [Answers that nobody fetched could fill a gateway's heap](unfetched-answers-fill-the-gateway.md) | `WaitingAnswersTest` |
| [A `CASE` on a long array crashed its task](case-on-a-long-array-crashes-its-task.md) | `LongValuesTest.longArraysCostAboutAsMuchAsShortOnes` |
| [A few users could fill the catalog](l68-a-few-users-fill-the-catalog.md) | `CommitsTest.sixteenUsersCannotFillItEither` |
| [A `MERGE` into a wide table filled a worker's heap](merge-of-a-wide-table-runs-out-of-memory.md) | `WholeVectorsTest.aBranchMakesNoVectorForAColumnThatItDoesNotRead` |
| [A checkpoint of over 768 KiB failed three kinds of sound job](large-window-partition-overflows-checkpoint.md) | `KeptFoldersTest`, `ManyKeptObjectsTest` |
| [Planning a `MERGE` took time in its columns times the square of its clauses](merge-plans-in-the-square-of-its-clauses.md) | `ChangeQueriesTest` |

### A worker, a host or a wait was misjudged

A sound task was blamed, held up or billed.

| Bug | Test |
|---|---|
| [A worker's held-back word stopped the leader](held-back-word-stops-the-leader.md) | `KeyLookupTest.theWordOfAWorkerThatWasGivenUpMeanwhileIsDropped` |
| [`drain` reported an empty host while a grant to it was on its way](drain-misses-a-grant-under-way.md) | `TwoReleasesTest.aDrainCountsAGrantThatIsOnItsWay` |
| [A statement that waited for a worker blocked every other writer of its table](outranked-statement-blocks-a-tables-writers.md) | `CommitTurnsTest` |
| [A job whose cost limit was raised as it met a daily cap hung](raised-limit-at-a-cap-hangs-a-job-and-its-table.md) | `SpendingCapTest.aJobWhoseCostLimitIsRaisedAsItMeetsTheCapStillFails` |
| [A program that job code started in the background outlived its worker](background-child-outlives-its-worker.md) | `WorkerIT.aProgramThatAJobLeftInTheBackgroundEndsWithTheWorker` |
| [The platform ran a payload of only white space](blank-payload-is-run.md) | `InvokeTest.aPayloadOfWhiteSpaceIsNotJson` |
| [Counting lines outlasted a short life](counting-lines-outlasts-a-short-life.md) | `BoundedWorkTest.countingLinesTakesASmallPartOfALife` |
| [With more analysts than slots, jobs with their own code kept them all](dedicated-workers-keep-every-slot.md) | `DedicatedWorkerTest.withMoreAnalystsThanSlotsEachGetsATurn` |
| [The disk cap was not enforced while a worker kept deleting files](disk-cap-misses-a-busy-folder.md) | `LauncherTest.filesThatVanishDuringACountDoNotHideTheOthers` |
| [With `Event` invocations, a task that ends its own worker was tried until its deadline](exiting-task-never-fails-under-events.md) | `FailureOwnerTest.amongEventsALoneTaskThatEndsItsWorkersFailsThreeTriesLater` |
| [Eight sweeps that kept failing stopped all clean-up](failing-sweeps-stop-all-clean-up.md) | `FailingSweepsTest` |
| [Frozen workers held the room for long frames](frozen-workers-hold-the-room-for-long-frames.md) | `FrameDecoderTest.aFrameThatStandsStillLosesItsRoomAndOneThatCrawlsKeepsIt` |
| [One host's full disk failed a sound Java job](full-host-disk-fails-a-sound-job.md) | `TaskAttemptTest.aDiskThatCannotTakeTheJarIsTheHostsFaultAndAMissingJarIsNot` |
| [A store that refused writes failed a sound job as out of time](full-store-fails-a-job-as-out-of-time.md) | `RefusedWritesTest` |
| [A job's thread could print attempt lines to the platform](job-thread-forges-attempt-lines.md) | `WorkerIT.whatAJobsThreadPrintsBetweenAttemptsDoesNotReachThePlatform` |
| [A join saved no progress while it read its right side](join-reloads-its-right-side-in-every-life.md) | `SlowJoinTest` |
| [Twenty lost workers failed a sound job](k25-twenty-lost-workers-fail-a-sound-job.md) | `FailureOwnerTest.lostWorkersEndAJobAsSoonAsTheEvidenceAgainstItAllows` |
| [Each successor fetched a long row group again](k26-parquet-row-group-must-fit-one-life.md) | `BoundedWorkTest.aSuccessorFetchesOnlyTheRestOfARowGroup` |
| [A changed input was reported as "tried repeatedly without progress"](k44-changed-input-is-called-no-progress.md) | `FailureOwnerTest.aChangedInputIsNotCalledALackOfProgress` |
| [A long checkpoint never crossed a slow link](long-checkpoint-never-crosses-a-slow-link.md) | `JobLifecycleTest.aWorkerThatIsStillSendingALongFrameIsAnsweredAndKeepsItsLease` |
| [A task with a long checkpoint was never resumed over a slow link](long-grant-never-crosses-a-slow-link.md) | `DialTest.staysWhileALongMessageKeepsArrivingAndSaysSo` |
| [With `Event` invocations, one analyst kept every worker of a platform that had lost room](lost-host-starves-other-analysts-under-events.md) | `DedicatedWorkerTest.anotherAnalystGetsATurnWhenThePlatformQueuesWhatItHasNoRoomFor` |
| [Twenty lost spills failed a sound job](lost-spills-still-fail-a-sound-job.md) | `FailureOwnerTest.storageThatKeepsLosingAnAttemptsSpillsIsWaitedOutToo` |
| [A volume under `/tmp` looked empty to workers](mounts-under-tmp-vanish-from-sandboxes.md) | `PrivateTmpTest` |
| [One job's failures kept every analyst off a healthy host](one-failing-job-stalls-all-others.md) | `FailureOwnerTest.aJobThatKeepsFailingOnAHostLeavesItToOthers` |
| [After an outage, a job's time left was three times too long](outage-counts-in-the-time-left.md) | `WaitsTest.anOutageIsLeftOutOfAJobsPace` |
| [A job was billed for an outage of the schedulers, and failed on its cost limit](outage-is-billed-and-fails-the-job.md) | `JobLimitsTest.aWorkerThatIsLostInAnOutageIsBilledUntilItsLastCheckpoint` |
| [A Parquet task on a slow link was handed off before its first row](parquet-task-stands-still-on-a-slow-link.md) | `BoundedWorkTest.onASlowLinkNoColumnWaitsForTheWholeOfAnother` |
| [A grant of over 1 MiB was sent again for ever](planned-stage-with-many-inputs-never-starts.md) | `ExtremesTest.aStagePlannedLaterGetsNoMoreListsInlineThanAnyOther` |
| [Invocations that the platform had queued were billed after the job](queued-events-are-billed-after-the-job.md) | `FleetTest.anInvocationThatWaitedInThePlatformsQueueDoesNotIdleAfterTheLastJob` |
| [A job's own bug was retried without end as a storage fault](read-after-close-is-blamed-on-storage.md) | `TaskAttemptTest.aTasksOwnMistakesWithStorageAreNotBlamedOnStorage` |
| [A read-only folder in `/tmp` stopped every later worker in a sandbox](read-only-folder-poisons-a-lambda-sandbox.md) | `ScratchTest` |
| [A roll-back that left nothing to run never started publishing again](roll-back-leaves-a-job-unpublished.md) | `MergeTest.aRollBackThatLeavesNothingToRunStillPublishes` |
| [A sealed job was weighed twice, and another job failed for it](sealed-job-is-weighed-twice.md) | `MemoryWatchTest.aJobTakesNoMoreRoomForBeingSealed` |
| [The sixth loss of a task's objects failed a sound job](sixth-loss-by-storage-fails-a-job.md) | `FailureOwnerTest.storageThatKeepsLosingATasksObjectsIsWaitedOutWithPauses` |
| [After a roll-back, a warm worker mixed two plans in one result](stale-shared-value-after-a-new-plan.md) | `WarmStageTest` |
| [A storage outage failed a sound query as "took steps without moving"](storage-outage-fails-a-job-as-stalled.md) | `FailureOwnerTest.checkpointsThatStayTheSameFailAJobUnlessStorageHoldsItUp` |
| [A worker that outlived the log ignored its next task](surviving-worker-ignores-grants-after-a-lost-log.md) | `LeaseKeeperTest.anIdleWorkerThatIsGrantedAnOldTokenLeavesAndSaysSo` |
| [A task's own mistake in reading an object was blamed on storage](task-that-misreads-its-spill-waits-on-storage.md) | `ClaimedLossTest` |
| [A worker that paused to save was given up](a-save-is-taken-for-a-stall.md) | `MergeTest.aPauseForASaveThatWasAskedForIsNoReasonToGiveUp` |
| [A worker that had interrupted a job's code was kept, and failed the job](yield-during-restore-poisons-the-worker.md) | `LeaseKeeperTest.aWorkerThatCutAJobsOwnCodeShortTakesNoOtherTask` |
| [A job that was cancelled just after an outage was billed for it](l127-cancel-after-an-outage-bills-it.md) | `JobLimitsTest.aJobThatIsCancelledJustAfterAnOutageIsNotBilledForIt` |
| [Near the limit on tasks, two jobs with one key waited for each other](plan-waits-for-a-job-that-waits-for-its-key.md) | `TaskRoomTest.aPlanDoesNotWaitForTheRoomOfAJobThatWaitsForItsKey` |
| [A healthy commit task was evicted](simulator-evicts-a-healthy-commit-task.md) | `HeadStartTest.aCommitStageIsNotEvictedForASmallJob` |
| [A busy leader ended lost leases at a fifth of the allowed rate](busy-leader-ends-lost-leases-slowly.md) | `ExpiryRateTest` |
| [A failover forgot a `drain`](failover-forgets-a-drain.md) | `DrainTest` |
| [A scan of many small tasks seemed to pay for finding the store's rate](scan-of-many-tasks-pays-for-finding-the-rate.md) | `ReadBudgetTest` |

### A file's bytes, types or statistics were misread

| Bug | Test |
|---|---|
| [A filter missed rows whose bounds were of another type or unit](bounds-of-another-type-or-unit.md) | `ReworkedOutsideTablesTest` |
| [A Parquet DOUBLE overflowed a declared SMALLINT or TINYINT](double-overflows-a-declared-smallint.md) | `ParquetValuesTest` |
| [A filter missed the least integer of another engine's truncated table](filter-misses-the-least-integer-of-a-truncated-table.md) | `OutsideTablesTest` |
| [A filtered Parquet scan lost its place in a nested column](filtered-scan-shifts-nested-columns-or-hangs.md) | `SurvivingRowsTest`, `FastPathsTest` |
| [An adopted file's column read as null if its name had another letter case](name-mapping-needs-the-exact-case.md) | `OutsideTablesTest` |
| [Lists, structs and JSON were taken for their text](nested-values-taken-for-text.md) | `NestedAsTextTest` |
| [Eleven ways in which 0.4.0 misread or refused a file](../what-a-file-says.md) | `WrappedFilesTest`, `WideValuesTest`, `DeclaredOptionsTest` |
| [`blank_lines 'skip'` dropped rows of nulls](blank-lines-option-drops-rows-of-nulls.md) | `MisleadingFilesTest.skippingBlankLinesSaysNothingOfEmptyRows` |
| [Long ids of CSV and JSON Lines outputs were rounded to DOUBLE](csv-outputs-ids-rounded-to-double.md) | `PublishedFilesTest.aLongIdIsNotRoundedToADouble` |
| [Every task read a CSV file again from its start](csv-task-rereads-the-file-from-its-start.md) | `BoundedWorkTest.aTaskFindsItsFirstRecordNearItsStart` |
| [Durations in seconds and in nanoseconds were read as one column](durations-of-two-units-are-added.md) | `DurationsTest` |
| [A Parquet file with no rows changed the types of a table's columns](empty-parquet-file-changes-a-columns-type.md) | `TableColumnsTest.aColumnWithNoValueInTheSampleGetsItsTypeFromAnotherFile` |
| [An escaped separator kept its backslash](escaped-separator-in-quotes.md) | `MisleadingFilesTest.anEscapedSeparatorOrLineBreakLosesItsEscape` |
| [A struct's field `t` took the type of its neighbour `T`](field-takes-the-type-of-its-twin-by-case.md) | `DriftingFilesTest.fieldsThatOneStructHasSideBySideKeepTheirOwnTypesAndFields` |
| [A published output's header became a row](header-of-an-output-read-as-a-row.md) | `PublishedFilesTest` |
| [An output with no header lost a first row that held a column's name](headerless-output-loses-its-first-row.md) | `PublishedFilesTest` |
| [Hive's old INT96 timestamps were days off](hive-int96-calendar.md) | `OldCalendarTest.hiveWritesInt96InTheOldCalendarWhateverItDoesWithDates` |
| [Parquet that breaks the rules of nesting was read](invalid-nesting-was-read.md) | `ParquetTest.aFileThatBreaksTheRulesOfNestingIsRefused` |
| [500 JSON objects were set aside as one bad record](json-array-one-bad-record.md) | `MisleadingFilesTest.eachObjectOnABadLineIsABadRecord` |
| [A misspelled JSON column was null under a LIMIT](k39-misspelled-json-column-is-null-under-limit.md) | `FirstRowsTest.aLimitDoesNotExcuseAColumnThatNoObjectHas` |
| [A sound CSV file was refused because a text had the line "Thanks,"](letter-in-a-csv-is-taken-for-rows.md) | `MisleadingFilesTest.aFewLinesWithCommasAreStillOneValue` |
| [A wrong count of nulls left out rows that matched](null-count-too-high.md) | `StoredBoundsTest` |
| [A struct's field with only nulls changed other files' values](null-field-changes-other-files-values.md) | `DriftingFilesTest.aFieldOfOnlyNullsDoesNotChangeOtherFiles` |
| [A field of only nulls hid the types of other files](null-text-field-ends-the-footer-survey.md) | `DriftingFilesTest.aFieldThatNoSampledFileHasIsSpelledAlikeToo` |
| [`null_text` was ignored in Parquet strings](null-text-ignored-in-parquet-strings.md) | `ParquetValuesTest.nullTextAppliesToStringsThatAreParsed` |
| [Offsets, padding and bytes that were misread or refused](odd-but-sound-values.md) | `OddFilesTest.everyOffsetOfATimestampCounts` |
| [A job published text that the next job could not read](output-that-cannot-be-read-back.md) | `PublishedFilesTest.aRowThatCouldNotBeReadIsNotWritten` |
| [Empty strings beside nulls lost values and invented others](parquet-empty-strings-beside-nulls.md) | `ParquetValuesTest.stringsThatMeanNullStayInTheirRows` |
| [64-bit ids were rounded to DOUBLE](parquet-ids-rounded-to-double.md) | `ParquetValuesTest.aWholeNumberIsNotRoundedToADouble` |
| [Microseconds were multiplied by 1,000 beside an unusual time](parquet-micros-times-1000.md) | `ParquetValuesTest.microsecondsBeforeAnUnusualTimeAreUnchanged` |
| [A repeated header became a row if a name was unusual](repeated-header-read-as-a-row.md) | `MisleadingFilesTest.aRepeatedHeaderIsSkippedWhateverItsNames` |
| [Reversed statistics left out rows that matched](reversed-statistics.md) | `StoredBoundsTest.statisticsThatContradictThemselvesSayNothing` |
| [One bad line between two stray quotes hid 8,000 rows](stray-quotes-swallow-rows-beside-a-bad-line.md) | `MisleadingFilesTest.aBadLineDoesNotHideStrayQuotes` |
| [`IS NOT NULL` was refused over a struct's field that the query never read](struct-case-drift-refuses-is-not-null.md) | `DriftingFilesTest.aFieldThatNoPathCanReachMayHaveAnyLetterCase` |
| [A struct's field was misread when files spelled or typed it differently](struct-field-case-drift.md) | `DriftingFilesTest` |
| [A struct's field took the values of later rows](struct-field-shifted.md) | `ParquetValuesTest.aTaskMayStartAmongTheNullsOfAStructsField` |
| [A struct with the fields `e` and `E` was refused once a file lacked one](struct-fields-apart-by-case-are-refused.md) | `DriftingFilesTest.fieldsThatOneStructHasSideBySideAreNoSpellingsOfEachOther` |
| [The test kit dropped a row of each file that had no header](tester-drops-a-row-of-each-headerless-file.md) | `JobTesterTest.sortedLinesLeaveOutOnlyHeaders` |
| [Text in a file that was not sampled became a number](text-in-an-unsampled-file.md) | `DriftingFilesTest.textIsParsedOnlyForAColumnThatTheUserDeclared` |
| [A dictionary's entry that no row used failed the job](unused-category-fails-a-sound-file.md) | `ParquetValuesTest.onlyTheEntriesThatRowsUseMustFit` |
| [A byte order mark was missed](utf8-mark-under-encoding.md) | `RoundTripTest` |
| [An adopted file showed a dropped column's values under a renamed one](adopted-file-shows-a-dropped-column.md) | `OddOutsideTablesTest.anAdoptedColumnKeepsItsValuesUnderTheNameOfADroppedOne` |
| [A filter misses old dates in adopted files of Spark 2](filter-misses-old-dates-of-migrated-files.md) | `OddOutsideTablesTest.aFilterFindsTheDatesOfTheOldCalendar` |
| [A misspelled field of a ROW in JSON reads as null](misspelled-json-field-is-null.md) | `MisspelledFieldsTest` |
| [A query was refused for a JSON field that it did not use](unused-json-field-fails-a-top-n-subquery.md) | `MisspelledFieldsTest.soMayOneWhoseRowIsOnlyCountedOrCarried` |

### A location named the wrong files

These are globs, hidden files, outputs, and puts that raced.

| Bug | Test |
|---|---|
| [A thousand stray files turned a folder of outputs into a table of files](l50-stray-files-hide-a-folders-outputs.md) | `StoredOutputsTest` |
| [A glob or a folder that has lost its files reads outputs](empty-export-turns-a-glob-into-an-output.md) | `LocationsTest.aGlobWhoseLastFileHasGoneStillLeavesOutAnOutput` |
| [Braces read an old output beside a newer put](braces-read-an-old-output-with-a-new-put.md) | `BucketStateTest.aResultIsSeenBeforeALaterPutAmongManyOtherFiles` |
| [`SALES.CSV` beside `SALES.CSV.GZ` counted twice](compressed-copy-in-capitals-counts-twice.md) | `MisleadingFilesTest.aFileBesideItsCompressedCopyIsRefused` |
| [After a lost reply, a put sent its old file over a later put](earlier-put-resends-over-a-later-one.md) | `RacingPutsTest.anOvertakenPutSendsNoFileAgain` |
| [After an empty export, a table of files became the outputs in it](empty-export-turns-a-table-into-its-outputs.md) | `FilesTest.theLastFilesOfATableAreNotDeletedIfOutputsWouldTakeTheirPlace` |
| [A file that was named like a manifest broke `ls`](file-named-like-a-manifest-breaks-ls.md) | `FileNamesTest` |
| [A folder in braces lost its column, or its leading zeros](folder-column-in-braces-is-lost-or-mistyped.md) | `TableColumnsTest.aFolderInBracesGivesAColumnWithAllItsValues` |
| [The option `format` was applied to a published output](format-option-applied-to-an-output.md) | `PublishedFilesTest.anOutputHasItsOwnFormatAndCompression` |
| [A glob saw a put's files without its commit markers](glob-sees-a-puts-files-without-its-markers.md) | `BucketStateTest.aPutsFilesAreJudgedByItsOwnMarkers` |
| [`_other.txt` was left out of a table of `.txt` files](hidden-file-is-dropped-under-the-format-option.md) | `LocationsTest.aHiddenFileThatEndsAsItsTablesOthersDoNeedsAChoice` |
| [The parts of a killed put were never freed](killed-put-keeps-its-parts.md) | `AbandonedUploadsTest` |
| [A killed put kept its room in the log, and blocked its own repeat](killed-put-keeps-its-room-and-blocks-its-repeat.md) | `PutOrderTest` |
| [Killed puts made a put of other names wait for 35 minutes](killed-puts-hold-up-other-names.md) | `PutOrderTest.killedPutsOfOtherNamesGiveWayAfterAMinuteAndLiveOnesStay` |
| [A late forced delete removed a put's own new files, or a published output](late-forced-delete-takes-a-folder.md) | `MinioNodesTest.noLateTryOfADeleteTakesAFolderOfItsName` |
| [A put that had succeeded kept jobs from its folder](lost-end-of-a-put-holds-its-names.md) | `RacingPutsTest.aPutThatHasSucceededKeepsNoJobAwayThoughItsEndWasLost` |
| [`ls` failed if an output was removed meanwhile](ls-fails-beside-a-removal.md) | `LocationsTest.anOutputThatIsRemovedDuringAListingIsLeftOut` |
| [`_log_2027.csv` was skipped as a marker](names-like-markers.md) | `ManagedTablesTest.aNameThatOnlyStartsLikeAMarkerIsNotSkippedInSilence` |
| [An old manifest in braces or a glob read the newest version](old-version-in-a-glob-reads-the-newest.md) | `LocationsTest.anOldManifestIsThatVersion` |
| [An old version in braces was read with the newest version's columns](old-version-in-braces-gets-the-newest-columns.md) | `TableColumnsTest.anOldVersionHasItsOwnColumnsHoweverItIsNamed` |
| [A published output joined a table of files through its braces](output-joins-a-table-through-braces.md) | `LocationsTest.aManifestIsNotTakenForOneOfATablesJsonFiles` |
| [A name in braces that matched nothing was dropped](pruned-version-in-braces-gives-fewer-rows.md) | `LocationsTest.aNameThatMatchesNothingIsAnErrorUnlessItHasAWildcard` |
| [`put` left out files whose names it could not decode](put-drops-files-with-undecodable-names.md) | `FileNamesTest` |
| [A put from a pipe overwrote its data with nothing](put-from-a-pipe-stores-nothing.md) | `UnseenUploadsTest.aPipesBytesAreSentAgain` |
| [A put from a stalled pipe ignored SIGTERM](put-from-a-stalled-pipe-ignores-sigterm.md) | `UnseenUploadsTest.anInterruptEndsAPutFromAPipeThatHasStalled` |
| [A slow put landed among outputs, and hid them](put-lands-inside-a-published-output.md) | `RacingPutsTest.aSlowPutDoesNotLandAmongOutputs` |
| [A query of two tables saw half of one put](query-of-two-tables-sees-half-a-put.md) | `RacingPutsTest.aQueryOfTwoTablesSeesAllOfAPut` |
| [After `rm`, the output's path could never hold a file](removed-output-blocks-a-file-for-good.md) | `FileNamesTest.thePathOfARemovedOutputCanHoldAFile` |
| [A removed version could still be read by its manifest's key](removed-version-is-read-by-its-key.md) | `FilesTest.aVersionThatAnInterruptedRemovalLeftIsNotRead` |
| [`rm` of a folder of outputs said "removed", if the folder was once an output](rm-of-a-folder-says-removed-and-removes-nothing.md) | `CommandLineIT.aFolderOfOutputsThatWasOnceAnOutputIsNotSaidToBeRemoved` |
| [`rm` said that it had removed a file, which stayed](rm-says-it-removed-a-file-that-stays.md) | `CommandLineIT.aFileThatHasARemovedOutputsNameIsNotSaidToBeRemoved` |
| [`SELECT *` got one version's rows with another's columns](select-star-gets-new-rows-with-old-columns.md) | `RacingPutsTest.aTablesColumnsAndRowsAreOfOneVersion` |
| [A folder with its last slash was left out of braces](slash-in-braces-drops-a-folder.md) | `LocationsTest.aFolderCountsOnceHoweverItIsSpelled` |
| [A slow `put --replace` deleted part of a later put](slow-put-replace-deletes-a-later-put.md) | `RacingPutsTest.aSlowReplacementDeletesNothingOfALaterPut` |
| [Dead files of a Spark stream, a Hive table or a Paimon table were counted](stream-json-partition.md) | `ManagedTablesTest` |
| [A table's options changed the values of a published output](table-options-rewrite-published-outputs.md) | `PublishedFilesTest.optionsForTextApplyOnlyWhereTextIsReadAsAnotherType` |
| [Two puts at once both succeeded, and left a doubled or mixed table](two-puts-at-once-mix-their-files.md) | `RacingPutsTest.ofTwoReplacementsAtOnceTheTableHoldsOne` |
| [Two stars inside a name swallowed the slash after them](two-stars-swallow-a-slash.md) | `LocationsTest.twoStarsTakeTheirSlashWithThemOnlyIfTheyAreAWholeName` |
| [An output whose name starts with `_` was left out of its table](underscore-output-silently-left-out.md) | `LocationsTest.anOutputIsNotHiddenByItsName` |
| [A compressed copy that was put during a large listing counted twice](copy-put-during-a-listing-counts-twice.md) | `LargeTablesTest.aCopyThatIsPutDuringTheListingIsSeenBesideTheLastFileOfARun` |

### The store failed in a way that was not expected

Most are MinIO with nodes down.

| Bug | Test |
|---|---|
| [`expire_snapshots` hung on a full store](expiry-cannot-free-a-full-store.md) | `ReserveTest` |
| [If an output's newest manifest was lost, readers took the version before it](l24-lost-manifest-brings-back-an-older-version.md) | `JobLifecycleTest.anOutputWhoseNewestManifestIsLostIsNotReadAsAnEarlierVersion` |
| [A cancelled job kept the store full for eleven minutes](cancelled-job-keeps-the-store-full.md) | `UnfinishedUploadsTest` |
| [A MinIO node that died during `put --replace` brought deleted rows back](cut-off-delete-comes-back-on-minio.md) | `CutOffChangeTest` |
| [A damaged newest manifest failed `ls` of the whole folder](damaged-manifest-fails-ls.md) | `LocationsTest.aDamagedNewestManifestIsNamedAndTheRestIsListed` |
| [An object that the store could not read was never computed again](damaged-object-on-minio-is-never-recomputed.md) | `DamageTest.anObjectWhoseFileIsCutShortIsLostAndNoOutage` |
| [A damaged old manifest stopped every prune and `rm`](damaged-old-manifest-blocks-prune.md) | `ManifestsTest.aDamagedOldVersionIsPrunedWithItsData` |
| [A reply that was damaged in transit gave a wrong sum](damaged-reply-gives-a-wrong-sum.md) | `DamageOnTheWayTest` |
| [On MinIO, an empty `app.log.1` made its table unreadable](empty-rotated-log-blocks-a-table-on-minio.md) | `FolderMarkersTest` |
| [On five MinIO nodes, two that were down hid stored files](five-minio-nodes-hide-files-from-a-query.md) | `MinioNodesTest` |
| [A put to a full MinIO blamed a lost upload](full-minio-is-called-a-lost-upload.md) | `MisbehavingServerTest.aPartThatIsNeverTakenFailsWithTheStoresAnswer` |
| [A disk that had finished healing counted as healing for good](healed-disk-counts-as-healing-for-good.md) | `MinioFoldersTest.aDiskThatHasFinishedHealingIsSound` |
| [A healing MinIO node passed a listing that was just refused](healing-minio-node-passes-a-doubted-listing.md) | `HealingNodeTest` |
| [On MinIO, a late write could destroy a manifest](k11-minio-skips-a-condition.md) | `MinioNodesTest.aRepeatedWriteDoesNotDestroyAnObjectThatLacksAReadQuorum` |
| [A dead MinIO node's lock on a marker stopped publishing for 95 s](k17-dead-minio-node-holds-up-publishing.md) | `VouchingTest.aMarkerWhoseKeyIsLockedIsPassedOverAndDoesNoHarmWhenItLands` |
| [A rolling restart of MinIO failed a large `put`](k20-rolling-restart-fails-a-put.md) | `MinioNodesTest.anUploadThatARollingRestartLeavesOnTooFewDisksIsLost` |
| [On MinIO, a file hid a folder of its name](k3-minio-file-hides-a-folder.md) | `MinioContractTest.aListingInWhichAFileHidesAFolderIsRefused` |
| [On MinIO, an expired file failed a job whose key may not read the bucket's rules](k31-expired-file-fails-a-limited-key.md) | `MinioContractTest.aKeyThatMayNotReadTheRulesListsNoExpiredObject` |
| [A silent or destroyed MinIO node was said to stall writes for 47 s](k32-silent-minio-node-stalls-writes.md) | None, since it did not show |
| [A job whose manifest the store refused stayed sealed for ever](k34-refused-manifest-outlives-deadline-and-cancel.md) | `RefusedPathsTest` |
| [Nothing checked that MinIO syncs](k4-minio-that-does-not-sync.md) | `MinioContractTest.aNodeThatDoesNotSyncIsNamed` |
| [On MinIO, large output that could not be read was published](k7-large-damaged-output-is-published-on-minio.md) | `MinioContractTest.anObjectWithTooFewSoundShardsIsLostAndNoOutage` |
| [A listing by a MinIO node with two disks showed deleted files (K19)](listing-on-two-disks-shows-deleted-files.md) | `MinioNodesTest.aDeletedFileIsNotListedWhileTwoNodesAreDown` |
| [`ls` failed while one of four MinIO nodes was down](ls-fails-with-one-minio-node-down.md) | `MinioNodesTest.theBucketIsListedWholeWhileItsKeeperIsDown` |
| [On MinIO, files under `a__XLDIR__/` vanished](minio-hides-xldir-names.md) | `FileNamesTest` |
| [On MinIO, a killed put's late completion undid a later put](minio-late-put-is-not-aborted.md) | `RacingPutsTest.aLateCompletionIsFencedThoughStorageDoesNotListItsUpload` |
| [Leftovers of deleted files cut a listing short on MinIO](minio-leftovers-cut-a-listing-short.md) | `MinioNodesTest.aShortNameWhoseKeeperIsDownIsListedWholeOrRefused` |
| [On MinIO, a table with `web/` and `web-eu/` lost files](minio-listing-ends-early.md) | `MinioContractTest.aFolderThatSortsJustBeforeAnotherDoesNotEndAListing` |
| [On MinIO, `put --replace` succeeded and deleted rows were still counted](minio-replace-keeps-deleted-files.md) | `MisbehavingServerTest.severalNodesGetNoBatchSinceTheyWouldAcknowledgeOneThatFewDisksGot` |
| [Two nodes of a new MinIO store could not start alone, which failed a test](minio-first-start-leaves-disks-apart.md) | `MinioNodesTest` |
| [One failed disk of four kept MinIO from starting](one-failed-disk-keeps-minio-from-starting.md) | `MinioFoldersTest.aFailedDiskKeepsNoneFromStarting` |
| [With one endpoint, MinIO left an erasure set out of a listing](one-minio-process-hides-an-erasure-set.md) | `MisbehavingServerTest.aListingCountsOnlyAtANodeThatCanReadEveryErasureSet` |
| [`rm` was refused for want of the space that it would free](rm-is-refused-when-outputs-fill-the-disk.md) | `JobLifecycleTest.aNearlyFullDiskRefusesNewJobsButFinishesAcceptedOnes` |
| [A MinIO disk that was over half full never healed once it was set aside](set-aside-copy-fills-its-disk.md) | `MinioFoldersTest.anOldDiskThatHasNoRoomToHealIsLeftAsItIs` |
| [A put that moved at 130 KB/s was cut off and sent again](slow-put-is-cut-off.md) | `MisbehavingServerTest.aWriteThatMovesSlowlyBehindALargeBufferIsSentOnce` |
| [The bundled store took an append for an overwrite](store-takes-an-append-for-an-overwrite.md) | `AwsClientsTest.whatWouldBeIgnoredIsRefused` |
| [On Ceph, an abort destroyed a manifest that was acknowledged (L18)](l18-ceph-abort-destroys-a-manifest.md) | `OtherStoresTest.writersOfOneManifestAbortNoUploadOfItUnlessTheStoreIsMinio` |
| [Damage on the bundled store's disk went unnoticed in some files (L26)](l26-rot-in-bytes-with-no-checksum.md) | `DamageTest.rotInAnotherToolsFileIsAnError` |
| [A MinIO that did not sync passed unchecked if the key could not ask](l31-minio-may-not-sync-unchecked.md) | `MinioContractTest.aKeyThatMayNotAskWhetherNodesSyncIsRefused` |
| [A query was refused just after a MinIO node had come back](query-is-refused-as-a-minio-node-returns.md) | `MinioDisksTest` |
| [Erased rows stayed in a scratch bucket that had been shut](shut-scratch-bucket-keeps-erased-rows.md) | `ScratchUseTest` |

### Rights were judged on the wrong user, table or moment

This includes errors and counts that told of hidden rows.

| Bug | Test |
|---|---|
| [One follower's wrong note locked a user out of the whole cluster](one-followers-copy-locks-a-user-out.md) | `UsersTest` |
| [A copy of `users` that stalled inside a line cancelled sound jobs](cut-off-users-copy-cancels-sound-jobs.md) | `UsersTest` |
| [A query of no table hid its errors from its own user](query-of-no-table-is-concealed.md) | `TrinoClientsTest.aQueryTimeoutEndsOnlyWhatOutlastsIt` |
| [A materialized view's head told which hidden files it had read](a-views-head-lists-its-parts.md) | `HiddenValuesTest.noAnswerDependsOnAHiddenValue`, `HeadsTest` |
| [The answer to a cancel showed what a view hides](cancel-shows-what-a-view-hides.md) | `HiddenValuesTest.noAnswerDependsOnAHiddenValue` |
| [A job kept the rights of an administrator who had been demoted or removed](demoted-administrators-job-keeps-its-rights.md) | `UsersTest` |
| [An error quoted a value that its user had lost the right to read](error-quotes-a-value-hidden-since-the-submit.md) | `RunningRightsTest` |
| [A user who could only append overwrote any row](insert-right-overwrites-rows.md) | `HiddenValuesTest.noPartOfAStatementChangesTheRest` |
| [The bytes that a query read told a value in a row that a view hides](l58-bytes-read-tell-a-hidden-rows-value.md) | `HiddenValuesTest.noAnswerDependsOnAHiddenValue` |
| [A user kept his access after a REVOKE, through a grant that he had passed on](l59-revoke-leaves-passed-on-grants.md) | `PassedOnGrantsTest` |
| [A new user got the tables of a role, or of someone who had left](l60-new-user-inherits-a-names-rights.md) | `HiddenValuesTest.aNewUserTakesOverANameOnlyIfTheOperatorSaysSo` |
| [A trusted user's profile could read every bucket of a shared MinIO](l62-a-profiles-key-reads-every-bucket.md) | `KeyReachTest` |
| [Roles served other machines without TLS](l70-tokens-cross-the-network-in-the-clear.md) | `GatewayLimitsTest.noRoleServesTheNetworkInTheClearUnlessItIsTrusted` |
| [A query that was admitted after a refresh read the rows of a dropped table](l71-late-submit-reads-a-views-closed-rows.md) | `RowOriginsTest` |
| [Tables that swapped names in mid-refresh swapped the rights on stored rows](l72-swapped-names-swap-the-rights-on-stored-rows.md) | `RowOriginsTest` |
| [A materialized view of another showed a dropped table's rows](l73-outer-view-shows-a-dropped-tables-rows.md) | `RowOriginsTest` |
| [A user with no rights spent the key of another user's load](l74-anyone-spends-anothers-key.md) | `SharedKeysTest` |
| [The planning of an overwrite told a table's values to a user with no SELECT](overwrite-tells-values-without-select.md) | `HiddenValuesTest.aReaderChangesNothing` |
| [A REVOKE missed a job whose table had been replaced](revoke-misses-a-job-whose-table-was-replaced.md) | `RunningRightsTest` |
| [A semicolon before BEGIN let any user run a transaction through a gateway](semicolon-lets-a-gateway-run-a-transaction.md) | `HiddenValuesTest.aGatewayRunsNoTransaction` |
| [A plan told of rows that its user could not read](rights-judged-after-planning.md) | `TrinoClientsTest.eachRightIsDeniedToTheWrongUser` |
| [Dropping a table opened the rows that a view had stored from it](drop-opens-stored-rows.md) | `StoredRowsRightsTest`, `StoredRowsTest` |
| [A REVOKE in another letter case did nothing](revoke-in-another-case-does-nothing.md) | `TrinoClientsTest.aTeamOwnsASchemaThroughARole` |
| [`up` started MinIO with a key whose name everyone knows](k5-minio-key-named-mayfly.md) | `MinioTest` |
| [One analyst could take another's folder of printed results](printed-folder-is-taken-over.md) | `StoredOutputsTest.theFolderOfPrintedResultsBelongsToTheAnalystThatItNames` |
| [One byte that was not UTF-8 kept a removed administrator's token alive](removed-user-keeps-access.md) | `UsersFileTest` |
| [Copying the `users` file failed other users' writes, which then committed](copying-the-users-file-fails-writes-that-commit.md) | `UsersFileTest.aFileThatIsCutAnywhereWhileItIsCopiedRefusesAndPromotesNobody` |
| [A dropped role's grants and tables went to whoever had or took its name](dropped-roles-rights-go-to-its-names-next-holder.md) | `RoleNamesTest` |
| [A new cluster in an old folder kept the old one's leavers](new-cluster-keeps-the-old-ones-leavers.md) | `FolderTest.aNewClusterInAnOldFolderKnowsNoLeavers` |
| [A schema's owner was denied a refresh if nothing had changed](schema-owners-refresh-is-denied-if-nothing-changed.md) | `RightsTest.aSchemasOwnerMayRefreshAViewThatHasNotChanged` |
| [A failover, a restart or a typo let a removed user's jobs go on](failover-skips-the-cancel-of-a-removed-users-jobs.md) | `UsersTest` |
| [A scheduler that was down gave a leaver's rights to a new user of that name](scheduler-that-was-down-notes-no-leaver.md) | `UsersTest` |
| [An untrusted user's next try was not checked against the one before](untrusted-users-next-try-is-unchecked.md) | `GatewayOutcomeTest` |
| [An attached table stayed its creator's, and a schema's grant option did not reach one](attached-table-stays-its-creators.md) | `AttachedReadsTest` |
| [`accept-loss` made the administrator the user of a table's upkeep](accept-loss-takes-over-a-tables-upkeep.md) | `DeclaredUpkeepTest` |

### A table's history, definition or stored parts were misjudged

| Bug | Test |
|---|---|
| [Four kinds of sound Iceberg table were refused](sound-iceberg-tables-were-called-damaged.md) | `ReworkedOutsideTablesTest` |
| [Plain inserts made ALTER TABLE and COMMENT fail](inserts-make-alter-table-fail.md) | `ExactWritesTest` |
| [A roll-back of one insert also undid the inserts that shared its snapshot](l12-roll-back-undoes-a-shared-snapshot.md) | `OffersTest`, `GroupsTest` |
| [A reader's failed job kept erased rows in the bucket](l64-readers-failed-job-keeps-erased-rows.md) | `RunningRightsTest` |
| [A refresh stored nulls for a JSON key that no file had](l7-refresh-reads-a-missing-json-key-as-null.md) | `RefreshTest` |
| [Another engine's cut list of manifests read as a shorter table](l8-cut-list-of-manifests-reads-as-fewer-rows.md) | `OutsideTablesTest` |
| [A scheduler's crash failed a queued job whose table had been dropped](l80-restart-fails-a-queued-reader-of-a-dropped-table.md) | `RunningRightsTest` |
| [An overlapping refresh turned a view's clock back](overlapping-refresh-turns-the-clock-back.md) | `NewerWorkTest` |
| [INSERT OVERWRITE ... PARTITION left the rows of a partition that a transform makes](overwrite-of-a-named-day-leaves-its-old-rows.md) | `ExactWritesTest` |
| [INSERT OVERWRITE ... PARTITION refused some whole partitions](overwrite-refuses-some-whole-partitions.md) | `ExactWritesTest` |
| [INSERT OVERWRITE of one day deleted every day once the partitioning was removed](overwrite-wipes-files-of-an-earlier-partitioning.md) | `ExactWritesTest` |
| [A refresh and a resume gave the rows of another engine's table that had been dropped](refresh-misses-a-rebuilt-iceberg-table.md) | `RefreshTest` |
| [A refresh could reuse parts that workers of another build had computed](refresh-reuses-parts-of-another-workers-build.md) | `RefreshTest` |
| [Removing one day's duplicates conflicted with the writers of another day](removing-a-days-duplicates-conflicts-with-other-days.md) | `ChangesTest` |
| [$files and $partitions failed once a partition column was replaced by one of the same name](reused-partition-name-breaks-files-and-partitions.md) | `HistoryTest` |
| [A table could not be rolled back once a partition column had taken an earlier column's name](roll-back-is-refused-after-a-column-was-replaced.md) | `HistoryTest` |
| [A roll-back did not undo a DROP COLUMN](roll-back-leaves-a-dropped-column-dropped.md) | `HistoryTest` |
| [A query as of a past time answered differently when it was repeated](time-travel-answers-differently-when-repeated.md) | `ExactWritesTest` |
| [After a roll-back and an expiry, FOR TIMESTAMP AS OF denied snapshots that were kept](time-travel-misses-a-kept-snapshot-after-a-roll-back.md) | `HistoryTest` |
| [FOR TIMESTAMP AS OF showed half of a transaction](time-travel-shows-half-a-transaction.md) | `HistoryTest` |
| [A transaction's later statements read only the folders that its first one needed](transaction-reads-only-its-first-statements-folders.md) | `RandomTransactionsTest` |
| [A query failed if its table was replaced as it was planned](query-fails-beside-a-replace.md) | `DefinitionsTest.aQueryWhoseTableIsReplacedAsItIsPlannedIsPlannedAgain` |
| [A transaction of inserts doubled other jobs' rows](transaction-doubles-its-riders.md) | `OffersTest.aTransactionOfAppendsReportsTheOffersThatItTakes` |
| [A second expiry after a roll-back deleted live files](expiry-after-a-roll-back-deletes-live-files.md) | `UpkeepTest.aBranchThatHasLostItsRootTakesNoLiveFileWithIt` |
| [A fixed(n) column makes another engine's table look damaged](fixed-column-makes-a-sound-table-look-damaged.md) | `OddOutsideTablesTest.aFixedColumnIsReadAsBytes` |
| [Time travel finds no nulls in a column that was later made required](time-travel-misses-nulls-of-a-column-made-required.md) | `OddOutsideTablesTest.anOldSnapshotHasNullsInAColumnThatIsNowRequired` |
| [A refresh failed on a product that its CASE leaves out](view-fails-on-a-product-that-its-case-guards.md) | `RefreshTest.unlessAConditionLeavesItOut` |
| [A materialized view summed products that overflow in its query](view-hides-the-overflow-of-a-product.md) | `RefreshTest.aProductThatOverflowsFailsARefreshAsItDoesTheQuery` |
| [A refresh failed where its query did not, once a partial sum passed 38 digits](partial-sum-fails-only-the-refresh.md) | `RefreshTest.aPartialSumMayPassTheDigitsOfTheTotal` |
| [A refresh said that no worker runs, after workers had listed its files](refresh-says-no-worker-runs.md) | None |
| [A manifest that stores an int as a long failed every scan](ints-stored-as-longs-fail-a-scan.md) | `IntegerWidthsTest` |
| [Delete files of an earlier partitioning got an overwrite refused](old-delete-files-get-an-overwrite-refused.md) | `AttachedWritesTest` |

### The log lost its majority, its order or its disk

| Bug | Test |
|---|---|
| [One of three schedulers that had lost its disk made a second majority with a replaced one](emptied-member-counts-a-replaced-one.md) | `TwoMajoritiesTest.oneOfThreeThatHasForgottenAReplacementMakesNoMajorityWithTheOldMember` |
| [Among three schedulers, an override was granted to an empty folder](l20-override-of-an-empty-disk-loses-a-job.md) | `OperatorTest.anEmptyFolderGetsNoOverrideButJoinsOnceTheThirdIsReplaced` |
| [Putting the schedulers' current folders back one at a time erased them](current-logs-put-back-in-turn-are-erased.md) | `TwoHistoriesTest.currentFoldersThatReturnOneAtATimeAreKeptAndWin` |
| [One member's damaged segment left three with no leader](damaged-segment-hangs-three-members.md) | `DiskTest.aDamagedOlderSegmentStopsTheStartAndIsNamed` |
| [A crash as the log began a segment failed the next start](empty-new-segment-fails-the-start.md) | `DiskTest.aSegmentThatWasOnlyJustCreatedDoesNotStopTheStart` |
| [A power cut could lose a new segment, and a failed write of the configuration was ignored](k12-new-segment-is-not-synced.md) | `DiskTest.aNewSegmentsFolderIsSyncedBeforeItsEntriesAreAcknowledged` |
| [A lone member took damage for a torn write, and cut off acknowledged entries](k13-damage-is-taken-for-a-torn-write.md) | `DiskTest.aLoneMemberCutsOffNothingThatItAcknowledged` |
| [A large log entry on a slow link deposed one leader after another](large-checkpoint-on-a-slow-link-deposes-every-leader.md) | `GivingWayTest.butNotOneWhoseEntryIsStillCrossingASlowLink` |
| [A leader whose disk hung kept leading, and the cluster stood still](leader-with-a-hung-disk-keeps-leading.md) | `GivingWayTest` |
| [A member with an old disk waited for ever after another had moved away and back](old-disk-undoes-a-move-back.md) | `OperatorTest.anOldDiskLearnsThatAMemberHasMovedBack` |
| [One member's folder from before a restore dropped acknowledged jobs, or left no leader](old-member-drops-acknowledged-jobs.md) | `TwoHistoriesTest` |
| [An override during growth, or a replacement that two missed, could make two leaders](override-during-growth.md) | `TwoMajoritiesTest` |
| [A deposed leader's entry could replace an acknowledged one](two-batches-at-once.md) | `PeerRequestsTest` |
| [A member that closed its log while it loaded a snapshot hung](a-close-during-a-snapshot-hangs.md) | `PeerRequestsTest` |
| [A leader sent entries that had never been committed](overruled-entries-are-sent.md) | `OverruledEntriesTest` |
| [A space in the address of `member replace` kept a healthy scheduler from starting](replace-with-a-space-stops-a-member.md) | `OperatorTest.anAddressThatCouldNotBeReadBackIsRefused` |
| [A replaced member was let back in by members that had lost their disks](replaced-member-is-let-back-in.md) | `OperatorTest.aMemberIsReplacedAtANewAddressAndTheOldOneIsKeptOut` |
| [A member that was sent two snapshots in a row skipped the entries between them](second-snapshot-makes-a-member-skip-entries.md) | `LogMachineTest.aMemberStopsRatherThanSkipEntries` |
| [Silent connections could keep members off the log's port](silent-connections-fill-the-logs-port.md) | `PortTest.silentStrangersDoNotFillThePort` |
| [An emptied disk blocked the repeat of `member grow`](emptied-disk-blocks-a-repeated-growth.md) | `GrownClusterTest.aGrowthThatWasCutShortIsRepeatedAfterTheLossOfADisk` |
| [Members warned "Failed to take a snapshot within timeout"](false-timeout-of-a-snapshot.md) | None |
| [After a power cut, a lone scheduler could take damage for a torn write](l21-lone-scheduler-forgets-what-it-acknowledged.md) | `DiskTest.aLoneMemberSyncsItsNoteOfTheLastAcknowledgedEntry` |
| [A member that died as the cluster grew was said to stop it until its return](l81-member-dies-as-the-cluster-grows.md) | `GrowthTest.aMemberThatDiesAsTheOthersGrowCanBeReplaced` |
| [Only the leader's disk reserve refused jobs](only-the-leaders-reserve-refuses-jobs.md) | `DiskTest.aLeaderReportsThatAMajorityIsShortOfRoom` |
| [A scheduler that was replaced under its own host name was never shut out](replacement-under-the-same-name-has-two-votes.md) | `TwoMajoritiesTest` |
| [A restarted scheduler stayed alive and silent](restarted-scheduler-stays-silent.md) | `CarriersTest` |
| [With TLS and two of five machines gone, a replacement stops the cluster](tls-replacement-of-two-of-five-stops-the-cluster.md) | `MemberTest.aReplacementThatNotAllHaveHeardOfGetsItsCertificateAndEveryStep` |

### An operator's command or report was wrong

| Bug | Test |
|---|---|
| [The access log showed a try's heading before its SQL](access-log-shows-a-trys-heading.md) | `GatewayFaultsTest.realClientsLoseAndDoubleNothingThroughKilledGatewaysAndAKilledLeader` |
| [After growth, a TLS cluster's folder worked only at its old path](grown-tls-folder-cannot-move.md) | `PrivateFilesTest` |
| [Another build with older times ran the first one's cached classes](l44-older-build-runs-cached-classes.md) | `ScriptTest.aStartUpCacheIsUsedOnlyWithTheJarsThatItWasTrainedOn` |
| [The steps of a replacement with TLS left out the gateways](tls-replacement-leaves-gateways-behind.md) | `MemberTest.aReplacementThatNotAllHaveHeardOfGetsItsCertificateAndEveryStep` |
| [With `logs/` as a link, commands in a copy still acted on the original](copy-with-linked-logs-acts-on-the-original.md) | `FolderTest.aProcessBelongsToItsFolderUnderAnyNameAndToNoCopy` |
| [`doctor` said that a scheduler followed while it was cut off](doctor-passes-a-cut-off-member.md) | `CommandLineIT.aSchedulerThatReachesNoOtherIsNotSaidToFollow` |
| [`doctor` passed a MinIO disk that was full, healing or dead](doctor-passes-a-full-or-healing-disk.md) | `MinioDisksTest.aDiskInTroubleIsNamed` |
| [`up`, `put` and `down` in a copy of a running cluster's folder acted on the original](down-in-a-copy-stops-the-original.md) | `FolderTest` |
| [`down` and `stop` waited ten minutes behind a suspended `up`](down-waits-behind-a-suspended-up.md) | `CommandLockTest` |
| [An interrupted first `up` left a folder that asked for a backup](interrupted-first-up-blocks-its-folder.md) | `RacingStartsTest.aFirstUpThatIsInterruptedLeavesAWholeCluster` |
| [A stale start-up cache ran the command's old classes](stale-start-up-cache-runs-old-classes.md) | `ScriptTest.aStartUpCacheIsUsedOnlyWithTheJarsThatItWasTrainedOn` |
| [A start-up cache from another kind of processor could crash a worker](k45-start-up-cache-from-another-processor.md) | `WorkerIT.theImagesEntryPointTrainsACacheAndStartsFromItWithNoOldFiles` |
| [A late line in a scheduler's log hid why it had not started](late-log-line-hides-why-a-start-failed.md) | `NodeProcessTest.aProgramsOwnLastWordIsTheCauseThoughAThreadLogsAfterIt` |
| [A locale that is not installed changed the arguments](missing-locale-changes-parameters.md) | `CommandLineIT.anArgumentIsReadAsUtf8OrRefused` |
| [One storage folder that was a mount point kept the cluster down](mounted-disk-cannot-be-set-aside.md) | `MinioFoldersTest.theFolderOfAnOldDiskStaysInPlace` |
| [A second host in the same folder deleted the first one's sandboxes](second-host-deletes-sandboxes.md) | `HostsTest.aSecondHostInTheSameFolderIsRefused` |
| [A second outage of storage was neither shown nor counted](second-outage-is-not-shown.md) | `WaitsTest.oneOutageIsNotTakenForTheStoresUsualSpeed` |
| [Two starts of one node left a process that `down` missed](two-starts-leave-a-node-that-down-misses.md) | `RacingStartsTest` |
| [`up` left no room to replace a frozen worker](up-leaves-no-room-for-a-frozen-worker.md) | `RoomForLostWorkersTest` |
| [An `up` that `down` overtook said "ready" and exited 0](up-that-down-overtakes-says-ready.md) | `RacingStartsTest.theLastCheckOfUpWaitsForADownThatHasOvertakenIt` |
| [`user add` lost the token if the profile could not be written](user-add-loses-the-token.md) | `CommandLineIT.aTokenIsPrintedEvenIfItsProfileCannotBeWritten` |
| [A `start` that waited for another node kept `up` from starting that node](waiting-start-blocks-up-and-down.md) | `RacingStartsTest.aStartThatWaitsForAnotherNodeLetsUpStartThatNode` |
| [The access log left out what was denied](l67-access-log-omits-denials.md) | `UntrustedUsersTest.aDenialIsRecordedWithItsUser` |
| [A failed training of the workers' cache was not repeated](l98-failed-training-is-not-repeated.md) | `PreparationTest` |
| [A plain `up` after a reboot dropped `--set` and `--worker-sizes`](plain-up-drops-options.md) | `UpAgainTest` |

### A rewrite or a fast path changed the answer or its cost

| Bug | Test |
|---|---|
| [An INSERT of a UNION dropped rows whose doubles round to the same REAL](insert-of-a-union-loses-rows-that-round-alike.md) | `ExactWritesTest` |
| [A MERGE that only inserts made every pair of matching rows](insert-only-merge-pairs-every-match.md) | `ExactWritesTest` |
| [A large join with one column in two equalities changed that column's values](large-join-on-a-repeated-key-changes-its-keys.md) | `CompactorTest`, `FastPathsTest` |
| [UPDATE and MERGE gave rows the arrays of others, and DELETE removed the wrong rows](update-gives-rows-the-arrays-of-others.md) | `SurvivingRowsTest`, `FastPathsTest` |
| [UNNEST failed on rows that the WHERE drops](where-does-not-guard-unnest.md) | `GuardsTest` |
| [A checkpoint overwrote states that a join was still reading](checkpoint-overwrites-yielded-states.md) | `FinalAggregationTest` |
| [The guard of a subquery ran its condition on rows that the query excludes](case-guard-runs-its-condition-on-every-row.md) | `GuardsTest.aGuardFailsOnlyWhereItsCaseDoes` |
| [`coalesce` did not guard a subquery](coalesce-does-not-guard-a-subquery.md) | `GuardsTest.caseGuardsASubquery` |
| [A value subquery on a JSON equality repeated its outer row](correlated-json-equality-repeats-rows.md) | `SemanticsTest` |
| [`orderBy(descending).first(n)` gave the least rows](first-after-orderby-ignores-the-order.md) | `RepeatedStepsTest.firstTakesTheOrderThatCameBefore` |
| [A subquery under GROUP BY read the wrong value for the key of a FULL join](full-join-key-in-a-grouped-subquery.md) | `NamesAndLabelsTest.subqueries` |
| [A constant grouping key replaced every equal constant](grouped-constant-replaces-other-constants.md) | `NamesAndLabelsTest` |
| [A guard emptied a count, and the subquery then divided by it](guard-empties-a-count-and-divides-by-zero.md) | `GuardsTest.caseGuardsASubquery` |
| [After a join with hot keys, a group came out twice](hot-keys-split-groups-in-two.md) | `HotKeysTest.aGroupStaysWholeWhenOnlyItsRareKeysAreFew` |
| [Each use of Java's `first(n, order)` could pick other rows among ties](java-first-picks-other-rows-in-each-use.md) | `RepeatedStepsTest.everyUseOfFirstHasTheSameRowsAmongTies` |
| [`partitioned()` made a join compare every pair](join-override-drops-the-equality.md) | `LargePlansTest.aJoinKeepsItsEqualityUnderAnOverride` |
| [A long WITH query that was used twice read folders that both uses excluded](long-with-query-reads-excluded-folders.md) | `SharingTest` |
| [A random function whose dataflow was used twice mixed two runs](random-map-used-twice-mixes-two-runs.md) | `RepeatedStepsTest.aFunctionThatIsUsedTwiceRunsOnce` |
| [A constant key of a subtotal was no longer null inside expressions](rollup-of-a-constant-is-not-null-in-totals.md) | `NamesAndLabelsTest` |
| [A dataflow with a function below it lost its filters when it was used twice](shared-function-step-loses-its-filters.md) | `RepeatedStepsTest.filtersStillReachTheStepsAboveASharedFunction` |
| [A shared scan read a column from folders that its filter excluded](shared-scan-reads-folders-that-a-filter-excludes.md) | `SharingTest.aColumnIsNotReadInFoldersThatItsUseLeavesOut` |
| [`WHERE` did not try plain comparisons first](where-does-not-try-plain-comparisons-first.md) | `GuardsTest.aFilterTriesPlainComparisonsFirst` |
| [An INSERT of an UNNEST gained rows](insert-of-an-unnest-gains-rows.md) | `AssignmentsTest.theCheckAddsNoRowToAnUnnest` |
| [A write of the elements of an UNNEST failed](insert-of-unnested-elements-is-refused.md) | `StoredQueriesTest` |

### A statement had two outcomes

One client was told that it had failed or ended, while another try could still commit.

| Bug | Test |
|---|---|
| [A statement was shown as failed, and a later `wait` committed it](c17-failed-statement-commits-on-wait.md) | `OneOutcomeTest` |
| [`cancel` missed the try after a conflict](cancel-misses-the-try-after-a-conflict.md) | `OneOutcomeTest` |
| [Ending `mayfly sql` cancelled a write that a gateway ran](ending-the-command-cancels-a-gateway-write.md) | `GatewaySqlIT.endingTheCommandCancelsAQueryButNotAWrite` |
| [A keyed write that was reported as failed committed later](failed-keyed-write-commits-later.md) | `GatewayOutcomeTest` |
| [A cancel through a gateway was ignored just after a conflict](gateway-cancel-after-a-conflict-is-ignored.md) | `GatewayOutcomeTest` |
| [A repeat that joined a running job was not reported as one](joined-repeat-says-it-did-the-work.md) | `GatewayOutcomeTest` |
| [While storage was silent, `wait` reported success with no warning](l23-lost-result-shows-as-succeeded.md) | `LostHistoryTest.waitWarnsWhileStorageCannotConfirmAResult` |
| [A second `wait` ran a statement that the first had settled](later-wait-runs-a-settled-statement.md) | `OneOutcomeTest` |
| [A repeated `resume` failed while its statement committed](repeated-resume-fails-while-its-statement-commits.md) | `RacingDriversTest` |
| [`wait` made no next try for a detached Java append](wait-never-retries-a-detached-java-append.md) | `OneOutcomeTest` |
| [`wait` reported a committed statement as failed](wait-says-failed-while-the-command-commits.md) | `OneOutcomeTest` |
| [A write exited with "the bucket is older", and committed later](write-refused-for-an-old-bucket-commits-later.md) | `OneOutcomeTest` |
| After `accept-loss` on a log that held only a write's reservation, a gateway whose planner failed on a repeated request reported that committed write as failed | `SettledKeysTest` |
| [An `rm` that was refused removed the output later](refused-rm-removes-the-output-later.md) | `ClosedTriesTest.aLateCopyOfARefusedRemovalOrSubmitGetsTheSameRefusal` |
| [Overlapping sends of one key were all told that they were repeats](every-send-is-told-that-it-is-a-repeat.md) | `GatewayOutcomeTest.aSendThatHasJoinedIsNoRepeatIfALateCopyOfItDidTheWork` |
| [A resume was refused, and a later one committed](refused-resume-and-a-later-one.md) | `NewerWorkTest.aResumeThatIsRefusedWhileItsTableIsAwaySaysThatALaterOneMayCommit` |
| [A statement that meets a conflict with no client stayed queued](statement-with-no-client-stays-queued.md) | `StatementLineTest.aStatementThatNobodyPlansAgainEndsAtItsDeadline` |

### Two releases disagreed

| Bug | Test |
|---|---|
| [The way back from a restored log of 0.4.0 lost every table](restored-log-of-0.4.0-loses-every-table.md) | `RestoresTest.aLogWithNoCatalogIsNoticedThoughItsMarkersAgree` |
| [A lost job of 0.3.0 showed as succeeded](better-backup-keeps-a-lost-job-succeeded.md) | `ChangedDiskTest.oneThatLeftNoReceiptIsUnverifiedOnceItsRivalWasPruned` |
| [A 0.4.0 scheduler among those of 0.3.0 said "Index 5 out of bounds"](scheduler-among-older-ones-gives-no-reason.md) | None now: the handshake refuses any member from before levels |
| [After a trial of the new version, a later upgrade skipped the check for unfinished jobs](second-upgrade-skips-the-check.md) | `UpgradeCheckTest` |
| [After an upgrade, the copy of what 0.3.0 had staged dropped a later append](upgrade-loses-the-base-of-a-staged-append.md) | `RetriedAppendTest` |
| [One failed job in a log of 0.2.0 made the upgrade lose later jobs](upgrade-replays-ended-jobs-as-unfinished.md) | `UpgradeTest.anOlderReleaseMustGoByWayOfTheLast` |
| [The upgrade took an append that storage had lost under 0.3.0 for applied](upgrade-takes-a-lost-append-for-applied.md) | `RetryModelTest` |
| [After going back to 0.5.0, a roll-back into a group left keys spent without their rows](going-back-repeats-a-rolled-back-key.md) | `OffersTest.oneHeadTakesEveryOfferThatStillSuitsTheTable` |
| [A view that 0.6.0 made was stale after going back to 0.5.0](new-view-is-stale-after-going-back.md) | `TrinoDialectTest.aViewCanBeSpelledSoThatBothReleasesGiveItTheSameColumns` |
| [After an upgrade from 0.5.0, a plain `up` still dropped the cluster's options](upgraded-cluster-forgets-its-options.md) | `UpAgainTest` |
| [An upgrade locked out a user who was added after going back](second-upgrade-locks-out-a-user.md) | `UsersTest` |

### Equal values were taken for identical ones

| Bug | Test |
|---|---|
| [Two constant maps that differed only in order were taken for one](constant-maps-of-another-order-are-taken-for-one.md) | `EqualValuesTest` |
| [EXISTS on equal instants compared a value with itself](exists-compares-an-instant-with-itself.md) | `EqualValuesTest` |
| [A fold cut one key into many groups if its instants had different zones](fold-splits-a-key-of-equal-instants.md) | `EqualValuesTest` |
| [A fold cut the key zero of a REAL into many groups](fold-splits-the-two-zeros-of-a-real.md) | `EqualValuesTest` |
| [A HAVING on a key of instants or doubles counted only part of its group](having-on-a-key-counts-part-of-its-group.md) | `EqualValuesTest` |
| [After a join on instants, one side's key had the other side's zone](join-gives-a-key-the-other-sides-zone.md) | `EqualValuesTest` |
| [A materialized view gave all rows of one instant the same zone](materialized-view-merges-the-zones-of-an-instant.md) | `RefreshTest` |
| [min and max of a row or an array moved its instants to UTC](max-of-a-row-loses-its-zones.md) | `EqualValuesTest` |
| [A group whose only key was -0.0 showed 0.0](group-of-negative-zeros-shows-zero.md) | `EqualValuesTest.eachRowKeepsItsOwnValue` |
| [An instant that was a map's key printed other digits through a gateway](instant-as-a-map-key-prints-other-digits.md) | `GatewaySqlIT.rowsArePrintedAlike` |

### The test was wrong

| Bug | Test |
|---|---|
| [RandomQueryTest failed in one run of a hundred, because its reference was wrong](duckdb-miscounts-a-range-of-zero.md) | `RandomQueryTest` |
| [`chaos merges` failed for lack of a race, with every promise kept](chaos-merges-misses-its-races.md) | `chaos merges` |
| [A test of the page raced its snapshot](timeline-test-raced-its-snapshot.md) | `PageTruthTest.aTimelineSaysWhenItLacksAttempts` |
| [A long read hid a stale refresh from the table checker](long-read-hides-a-stale-refresh-from-the-checker.md) | None |
| [A test of a hung disk failed if an election came first](election-before-a-hung-disk-is-noticed.md) | `GivingWayTest.oneWhoseDiskHangs` |
| [All recorded comparisons with Trino drew on the same values and tiny tables](l152-comparisons-with-trino-share-their-values.md) | `TrinoDialectTest.theDigitsOfAnyScriptCastToADecimal` |
| [The table checker's old marks stopped every commit](old-marks-stall-the-table-checker.md) | None |
| [The simulator's commits reported no rows](simulated-commits-report-no-rows.md) | None |
| [The simulator blamed a hand-off for a step that was longer than it](simulated-step-outlasts-a-hand-off.md) | None |
| [The simulator misjudged four rare runs](simulator-misjudged-four-rare-runs.md) | `SimulationTest` |
| [The simulator forgot a revocation of another history](simulator-forgot-a-revocation-of-another-history.md) | None |

### One clock was trusted

| Bug | Test |
|---|---|
| [One client's fast clock made every other change of a table fail](l78-one-fast-clock-blocks-a-tables-writers.md) | `HistoryTest` |
| [A scheduler kept the clock that it started with, and failed sound jobs](clock-at-start-is-kept-for-life.md) | `MemberClockTest` |
| [After its clock stepped forward, a leader with an unfinished job refused every submit](woken-leader-refuses-every-submit.md) | `AdmissionTest.aClientsClockIsJudgedByTheMachinesWhileTheLeaderHoldsBackAStep` |
| [The past could change after a failover](time-travel-after-a-failover.md) | `CommitTimesTest` |
| [One wrong clock failed waiting jobs if its scheduler started first](l77-first-clock-after-an-outage-fails-jobs.md) | `SkewedClocksTest.oneWrongClockIsOutvotedAlthoughItsMemberStartsFirst` |
| [One read under a fast clock had every table's later commits dated in the future](one-read-under-a-fast-clock-misdates-every-table.md) | `MajorityTimeTest` |
| [One wrong machine misdated commits if it also ran the store](wrong-machine-with-the-store-misdates-commits.md) | `MajorityTimeTest.aStoreOnAWrongMachineDatesNoCommit` |
| [An expiry went by its worker's clock](expiry-goes-by-its-workers-clock.md) | `UpkeepTest` |

## The 39 wrong answers of 0.4.0

0.4.0 listed 24 open bugs that gave wrong rows or lost data, and its testers then found 15 more. Of those, 12 are fixed, 17 are refused, six are beyond any engine, and four are mended with a part left.
The first 24 are in the order of 0.4.0's list, and their tests are in the tables above.

| | Bug | Now |
|---|---|---|
| 1 | [An append through `get` and `put`](k9-k10-loops-that-cannot-be-told-apart.md) | **In part.** Its retry is refused. A late first run [has no lineage](../declaring-what-a-retry-means.md#beyond-reach) |
| 2 | [A late copy from a shared staging path](copy-key-is-spent-on-another-days-rows.md) | **In part.** It is refused if it closes a loop. With only new rows at that path, it [equals a job that reads a lookup](../declaring-what-a-retry-means.md#beyond-reach) |
| 3 | [The same on an append's second day](append-that-starts-through-staging-loses-its-guards.md) | Refused |
| 4 | [A late copy that picks its rows by a stored column](copy-that-filters-a-stored-column-drops-a-day.md) | Refused |
| 5 | [A late update](late-update-by-left-join-drops-a-day.md) | Refused |
| 6 | [A late join](late-update-blanks-the-rows-added-since.md) | Refused |
| 7 | [A late union](late-union-doubles-changed-rows.md) | Refused |
| 8 | [A retry empties a cleaned-up day](cleaned-up-day-folder-empties-its-result.md) | Refused |
| 9 | [A removed table hides another's new rows](unlisted-table-still-hides-a-change.md) | Refused |
| 10 | [A correction that is taken back across a copy](correction-taken-back-across-a-copy-reruns-a-day.md) | Refused |
| 11 | [A forgotten copy step of 0.3.0](old-copy-step-of-0.3.0-drops-later-days.md) | Refused |
| 12 | [Kept jobs run again after a move](copied-bucket-reruns-kept-jobs.md) | Refused |
| 13 | [A later CSV header of new names](later-header-swaps-columns-silently.md) | Beyond any engine |
| 14 | [Stray quotes beside a bad line](json-in-a-csv-is-taken-for-rows.md) | Beyond any engine, unless `max_quoted_size 0` is declared |
| 15 | [A glob that has lost its files reads outputs](empty-export-turns-a-glob-into-an-output.md) | **In part.** Globs are fixed. An old folder that lost its files before the upgrade is beyond reach. A folder of outputs that gains 1,000 stray files is not, and is open |
| 16 | [The log and the bucket go back together](k8-log-and-bucket-go-back-together.md) | Beyond any engine |
| 17 | [A half-done copy that keeps its times](half-copied-bucket-with-its-times-is-trusted.md) | Beyond any engine |
| 18 | [A lost job of 0.3.0 shows as succeeded](better-backup-keeps-a-lost-job-succeeded.md) | Fixed: its status says that it is unverified |
| 19 | [Files are deleted after the seal](file-deleted-after-the-seal.md) | Beyond any engine |
| 20 | [MinIO believes an old disk](minio-node-on-an-old-disk-gives-a-wrong-count.md) | **In part.** It is fixed for nodes that Mayfly starts. Other nodes are not refused, and the promises rest on their disks |
| 21 | [On MinIO, a file hides a folder](k3-minio-file-hides-a-folder.md) | Refused |
| 22 | [MinIO skips `If-None-Match`](k11-minio-skips-a-condition.md) | Fixed for the keys that leaders write again |
| 23 | [A delete that is over 35 minutes late](k15-very-late-delete.md) | Beyond any engine, on stores other than the bundled one |
| 24 | [A limited key's listing ends early](minio-leftovers-cut-a-listing-short.md) | Refused |
| 25 | A retry of eleven tables empties its day | Refused |
| 26 | So does one whose lookup was stored again | Refused |
| 27 | So does one that also reads later days | Refused, as any changed input is |
| 28 | A removed name in braces hides late rows | Refused |
| 29 | A job that reads its own output ignores a corrected file | Refused |
| 30 | [`substr` with a negative start](../trinos-dialect.md#substr) | Fixed |
| 31 | [Lists and structs are taken for text](nested-values-taken-for-text.md) | Fixed |
| 32 | A shared `WITH` query skips the check of a struct's fields | Fixed |
| 33 | Text and JSON in a `CASE` make two groups | Fixed |
| 34 | [An archive counts as a few bad records](../what-a-file-says.md) | Fixed |
| 35 | A printed result does not say that records were set aside | Fixed |
| 36 | A folder inside a Delta table is read with its replaced files | Fixed |
| 37 | A timestamp of 12 bytes is taken for an INT96 | Fixed |
| 38 | A folder's value with a bare `%` is garbled | Fixed |
| 39 | `escape` does nothing beside `quote 'none'` | Fixed |

For 30 to 39, fixed means that the query gives the right rows, or that it is refused with the cause.

### The testers' scripts

On the commit that first judged a resume, 119 of the testers' 130 scripts were right. One of the others is `k40`, which stays open. None of the other ten shows a fault.

| Script | Why it is not right | Its replacement |
|---|---|---|
| `half-done-append-is-lost-on-retry`, `repeated-key-fails-once-its-input-is-gone`, `retry-empties-its-day-after-a-same-bytes-upload` | Each asserts a withdrawn inference | Passed |
| `ended-print-leaves-its-job-running`, `select-star-gets-new-rows-with-old-columns` | Each waits for a request that has changed | Passed. The second replaced its input before each of 22 requests |
| `manifest-version-stops-every-scheduler` and the two of five MinIO nodes | A `put` in the set-up is now refused | Passed |
| `second-upgrade-skips-the-check` | It needs 0.2.0 | With 0.4.0 it passed only because 0.4.0 can't start after the trial. `UpgradeCheckTest` has the trial that logs nothing |
| `k22-upgraded-job-publishes-for-ever` | It needs 0.2.0, whose folder is now declined | Not run. `UpgradeTest.anOlderReleaseMustGoByWayOfTheLast` requires that refusal |

The earlier replacements had not been kept, so they were written again from [their descriptions](../loosened-tests.md), and nobody else has read these. Three scripts that are right
can pass on refusals alone: `retried-two-job-append-loses-a-day`, `retry-key-skips-a-lost-job` and `stalled-try-publishes-old-input-over-new`. Their replacements passed too.
