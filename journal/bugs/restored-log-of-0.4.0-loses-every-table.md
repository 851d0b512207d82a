# The way back from a restored log of 0.4.0 lost every table

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** 0.4.0 accepted the loss of a log in which 0.5.0 had made tables. After the next upgrade the catalog
was empty, and `accept-loss` found no loss.

**Cause.** Only markers were compared, and 0.4.0 had renewed them.

**Fix.** A leader whose log has no commit looks for copies of commits before it first trusts the bucket, and reports an
old log if there are any.

**Test.** `RestoresTest.aLogWithNoCatalogIsNoticedThoughItsMarkersAgree`.

**Cost.** One listing for each new leader of a cluster with no tables.
