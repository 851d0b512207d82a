# A silent or destroyed MinIO node was said to stall writes for 47 s

**Found by.** A review by a model, from the client's deadlines.

**How it showed.** It did not. Four nodes ran in network namespaces of their own, under two loops of `put` (26 MB) and two of a job that copies it.
One node was taken off the bridge, and in two runs also killed. None of 248 commands failed. The machine was busy.

| Slowest, in seconds | `put` before | `put` after | A job before | A job after |
|---|---|---|---|---|
| Silent | 6.8, 6.6 | 22.0, 18.8 | 7.1, 6.7 | 18.1, 17.8 |
| Destroyed | 4.8, 13.3 | 11.8, 17.9 | 5.6, 8.6 | 10.3, 20.1 |

**Cause.** The 47 s are the deadline of a part that a live node never gets. A silent node is [found by probes](../a-dead-store-node.md) long before, and its
peers drop it after `MINIO_CONN_USER_TIMEOUT`.

**Fix.** None was needed. A [frozen node](k16-frozen-minio-node-stops-every-job.md) is another matter.
