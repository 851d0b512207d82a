# The record of columns passed five late steps that the levels had refused

**Found by** a second tester of the fixes, a model. The [record of columns](../where-columns-come-from.md) had brought them in, and no release had them. Each exited 0.

| How it showed | Cause | Fix |
|---|---|---|
| A row that summed the old days replaced one that had been added since | A summary beside a retention passed for a score | It does only if it is joined to other rows |
| `max` over the table and an old copy undid a debit | A plain copy was thought never to win | It can't only if the column has only grown |
| `staged/mon` set a value over `staged/tue` | Days were told by the numbers in their paths | Any later staging counts |
| A flag from a left join dropped new rows in the next step | The filter seemed to read the rows' own values | A step may not drop rows after an old input alone gave a column that is not kept |
| An update undid `total WHERE day > 5 UNION ALL corrected` | That passed for a retention | Changed values that come from the table count as a change |

The same tester found that a left join with an old lookup was refused if a later step removed duplicates or blocked ids. That passes again where the levels passed it, if the lookup's columns are kept.

**Test.** `LateStepsTest`, and `DailyUpdatesTest.anEarlierDayDoesNotSetAValueThatALaterOneHasSet`.

**Cost.** New rows that have nothing but constants and a score from yesterday's model count as the model's rows, and are refused beside a retention, as they were by the levels.
