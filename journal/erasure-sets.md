# MinIO with several erasure sets

## Problem

The [check before a delete](deletes-on-minio.md) had been tried only on a store of one erasure set, and a
large store has several. I ran eight MinIO processes as two sets of four, on one machine at a load average
of 70 to 250. Four things went wrong, and the first two could give a wrong answer.

| What I did | What happened |
|---|---|
| Deleted 24 objects in batches of six, with two nodes of the second set down | 7 were listed and readable afterwards. Only the set of a batch's first key had been checked. `put --replace` would have left files that a query then counts |
| Listed 24 objects with a whole set down | MinIO answered 500 to 3,430 plain requests. To 17 others it answered 200, with that set's objects left out. A client that tries again soon meets one, and a query would then miss files |
| Ran `chaos storage`, which restarted every node | A listing showed a deleted file that could not be read. The listing's check used one key, in the other set |
| The same, just after a disk was emptied | A live segment was taken for lost, and its task ran again. The listing that confirms a miss had no check. That this was the cause is my inference |

## Options

| Option | Result |
|---|---|
| Begin an upload for every key of a delete | Chosen for `put`, `prune` and `rm`. It is exact, and costs four requests a key, 16 at a time |
| The same for the sweep | Not built. A job's folder can hold 12,000 dead objects, and one that stays does no harm. The sweep still checks one key a batch |
| List twice and compare | Not built. It doubles every listing, and both can be short |
| Ask the node's health check after each page | Chosen. It answered 503 before and after each of the 17 short listings. It is asked before a delete too |
| The health check alone | Not enough. It passes too soon after a restart, and a run still listed a deleted file |
| Begin uploads for 16 fixed keys before a listing | Chosen for more than four nodes, outside `_mayfly/`. A client can't tell which set holds a key, so this is a sample |

| With Mayfly's own client | Before | After |
|---|---|---|
| Short listings among 48 clients, in three outages of a set | 9 | 0 |
| Outages of half a set with readable ghosts | 1 of 2 | 0 of 2 |
| Restarts of all nodes with readable ghosts | 2 of 12 | 0 of 14 |

The last two rows were measured before the health check was asked ahead of deletes, and before the 16 keys.
One of the 14 then still listed four unreadable ghosts. I did not measure what the checks add to a submit.

A node that had just started once answered every upload with 400 `InvalidRequest` and every read with 500,
and passed its health check. The check had let any answer but 503 pass, and now refuses those too.

## A wrong turn

My first runs after the fix failed as before. The experiment's class path held the JARs of two versions, and
it loaded the old one.

## What is left

In one run of `chaos storage`, a `put` failed after 120 s. A listing had shown a file that was deleted a
minute earlier, and MinIO answered its delete with 503 `SlowDownRead`. One disk of its set had been emptied
twice and its node killed and paused, at a load average of about 240. No disk held the file afterwards. No
promise broke, and I did not find the cause.

I later tried to build that state by hand, with one node down and the file taken off other disks. MinIO then listed a file
whose delete it answered with 503 until the node was back. But the code was `SlowDownWrite`, so that is not shown to be the same.

## A dead node's locks

Another `put` [took 125 s](checking-merges.md#fourteen-machines-with-tls), after a set lost power. I froze one set of two
under eight clients that put folders, killed it 6 s later, and started it again.

| | Seconds |
|---|---|
| Seven of the puts | 9 to 13 |
| The eighth | 103, and it succeeded |
| Until a HEAD was answered, for four of six keys that a killed node had been writing | 100, and 76 in another run |

The slow `put` ended in the same second in which those keys came free. A node that dies leaves its locks at the nodes that
live, and MinIO clears them later. That explains this wait, and probably the one of 125 s. No client can release such a lock,
and `put` can't choose another key, so nothing was changed.
