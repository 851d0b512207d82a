# Upkeep without a timer

## The problem

A table that changes all day gathers small files, hidden rows and snapshots. Its owner had to run `optimize` and `expire_snapshots` from a timer outside the cluster.
The leader can't do that by itself, since it plans no SQL and never parses a head. Gateways plan, but hold no token of an absent user.

## How the cluster knows which tables ask for it

Only the last option was built.

| Option | Why it lost or won |
|---|---|
| Gateways read every head, and ask for the owner's token if it declares upkeep | The leader could not check that, so the gateways' secret would stand for any table's owner |
| A flag on each write, or an action of its own, in the log | A transaction merges a table's writes into one, and each of those merges would have to carry the flag. Two copies of one fact can also differ |
| **The head's key ends in `.upkeep.metadata.json`** | Three places name a head, and each has the metadata at hand. Transactions, restores and replacements need nothing, since the key goes wherever the head does |

## Who decides what is due

A gateway sends `ALTER TABLE … EXECUTE upkeep` as the owner, and its planning decides from the table's own properties. Had the gateway written an `expire_snapshots` with the threshold that it had read,
a table that was replaced meanwhile would have lost its history. The commit stage also reports a conflict if the retention has changed since the planning.

The leader offers no table that has such a job, and gives all gateways the same submit key. That first had the table's version, so two gateways compacted a busy table at once, and the loser's conflict counted as a failure that stopped
upkeep for an hour. The tester saw that in seven of nine busy tables. The key now names the table's last such job, and a conflict is no failure. A gateway looks at a changed table every 5 s, unless that would take over a tenth of a planner's time,
and at a quiet one after pauses that double up to an hour.

## Whose jobs they are

They first ran as the entry's owner. A tester, which was a model, showed two faults of that within ten minutes. A table that a role owned never had its upkeep, and a schema's owner
could give a table to any user, who then paid for it. The log now notes the last user to have given the table a head as its owner, and the statement's own rights stop that user's jobs once they own it no more.

## What is due

I first meant to run the two statements with their defaults. Both would have been wrong.

- **`optimize` writes again every file that hides a row.** After each `MERGE` of 1,000 rows it would have rewritten the whole table, which is what delete files are there to avoid.
  A file has only [one delete file](changing-a-few-rows.md), so a scan does not slow with the number of changes. Upkeep therefore waits until a file hides a tenth of its rows, or a partition can lose eight small files.
- **`expire_snapshots` goes by a snapshot's own age, as Iceberg's does.** In a table that had been quiet for eight days, a mistaken `DELETE` would have been beyond repair five seconds later, with a retention of seven days.
  A declared retention keeps whatever was current within it.

An expiry holds up the table's writers, so it waits until a snapshot is a tenth past its time.
