# The second of two daily updates is refused every day

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** Its request is that of a job which loses rows, so it stays refused by default. The caller can now declare it sound with `--allow-loop`, which the refusal names. The test is `DailyUpdatesTest.twoFeedsMayBeLoadedBeforeEitherIsApplied`.

## As it stood in 0.4.0

This is **open**, and 0.3.0 ran it.

**Found by** a tester of the fixes, a model.

**How it shows.** `orders/DAY` and `returns/DAY` each take a column from `customers`, and two jobs then add them to two of its columns. All run in order, and the second is always refused. So are two feeds that are merged by `max`.
Loading each feed just before its update, or leaving out `--retry`, gets past it.

**Cause.** The versions and levels are those of a [late update](late-update-by-left-join-drops-a-day.md).

**What was tried.** [A record of each result's columns](../where-columns-come-from.md) mended it, but let other late steps lose rows, and was undone.

**Test.** `DailyUpdatesTest.twoFeedsMayBeLoadedBeforeEitherIsApplied` is marked as expected to fail.
