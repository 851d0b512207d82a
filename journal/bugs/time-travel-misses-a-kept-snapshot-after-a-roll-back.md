# After a roll-back and an expiry, FOR TIMESTAMP AS OF denied snapshots that were kept

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** Once the bad snapshot had expired, the good ones before it could be read by their ids, but not by
their times.

**Cause.** An expiry cut the log after the last expired snapshot, as Iceberg asks, so that no time would get the wrong
one.

**Fix.** The earlier part of the log goes into an archive, which only Mayfly reads. It keeps an expired snapshot's entry
where that ends the time of a kept one, and a query of such a time is told that its snapshot has expired.

**Test.** `HistoryTest.aKeptSnapshotIsFoundByItsTimeAfterALaterOneHasExpired`.

**Cost.** Such an expiry writes one more object. What 0.5.0 cut from a log does not come back.
