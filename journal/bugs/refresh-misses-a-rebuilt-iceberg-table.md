# A refresh and a resume gave the rows of another engine's table that had been dropped

**Found by** a tester of refreshes and resumes, a model.

**How it showed.** A table was dropped and made again over a corrected export, whose file had the same name and size. A
refresh kept the old amount, and so did a resumed `INSERT`.

**Cause.** Such a file has no ETag or checksum in its manifest, so it was known by its name and size. That a table's
files never change says nothing of two tables, or of a name that is removed and added again.

**Fix.** Each data file carries the table's UUID and the id of the snapshot that added it, and each delete file its
snapshot. Both reuse and resume compare those. The library's scan leaves that id out, so `FileOrigins` reads it from
each manifest as it passes. A sequence number would have been free, but it is zero in format version 1, and two
histories share numbers. A manifest's name changes whenever manifests are merged, which would have thrown sound parts
away. Asking for ETags costs a request for each file.

**Test.** `RefreshTest.anotherEnginesTableThatIsMadeAgainOverTheSameNamesIsReadAgain` and
`OutsideTablesTest.aFileIsKnownByTheSnapshotThatAddedIt`.

**Cost.** Each manifest that a scan reads is decoded once more, with no further request.
