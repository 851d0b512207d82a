# Checking the last fixes of 0.6.0

All testers are models.

## Where the bugs of 0.5.0 stand

Testers showed 142 bugs with scripts. A script also passes if the request is refused with its cause.

| Rank | Scripts | Fixed or refused | The rest |
|---|---|---|---|
| 1 | 46 | 46 | |
| 2 | 53 | 53 | The killed dbt run is checked by a replacement in `verify/examples/run` |
| 3 | 38 | 38 | |
| 4 | 5 | 4 | In `date_diff`, Trino is wrong |

Other bugs had no script. The table has those that are not wholly fixed, and [the index](bugs/README.md) has what was tried for each.

| Rank | Ambiguous, or no fix is possible | Not real, or never seen | Tried and failed | Not reached |
|---|---|---|---|---|
| 2 | L29, L49, L51, L52, L16, and by argument L3 with a key, L4, L5, L42, L47, L48 | L17, L36, L39, L25 once upgraded | L10, L22 on MinIO, the rest of L62, grants that were passed on before level 6 | L22 on S3, L76 above 100 TB, the rest of L25 |
| 3 | L102, L107, and by argument L83 | L81, L99, L116. L97 is missing features | L65, L75, L79, L85, L86, L89 in zstd, L93, L95, L96, L103, L104, L106, L108, L112 to L114, L117, a thrashing heap | L115, the rest of L68 and of L111 |
| 4 | | L37, L118 to L120, L131 | L124, L125 | |

## What testers found in the last batch

Three new testers made 9 finds, and the one who read the engine made none. Six testers of fixes made 22, most of them regressions of that batch. None had rank 1.

| Fix | What its testers showed | What was done |
|---|---|---|
| A retried file may rebuild a summary | Four loads passed for summaries, in three rounds, and lost newer rows | The exception is [one plain `SELECT`](bugs/retried-load-passes-for-a-summary.md). So some late days that 0.5.0 ran [are refused](bugs/late-day-cannot-rebuild-its-summary.md) |
| A restore keeps a dropped table's own rights | Revoked grants came back in three ways | [Mended](bugs/second-backup-undoes-a-revocation.md), at the cost of a grant that is sometimes given up |
| A worker reports a thrashing heap | Both versions failed sound jobs | [Undone](bugs/thrashing-worker-counts-as-lost.md) |
| A typo in `users` shields nobody | A stalled copy cancelled sound jobs, and the mend of that let one kind of typo through | [Partly open](bugs/cut-off-users-copy-cancels-sound-jobs.md) |

The lesson is the same each time. A rule that guesses what is meant from the shape of its input was wrong on the next input, and each mend moved the line.

## The simulator

CI's seeds had passed all along, but a longer run had not been made since the catalog's oracle was made stricter.

| Commit | Seeds | Failed | Why |
|---|---|---|---|
| 612f9833 | 6,000 of the catalog, from 1,061,001,001 | 18 | Three faults of the product in grants after a restore, and three of the simulator |
| 612f9833 | 12,000 from 61,001,001 | 0 | |
| be693c07 | 15,000 of the catalog, from 1,062,000,001 | 1 | The product ignored a revocation after a takeover |
| be693c07 | 25,000 from 62,000,001 | 5 | [Four were the simulator's](bugs/simulator-misjudged-four-rare-runs.md), and [one is open](bugs/copy-within-a-second-of-the-last-marker.md) |
| 299daaed | 4,000 of the catalog | 1 | Seed 1,000,002,014 gives up a grant that nobody revoked, and says so. It is open |
| b23ea594 | 15,000 of the catalog, from 1,063,000,001 | 2 | Seeds 1,063,007,554 and 1,063,012,842 also give up a grant and say so. They were not traced |
| b23ea594 | 85,000 from 63,000,001 | 0 | |

## What all the fixes cost

5d22c275 and b23ea594 ran alternately, [as before](checking-the-first-fixes-of-the-sixth-release.md#what-they-cost).

| | 0.5.0 | With the fixes |
|---|---|---|
| `bench full-size --size 10GB`, s | 12.2, 11.6, 10.9 | 11.9, 11.9, 11.1 |
| A one-row `INSERT`, ms | 893, 879, 904 | 955, 993, 1,093 |
| A sum of those rows, ms | 1,677, 1,631, 1,600 | 1,660, 1,632, 1,777 |

At b23ea594 all twelve chaos scenarios, the upgrade from the real 0.5.0, and the table checker's seeds 9521 to 9525 passed.

## Two new tests that raced

| Test | Cause | Now |
|---|---|---|
| `RetriesAfterLostDisksTest` | It deleted a killed MinIO's disk while the mark of that run was being removed | It waits for the mark to go |
| `CutOffWritesTest` | A sandbox keeps the link that it began with, so the `MERGE` could meet a quick one and end with no checkpoint | Each statement begins on a restarted host |

## Leads that nobody has followed

- A `REVOKE` that finds nothing to take was once forgotten after a lost log, so a later restore returned the grant.
- A lost log drops a failed try's notes and clock, so its retry may overwrite newer rows.
- A load from a landing table whose only `DELETE` removes older days once overwrote a newer correction. So did a late day after `CREATE TABLE IF NOT EXISTS` on a file's first nights.
- A cluster at level 6 that has committed, and then takes over a bucket of 0.5.0, may never trace passed-on grants.
- Members ask for leavers at the addresses that they started with, so a replaced member may not count until they restart.
- A copy of `users` that stalls between a hash and `untrusted` may grant trust after a second.
- Workers that wait on a drained host may fill the platform's limit.
- No tester tried the narrowing of a wide scan under a real rate limit, a MinIO node that returns, or an expiry under wrong clocks.
