# A late upsert of an aggregated row undid a later update

**Found by** a tester of the fixes, a model. The first form of the [record of columns](../where-columns-come-from.md) had brought it in, and no release had it.

**How it showed.** The staged row had a constant key and `max(a) + 1`. Another job added 20, and the upsert then exited 0 and left 1.

**Cause.** A summary was taken to stand for no row.

**Fix.** No old input may be united with current rows after a filter, unless that is a retention. A summary that gives rows is refused even then.

**Test.** `LateStepsTest`.
