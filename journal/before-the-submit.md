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
