# The time of a commit

Three bugs had one cause: Iceberg's library dated each snapshot by the clock of whatever machine it ran on, at the moment
that it made it. So a transaction had [several times](bugs/time-travel-shows-half-a-transaction.md),
[the past could change](bugs/time-travel-answers-differently-when-repeated.md), and
[one fast clock stopped a table](bugs/l78-one-fast-clock-blocks-a-tables-writers.md).

Only the last option was built.

| Option | Against |
|---|---|
| Use the time of the seal | The head is written before the seal, and the scheduler never parses it. Each reader would have to walk the copies of commits. A commit is also served later than it is sealed, so readers would still have to wait |
| Refuse times of the last few seconds | An outage makes the gap as long as it lasts, and a report can't be pinned to its own start |
| Let a reader make running commit stages start again | A reader could starve a table's writers |
| **The leader dates a commit as it grants the stage, and readers wait for such stages** | A reader may wait |

The grant carries the leader's clock, which is never logged. The commit's time is that, or one millisecond after the last
commit of any of its tables if that is later. A query sends its latest `AS OF` with its request for names. The leader waits
until its own clock has passed that time, notes the commit stages of those tables that are running or await their seal,
and answers once they have ended. Any stage that is granted later has a later time, so the wait has an end.

A roll-back was made by the client, and so had its time before the leader knew of it. It is now a write with no rows,
whose commit stage changes the head. The log already allowed that. It needs a worker, but it takes the table's turn, and
shares the time of its transaction.

The library has no way to be given a time. `Stamps` takes the times out of the head's JSON, lets the library work, and
puts them back with the new one. That is two more parses of a head for each commit, which was not timed.

A new leader's clock may be behind the old one's, so the time of such a query [is logged](bugs/time-travel-after-a-failover.md).

## Whose clock

That logged time let [one read under a fast clock](bugs/one-read-under-a-fast-clock-misdates-every-table.md) misdate all
later commits. Once a query has been answered for a time that had not come, its answer and the later dates can't both
stay true. A leader that finds the logged time ahead of its own clock must decide which of the two clocks was wrong.
Only the last option was built.

| Option | Against |
|---|---|
| Keep the logged time for each table | The table that was read still gives wrong rows, and a transaction passes that on to others |
| Hold commits until the clock reaches the logged time | One read could stop all writers for a day |
| Note both times in the snapshot, and refuse a query as of a time between them | Sound queries would be refused for good, and a write under a fast leader would still be misdated |
| Ask the store for the time | On one machine it has the same clock |
| **Believe what most members' machines show now** | A lone scheduler has only its own clock, so a write while that is wrong is misdated |

If too few members have answered for a majority, the logged time binds as before.
