# SQL on the page

An analyst with only a token could watch their jobs on the page, but needed a driver to see a table or run a query.
The options below were weighed by reasoning. None was timed.

## How the page reaches a gateway

| Option | Verdict |
|---|---|
| The scheduler relays statements | No. Pages of 4 MB would pass through the heap of the process that keeps leases |
| Gateways serve the page | No. They would have to relay the scheduler's API, and a cluster need not have one |
| Gateways announce themselves | No. A gateway does not know the balancer's name by which browsers reach it |
| The browser speaks Trino's protocol to the addresses in `--gateways` | Chosen. The page is one more client, and the security policy still lists every host that can get the token |

The browser of tables is SQL too, on `information_schema` and `$snapshots`. A route of the scheduler would save a job for each history,
but would be a second place that must get rights right.

## Values

`JSON.parse` rounds 9007199254740993, and nearly every snapshot id. The page reads each number's source text and keeps that.

Quoting does not stop a spreadsheet from running `=1+1`, so CSV puts an apostrophe first. Doing that only at a value's start is not enough: a program that
splits at semicolons takes `1,"a;=1+1"` as two cells. So the apostrophe also goes after semicolons, tabs and line breaks. That changes
innocent text, which is why JSON Lines is offered beside it. XLSX would need neither, but needs a ZIP writer, and the page has no libraries.
The tests compare the file's bytes. No spreadsheet program was run on it.

A download goes on from the cursor at which the page stopped. Running the query again would cost twice, and could give other rows than were shown.

## Where refusals and outages are kept

| Option | Verdict |
|---|---|
| A refused run becomes a failed job | No. It would touch the rules of keys and retries, and a loop of refusals would push real jobs out of the history |
| New log records | No. They would be a lasting format and a level, for something that decides nothing |
| Objects in the bucket, as timelines are | No. One of the things to note is that the bucket is away |
| Inferring outages from gaps between checkpoints | No. A slow task looks the same |
| A file in each member's folder, joined when asked | Chosen. A lost disk loses its share, and the page says when a member is silent |

Only a member that a majority confirms as leader notes an outage of the cluster, from the last time that it knew of any leader.
So a band is short by the time that it took to notice: storage that was paused for 7 s showed as 5 s.

## What went wrong

- With all three schedulers paused for 6 s, the timeline said 0.5 s. A follower that wakes still names its old leader, and took that for a sighting.
  Now it waits for a new log entry, or 10 s.
- The plan was to show users the causes of their own refusals. But a gateway's planner reports its error before the gateway hides what a view hides,
  so only trusted users see causes.
- Reporting every exception of a submit would have listed `DROP TABLE IF EXISTS` as refused, since a planner that has nothing to do ends its submit with one. It now has a type of its own.
- "Loading…" first stood above the view, and left a moment after the view had appeared. The cancel button moved under a test's click.
- A statement that was cancelled before it had a job showed as failed, with words about a submit key.
