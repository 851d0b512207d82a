# The seconds before the submit

## Problem

On the fleet, 4.7 to 6 s passed between the command's launch and the submit, with no worker running. The timelines put only 0.4 to 0.5 s of that after the reservation, so I looked at the command.

One machine can show it, since planning needs no worker. A cluster with 3,000 slots and no platform ran behind the benchmark's front, at S3's latency. The command created the week's view over 14,819 files,
and an agent sampled its main thread every 25 ms. This is one run of 0.6.0 on six cores of a busy machine. It took 4.6 s, and three runs without the agent took 3.2 to 4.1 s.

| Seconds | On what |
|---|---|
| 1.6 | The JVM, and the first use of Calcite, the planner and Jackson |
| 0.6 | The stamp, the catalog, and the definitions of a view and two tables, read in turn |
| 0.3 | The first use of Iceberg's library, for the new table's head |
| 1.1 | Listing |
| 0.4 | Planning, mostly in passes over all the files' names |
| 0.4 | The second look at the stamp, the reservation, the upload and the submit |

So half of it is a cold process, which only planning in a gateway removes. Listing was the largest part that would remain.

## Listing

The week is 15 pages, and the client asked for about 155, with 19 MB of XML. The store's lister guesses where to cut a range from the names in its last page. `0000000999.csv` has so many zeros that
all 23 guesses fell within the same day, and nearly all of those ranges were empty. Each still returned a full page of the next day. So the listing met one folder in each round.

| Option | Verdict |
|---|---|
| Spread the guesses over all of a name's digits | Names don't say which digits will ever change, so most guesses would still be empty |
| Double the number of guesses with each full page | It wastes less, but adds rounds for one large folder. Not built |
| Keep the last night's listing | Any folder can gain a late file, and only a listing shows that. So nothing can be skipped as unchanged |
| **Cut where the folders begin, if one folder fills the first page** | Chosen. A query that filters by folder has asked for their names already, and any other pays one request for each level |

These are three runs each on a busy machine, so the counts say more than the times. They leave out the first page.

| | Pages | MB | Milliseconds |
|---|---|---|---|
| Seven days of eight, before | 146 to 153 | 19.0 to 19.9 | 711, 768, 954 |
| With the cuts | 56 to 72 | 7.2 to 9.3 | 316, 209, 182 |
| All eight days, before | 150 to 179 | 16.2 to 20.7 | 541, 1,270, 678 |
| With the cuts | 68 to 90 | 6.8 to 10.1 | 312, 347, 243 |

It still asks for four times the pages that it needs, since each folder's own guesses are as bad as before.

## A wrong guess

The trace also listed the eighth day, which the view leaves out, and I took that for a fault in pushing filters through views. It was the rig's: the front ignored a listing's delimiter, so no benchmark had ever skipped a folder.
It now answers as S3 does. Both halves of the table used the mended front.

## What this does not reach

A cluster on MinIO lists a table whole and page by page, because only such a listing can be checked. The fleet's store was MinIO, so its runs gain only on another store.
Workers are still invoked at the reservation, [as before](starting-a-fleet.md#invoking-before-the-submit).

## In a gateway

With planning in a gateway, [the fleet](where-the-time-goes/beside-the-last-release.md) still took 3.0 s from the launch to the next night's reservation. I sampled a planner's thread every 10 ms under
`bench full-size --size 6GB --file-size 400KB --nights 2 --skip-plain`, which has 19,000 files, TLS and S3's latency. This is one refresh on a busy machine, with four workers and so with few stored parts.

| Seconds | On what |
|---|---|
| 0.65 | The command's JVM and its request, until the planner has the statement |
| 0.2 | The cluster's status, the catalog and the definitions |
| 0.1 | The view's index, and a look at each stored part. The fleet's view has hundreds, which were read 32 at a time |
| 0.75 | The stamp, the journal of puts, and the listing |
| 0.1 | Planning |
| 0.1 | The second look, the reservation and the submit |

Four things changed.

| Change | Its own gain |
|---|---|
| A folder's first four pages are fetched in turn, with no guess | See below |
| A gateway sends a late read or listing again. No client did, and one request in 300 is up to 1.25 s late | See below |
| A refresh checks its stored parts while it lists, 64 at a time | Its wait of 0.07 to 0.2 s is gone, in four refreshes with five workers. With the fleet's hundreds of parts it should be several times that, which was not measured |
| The stamp and the journal are asked for while the definitions are read | One or two trips by design. No run could tell it from the noise |

One process listed seven folders of 2,117 files 100 times in each way, in turn, from a server with S3's latency and no TLS. The machine was busy.

| | Median, ms | Mean | Slowest tenth | Requests | MB |
|---|---|---|---|---|---|
| With guesses | 495 | 609 | 1,356 | 69 | 7.0 |
| Pages in turn | 443 | 496 | 600 | 24 | 2.4 |
| And late ones sent again | 433 | 447 | 553 | 24 | 2.4 |

Doubling the number of guesses with each page would not have done it, since the nearest guess is the one that is always empty.

**The whole command gained less than its runs vary.** With 15,211 files and 28 workers, on a quiet machine of 32 cores, these are seconds before the submit. The later build lacks the repeats.

| | Before | After |
|---|---|---|
| The first night | 2.39, 1.97, 2.05 | 2.05, 1.82, 1.91 |
| The next night | 3.01, 2.63, 1.91 | 2.13, 2.49, 1.72 |
| A refresh sent over and over, with the changes switched off and on: the median of 12 | 1.66 | 1.63 |

## Why workers still start at the reservation

The hope was to hide all 3 s behind the workers' start. But nothing says how many to start until the new day's folder has been listed, and by the first table that leaves a lead of 0.2 to 0.4 s. None of these was built.

| Invoke when | Lead here, s | |
|---|---|---|
| A gateway gets a statement that was wide last time | 1.2 | A refresh that finds nothing new would start 3,000 workers, for about $0.30 each time, and no job would pay |
| The view's index is read | 1.0 | The same |
| A page shows files that no stored part covers | 0.2 to 0.4 | It is evidence, but the listing would have to know of views, and the leader would need a bill with no job |

On 10,000 workers, 3.6 s lay between the reservation and the submit. I take little of that for lost: the workers had been invoked, only 884 were there for a task at once, and 208 came in the next second.
