# Planning from one state of the bucket

A plan reads several tables, their columns and their footers, over seconds. Only the chosen options below were built.

## Puts and results

| Option | |
|---|---|
| Compare the journal before and after the whole plan, and start again | A table that gets a put more often than a plan takes could never be queried |
| List everything twice, and compare | The same, at twice the requests |
| Make puts wait for planners | A killed planner would block loading |
| Remember the listings, and correct them | Chosen |

`Snapshot` runs the planning on remembered listings. The journal then names the keys that may have changed, and only those are asked
about, or listed if they are over 256. Jobs' results are not in the journal, so a listing that shows one, or that braces led to, is taken again, and only its manifests are compared. This repeats until a round
finds no change, and every answer was then true at one instant. If any was corrected, the planning runs again and asks storage nothing new.
So only one round has to fall between two puts. In `SnapshotTest` a put falls in every listing and every planning, and the second run counts.

Other tools' writes are in no journal. A plan sees each prefix once, so its columns and files still agree.

## Stamps

| Option | |
|---|---|
| The leader's own count of doubts | Every change of leader would fail the puts and prunes under way |
| A count in the log | A log that goes back could reach the same count again |
| The random number of the last logged doubt | Chosen. Each doubt was already a record, so nothing new is logged |

A stamp comes only from a new look at the markers. An old disk that comes and goes between two looks is missed by the leader. That takes two restarts of storage
during one plan, with no job running and nobody asking the leader anything. The bundled store's [replies show it](bugs/l22-old-disk-comes-and-goes-during-a-read.md).

The cluster's bucket carries its referee with it (`ClusterBucket`), so a program that passes `client.store()` to `Uploads.put` or a catalog
gets turns and stamps without asking.
