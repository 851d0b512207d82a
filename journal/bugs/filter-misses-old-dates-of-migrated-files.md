# A filter misses old dates in adopted files of Spark 2

**Found by** the tester of the fast paths, a model.

**How it showed.** Another engine's table had adopted a file of Spark 2.4, with its footer's bounds. A row showed 1000-01-01, but `=` and `<=` on that date missed it.

**Cause.** `OldCalendar` shifts the values, while `OrderedTerm` compares the constant with the bounds as they are stored.

**Fix.** A manifest does not say which calendar a file has. So in another engine's table, a comparison with a time before 1900 also takes every file that has any such time. Widening
the constant by ten days would prune more, but the calendars drift further apart before the year 1.

**Test.** `OddOutsideTablesTest.aFilterFindsTheDatesOfTheOldCalendar`, for dates and for instants.

**Cost.** Those tables' manifests prune nothing among times before 1900.
