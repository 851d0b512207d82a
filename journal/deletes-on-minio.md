# Deletes that MinIO does not make

## Problem

The [promise check](promise-check.md) found deleted objects in MinIO's listings after all its nodes had
been killed and restarted. It was taken for a nuisance: a job that listed one would fail and name it.

Four MinIO processes show it alone, and it is worse. For up to about 20 s after a restart, a node may
reach only two of the four disks. It refuses writes, but it acknowledges deletes. That leaves two kinds
of ghost.

| Copies left | Listed | Readable |
|---|---|---|
| One, as after any delete with a node away | Only by a node that reaches too few disks | No |
| Two or more | By every node, until it is deleted again | Sometimes |

| Who lists | What a ghost did |
|---|---|
| A table of files | An unreadable one failed the job. **A readable one gave a wrong answer:** a file that `put` had removed was counted |
| A path's manifests | Readers take the highest version, which is never deleted, so they were right. A pruned version could be shown, and an unreadable one held up `prune` and its job's sweep |
| Markers | Nothing. Only those below the log's floor are deleted, and those are ignored |
| The sweep and the check of output | Only dead objects are deleted, so at worst one stayed behind |

## Options

Each experiment killed all four nodes, started them again, and at once deleted objects and listed them.

| Option | Result |
|---|---|
| Drop from a listing what can't be read | Not tried. MinIO also denies live objects while it heals, so this would lose rows. It misses the readable ghost too |
| Record each delete, and have readers filter by the record | Not tried. Every table would cost another request, and the same bytes stored again by another tool would be hidden |
| Single deletes in place of batches | Lasting ghosts in 3 restarts of 8, against 3 of 4 with batches |
| Ask the node's `/minio/health/cluster` before and after | Built, and wrong: lasting ghosts in 3 of 8. A node passes that check before it reaches the disks |
| **Begin and abort an upload at the node, before and after** | Chosen. It takes the path of a real write, and leaves no object |

| With Mayfly's own client, 24 deletes after each restart | Restarts | With lasting ghosts | With readable ones | With ghosts in the client's listings |
|---|---|---|---|---|
| Before | 8 | 5 | 5 | 5 |
| The first version of the check | 8 | 2 | 1 | 0 |
| As it is now | 16 | 0 | 0 | 0 |

The first version learnt that the store is MinIO from the reply to its first delete, and then sent that
delete again. Both of its ghosts were that first key: a second delete at a node that sees one of the
two copies does not clear the other. The client now lists before its first delete.

## What is left

- For the same reason, nodes that crash between the first check and the delete can still leave a ghost.
  That window is a few milliseconds, where it was many seconds.
- A batch is checked in the erasure set of its first key, and a listing in that of a fixed key. Only a
  store of one set was tried.
- A load balancer may send the check and the request to different nodes, and other tools make no check.
- A listing must still work when two nodes are gone for good, so it waits only about 10 s for a node that
  can write. A full store must still be pruned, so only a 503 counts against a node.

## What syncing costs

`./mayfly bench store --clients 16 --time 3s` ran against four MinIO processes on one disk, without and with
`MINIO_FS_OSYNC=on`, alternately. Everything shared three cores, at a load average of 79 to 150.

| A second | Without | With |
|---|---|---|
| Writes of 8 MiB | 37, 36, 33 | 27, 29, 36 |
| Writes of 64 KiB | 314, 139, 132 | 48, 89, 136 |
| Reads of 64 KiB | 549, 327, 320 | 340, 335, 329 |

At the median, large writes lost a fifth and small ones a third. But the last pair shows no cost, and the
first run had the cores more to itself, as its reads show. So this does not say what a real store pays.
