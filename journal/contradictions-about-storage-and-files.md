# Where the pages of 0.3.0 disagreed about storage and files

A model that listed the promises of 0.3.0 found these pairs, among others. The stronger statement was kept wherever it can be true.

| One page said | Another said | Now |
|---|---|---|
| Separate storage keys keep users apart | That takes separate clusters, hosts and buckets | The second. Keys can't do it: every job runs with the workers' key, which reads all inputs, and as the host agent's user |
| Keep expiry rules off `_mayfly/markers/` | Keep them off all of `_mayfly/` | The second. Published data lies there, and Mayfly can't stop a store from expiring it |
| The store need only keep what it acknowledged | It must also write atomically, and show a write to the next read and listing | The second. Other tools add inputs that Mayfly has no record of, so only a listing can tell of them, and half of a CSV file looks like a whole one |
| An interrupted `get` leaves all files or none | Not after `kill -9` | The first for Ctrl-C and SIGTERM, and for a new folder even after `kill -9`. No system call adds several names to an existing folder at once, and that folder can't be swapped, since it may be a mount point or a shell's working folder. The next `get` takes the part back |
| Only its owner adds to a folder of outputs | So do administrators, earlier publishers, and anyone in a shared folder | The second. Each of the three is a documented use of 0.3.0, which the first would refuse |
| The storage key must be allowed to delete | Don't let workers delete | Both. Workers never delete, so only the schedulers' and analysts' keys need the right |
| Jobs of an earlier release still run | A bad record that a `TaskJob` reports twice counts twice since 0.3.0 | Both still stand. See below |

## Bad records that are reported twice

A job of 0.2.0 loads and runs, but if it reports one bad record twice in a stage, it can now pass its limit and fail. 0.2.0 dropped repeats because
the scheduler held every bad record. Since 0.3.0 a table may have any number of them, workers write the lists, and the scheduler only adds up counts.

| Option | |
|---|---|
| The scheduler holds each record again | Its memory would have no bound |
| It does so only for the old constructor of `BadRecord`, with a small limit | Jobs of 0.3.0 use that constructor too, and would lose their lists for `get --bad-records` |
| Each worker drops the repeats that it sees | It misses those across a split or a restart, so the count would depend on faults |

None was built. The changelog of 0.3.0 gives the step for such a job.
