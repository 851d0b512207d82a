# A cap on each analyst's day

`--max-cost` bounds one job, so a script that submits in a loop had no bound. An operator needs one for each analyst's day.

## Where the account is

| Option | |
|---|---|
| Add up the history's jobs | Small queries leave the history within minutes, and a long job spans two days |
| The leader logs totals | It adds a record, and a change of leader loses the last ones |
| **Count where a job's own tallies are counted** | Chosen. Every member derives the same account from the records that already bill jobs |

Caps are records, because members' options may differ and a change must need no restart. No rule reads a cap. The leader logs a job's failure, so a change of policy changes no history.

The day comes from the records' times, in UTC. A record that is one day behind counts for today, so a lagging clock at midnight forgives nothing.
One that is further behind corrects the date, since a clock that was once a year ahead would otherwise stop days for a year.

## What happens at the cap

| Option | |
|---|---|
| Refuse the submit | Running jobs need a second mechanism, a refusal leaves no trace, and it would stop a `REVOKE` |
| Hold jobs until midnight | They keep paths, keys and places in the queue for hours, and then all start at once |
| **Fail each job that needs a worker** | Chosen. It is what `--max-cost` does, and the work is kept for a resume in the same way |

## Checks

The simulator sets and removes caps in a seventh of its runs, and keeps its own accounts. In chaos, a client keeps raising a cap and reads it back.

The new draws took seed 2775 to a gap in the simulator's oracle. It did not know that a try which takes a reservation over brings the version on which it was judged,
and so called a correct refusal at the seal causeless.

## An outage that looked like spending

A model that read the code found that a live lease counted from its grant until now. After an hour with no leader, the new one charged that hour for
every lease that it inherited, and failed all jobs of an analyst with a cap, new ones too. `--max-cost` already waited for such leases to end.

Waiting in the same way would have needed the workers' proxies, which do not exist yet when a new leader opens its first stages. Instead a lease now counts
until its last checkpoint, and then for at most as long as this leader has listened. A worker that outlived the failover is counted in full from its next checkpoint.
