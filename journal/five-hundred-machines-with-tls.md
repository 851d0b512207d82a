# The storm and a failover on 500 machines, with TLS

## The questions

The brief asks for up to 1,000 nodes. [500 were the most](losing-machines-at-the-peak.md) that had been tried, and none of those runs had TLS.

1. Do 3,000 real workers with payloads of 4 MB start within 1.3 times their floor, which has no scheduler?
2. When two of five schedulers die and a tenth of the hosts fall silent, are the other workers back within 3 s with their leases, and is the answer exact?

One machine holds about 1,000 real workers, which share one network stack, so it can answer neither. A rehearsal on 28 machines asks only whether the commands work there.

A request for 1,000 machines was refused: no more than 500 were to be had. So the questions go to 500, with a third: do 10,000 real workers start and outlast the same losses with TLS?

## The rehearsal

It had 60 workers on 20 hosts of one core, and found two faults of the rig. The floor's workers dialled the benchmark by its address, which the certificate does not name. My script for the losses killed three schedulers of five, and the cluster rightly stopped.
With those mended, 99% of the tasks ran after 3.98 s, against a floor of 4.48 s. The losses gave an exact answer, and a new leader answered after 3.7 s. I had frozen three hosts and the benchmark counts two, so its other figures are of no use.

## The run

Commit 7794d6ea ran once on 478 hosts of one core, 16 stores, five schedulers and a control machine. **Both benchmarks failed in their own harness, so neither checked its answer or gave its figures.** The cluster cost 166 core-hours, and the rehearsal 6.

```sh
fleet bench CONTROL storm --scenarios distinct --seed 7
fleet bench CONTROL storm --scenarios losses --task-seconds 45 --seed 7
```

**The floor was never measured.** Only about 2,270 of its 3,000 invocations reached the platform. The benchmark opens 3,000 TLS connections at once from a cold JVM, and took every error for the timeout of a call that goes on.
The rest probably timed out while connecting. Such a call is now sent again, and any other error ends the run at once.

**The losses came, but the benchmark did not count the lost hosts,** probably since they woke after 30 s, before it looked. The job succeeded, and these figures are from the leader's own list of attempts, in seconds from the submit.

| | |
|---|---|
| Half, 99% and all of the tasks were granted | 5.1, 9.3, 11.4 |
| The leader was killed, and 47 hosts were frozen | 21.9 |
| Another scheduler was killed | 23.8 |
| A leader began, in term 3 | 27.5 |
| The frozen hosts' 295 leases expired | 38.0 to 38.4 |
| Leases that the other hosts lost | None |
| Attempts on the other hosts that failed, since their payload made no progress for 20 s | 475, from 28.5 to 32.2 |
| Needless backups | 14 |
| The job ended | 104.5 |

A read of a payload took 0.7 s in the median, and 23 s for the slowest 1%. The hung reads began before the losses, and the floor's workers, which had no scheduler, also took 11 to 16 s to fetch on the two hosts that I looked at.
So I suspect the rig: above 256 machines its network delays the first packet between two machines, and each front had to open its first TLS connections to 16 stores on one core. No run has told that apart.

The last tasks waited about 18 s for a slot after their failures. So the job took 104.5 s for tasks of 45 s.

## The answers

1. Not answered.
2. In part. No healthy worker lost its lease, and the job ended. The time until all were back is unknown, but over 5.6 s, which is when a leader began. That misses the goal of 3 s.
3. Not tried, since the first two had failed.

My mistake was to queue the second benchmark behind the first without looking, and to rehearse with 60 workers what breaks only with thousands. [The attempts](five-hundred-machines-with-tls.json.gz) are beside this file.
