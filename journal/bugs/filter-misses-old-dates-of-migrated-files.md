# A filter misses old dates in adopted files of Spark 2

This bug is open. No fix has been tried, and it has no test yet.

**Found by** the tester of the fast paths, a model.

**How it showed.** Another engine's table had adopted a file of Spark 2.4, with its footer's bounds. A row showed 1000-01-01, but `=` and `<=` on that date missed it.

**Cause.** By reading, `OldCalendar` shifts the values, while `OrderedTerm` compares the constant with the bounds as they are stored.
