# Where the time goes after the first redesigns

## The questions

1. Does the new end of a stage shorten the tail on a real fleet as it does in the model, which was 29% too quick on 10,000 workers?
2. Can a leader of four cores take 10,000 real workers with TLS? Simulated ones could not say, since they filled their own process first.
3. Does the new rig hold at 256 machines, with one keeper of request rates and 32 shards?

A dozen machines have rehearsed the same commands, but they have neither the crowd nor the store's load.
To save three minutes of the fleet, one day's bytes stand in for the next night, and the week is left to the next table.

## The runs

The code was a94d8e7d with [BoringSSL for workers' connections](../a-crowd-at-the-door.md). The 256 machines had the roles that they had [for 0.6.0](README.md), but with [the new rig](../a-truer-rig.md): TLS, sharded stores in memory, and S3's rates on every request.
**0.6.0 has not run on this rig,** so its figures are no fair comparison. Each column is one run with seed 7, and both answers were exact. The fleet cost 385 core-hours.

```sh
fleet bench CONTROL full-size --size 5.714TB --file-size 2.7GB --nights 1 --skip-plain   # WORKER_SIZES=1GB,2GB
fleet bench CONTROL full-size --size 5.12TB --file-size 0.34GB                           # 10,000 workers, LINK_MBIT=80
```

The first has one night's bytes but all seven days' groups, so its last stages have more to do than the next night's. The limit is the input's bytes ÷ (workers × link).

| Seconds | One night's bytes, 3,000 | The week, 10,000, scaled |
|---|---|---|
| **From the launch to the result** | **75.5** | **149.0** |
| The limit | 24.4 | 51.2 |
| Dollars | 2.33 | 34.02 |
| Before the submit | 2.7 | 6.2 |
| Workers have a task: half, 90%, last | 4.0, 4.6, 7.5 | 6.4, 22.1, 23.0 |
| The scan is done | 42.6, 44.1, 46.6 | 95.1, 113.0, 120.1 |
| Early merges are done | 41.5, 44.5, 46.6 | 109.9, 122.3, 124.2 |
| A level of merges is done | 54.4, 56.0, 58.4 | 129.3, 129.9, 137.4 |
| A second level is done | None | 138.9, 139.0, 140.4 |
| The result is written | 63.6, 64.9, 69.7 | 141.1, 141.3, 141.7 |
| Committed and published | 72.8 | 142.8 |
| **From the scan's 90% to the result** | **28.7** | **29.8** |
| Up to that 90%, computing, compiling and collecting | 22.9, 8.0, 2.6% | 5.9, 2.7, 0.4% |
| Waiting for a core, for reads, and for the log | 45.9, 4.6, 2.3% | 38.0, 9.1, 5.5% |
| With no task, and not reported | 11.9, 0.3% | 19.2, 18.0% |
| Receiving, as a share of the link | 57.0% | 48.0% |
| A read's first byte: typical and slowest 1%, ms | 56, 911 | 113, 1,824 |

`first-redesigns/` has each whole report, with why the last were last, and each timeline.

## The answers

1. **No. The model had forecast a tail of 11.8 s for the next night, and this run's was 28.7 s.** After the scan, 128 of 3,000 slots merged for 8.9 s, and then 32 wrote the result for 10.7 s. Both mostly computed, on workers that have 0.58 of a core.
   Two faults in turn cost the second of them 5.6 s. Planning took 2.3 and 0.6 s, the commit task 2.3 s, and the publish 0.8 s.
2. **No. The leader died 15 s after the submit,** when dials had taken all its descriptors, and 7,400 leases were lost before its successor had everyone back. That one used 3 of its 4 cores until the scan ended, and once lost the lead for want of an answer.
   [A crowd at the door](../a-crowd-at-the-door.md) has the cause. So the run also shows an unplanned loss of the leader at the peak, with an exact answer.
3. **Mostly.** The stores peaked at 3 of their 8 cores, and of 28 fronts none missed the rate keeper more than five times. But every delete that named a witness was refused, since only one shard has it, so nothing was cleaned up. The shards now ignore witnesses, as S3 does.

## What is the rig's

The hosts are short of cores for the whole scan. Two hosts ran 27 workers on one night's share, with no faults, once in each way. These are the CPU-seconds of one host, as the mean of the two, which differed by up to 14%.

| | All | The front | The host's relay | The rest, which is the workers |
|---|---|---|---|---|
| Without TLS | 297 | 48 | 40 | 209 |
| With TLS | 342 | 61 | 36 | 245 |
| With records sent together, a buffer beneath the workers' TLS, and AES-128 | 331 | 57 | 35 | 239 |
| The same, with the relay on real threads | 336 | 58 | 30 | 248 |

Eight cores need 37 s for the first row and 41 s for the third, against a limit of 24.4 s. So **this rig can't show a night in 36 s, whatever follows the scan.** It would need two thirds more hosts than 2,048 cores allow.
I had hoped that fewer calls to the kernel would win back what TLS costs. They took a quarter off the front's time in the kernel, and the rest is within the noise. Real threads gained nothing, and were not kept.
On Lambda each worker has its own share of a core, and neither a front nor a relay beside it.
