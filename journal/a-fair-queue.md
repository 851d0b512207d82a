# A fair queue for 4,000 jobs

## The problem

A model's stress test of 0.4.0 found that five analysts with 200 jobs each filled the limit of 1,000 and locked everyone else out. In its burst of 4,000 jobs
from 2,000 analysts, a job of 0.2 s took 45 s at p95, and there were 33,022 yields for 34,000 tasks.

`bench burst` rebuilds that burst from its totals. All figures here are single runs on four cores of a shared machine, which held the schedulers, the store, the clients and the workers.
Workers are simulated unless a section says otherwise: they run the real lease code, and no rows.

## Where the queue is

| Option | |
|---|---|
| A state before `RUNNING`, and a record that starts a job | It bounds the leader's work for each tick. But every rule about paths, keys, pins, levels and losses would need one more case, and a limit on running jobs is a second scheduler in front of the fair one. Not built |
| Keep queued plans in the bucket | It lifts the limit on tasks, at a read for each start. 4,000 jobs fill a thirtieth of that limit. Not built |
| **Acknowledge the job as ever, and let it wait for a slot** | Chosen. It needs no record, and a queued job keeps every promise that a running one does |

So the limit is now 10,000 jobs, and *queued* only means that a job has had no grant. It is a flag beside `RUNNING`, since programs test for that state.

A higher limit alone moves the lock-out to 50 analysts. I first thought of letting an analyst hold only as many places as are free. By arithmetic, eight more analysts
then take the rest by halves. Keeping the last quarter for analysts with at most two jobs takes over 800 more.

## Yields

Any waiting head start made every job give up all that it held above its share, after a turn of 100 ms. In a burst one always waits. Yet 3,000 slots with tasks of 3 s free a slot each millisecond.

Now a head start stops only as many attempts as it lacks, and none while slots come free often. A fair share leaves a task of under 8 s to finish. Together these gave 81 to 405 yields
for 33,652 tasks in four runs. I did not measure them apart, and the old policy never got through this benchmark's checks, which at first waited for acknowledgements that a lost connection can take.

An attempt's position can reach the end long before its work does. So the forecast is believed only while the attempt's whole length stays under those 8 s.

## What the burst costs

I expected the shares to be the cost, and most of it was elsewhere.

| Step | Seconds to the last manifest, against an ideal of 36.7 |
|---|---|
| A limit of 1,000 jobs, a client for each analyst, and no warm-up | About 134 |
| A limit of 10,000, a warm-up, and one client whose calls share their probes | About 88 |
| The new yields, and the next three changes | 51.9 |

- Each waiting call asked every member who leads, 2.5 times a second. For 4,000 calls in a gateway that is 30,000 requests a second. Separate commands still probe separately.
- A submit counted to 4,096 twice to list no inputs, which was 40% of the client's samples.
- Reservations and seals walked all jobs, on every member. They now use indexes by path.
- The spare slots of each job were worked out from all analysts, four times a second.

Looking up a job's attempts and storage problems directly then took the leader's one thread from 12.7 to 10.8 processor seconds, and left the burst at 52.9 s.
Threads of their own for markers, in the same run, showed no gain and were dropped. Summing all jobs' tasks at each submit is still a tenth of that thread.

**At full size both goals are missed here.** The burst takes about 180 processor seconds, of which Java's compilers take a quarter or more, and four cores have 40 while the jobs arrive.
An eighth of the burst is what 32 cores would give each job, but for that one thread.

| | Goal | 4,000 jobs, 3,000 slots | 500 jobs, 375 slots, two seeds |
|---|---|---|---|
| A lone job of 0.2 s, p95 | 2 s | 22 to 26 s | 1.16 and 0.99 s |
| Of which in the queue, p95 | | 1.9 to 2.6 s | 0.09 and 0.06 s |
| The burst against its ideal | 1.15 | 1.34 to 1.44 | 1.08 and 1.07 |

With five schedulers and two leaders killed, all 4,000 jobs were published once and every task was covered once. That took 2.5 times the ideal, and 2,693 leases were lost on the full cores.

Run again on four busy cores, it took 2.3 times the ideal and lost none. The simulation [may have run out of sockets](losing-machines-at-the-peak.md#why-thousands-of-simulated-workers-lose-their-leases).

Most of the miss is the machine's. When the same 4,000 jobs arrive within 60 s, the same four cores meet both goals, with 1.04 s and 1.10. The slots are then seldom all taken, so that run says little about sharing.

## Small queries beside the nightly job

`JdbcTimes` sent 20 queries a second while `bench full-size --gateway` ran the nightly query on all of four slots. Links were held to 150 Mbit/s to leave the cores some room,
and the store had no added latency. The times are from the third run of 20 s.

| | In the queue, median and p95, ms | p95 in all, ms | The nightly job's yields in three runs |
|---|---|---|---|
| A freed slot goes back to the nightly job | 277, 779 | 5,443 | 140 |
| A tenth of the slots stand by, for head starts | 221, 454 | 1,118 | 105 |
| **Up to four stand by, for any small job** | 3, 24 | 458 | 33 |

The last row also has 100 queries of warm-up and a shorter path for publishing, so the queue's column is the better evidence. Its first two runs had a p95 of 29.7 and 1.03 s:
cold JVMs on four cores can't keep up with this rate.

The 29.7 s are probably not the slots' doing. A cluster that had just started, with TLS and no nightly job, had a p95 of 33 s at only 5 queries a second, and 0.24 s in the next 20 s.
Its jobs took under a second on average, but the first was submitted over 10 s late. At 20 a second that was about 30 s, and the p95 was 85 s. A gateway starts its planners only
when the first statement comes, and they then warm up beside every waiting client's polls. They now start with the gateway, and the wait still shows. At 5 queries a second from the moment of a gateway's restart, on four cores of a busy machine,
the p95 of the first 15 s was 20.8 s, and 24.1 s on 0.5.0. That of the next 15 s was 0.26 and 0.37 s. Each is one run, so the gain is within the noise.

The first version failed for two reasons. The stream needs 1.7 slots, and a tenth of four is one. And by the rule for loans, an analyst who holds over half an even share soon has no head starts left.
My rule about slots that come free had a flaw too: it counted the small queries' own ends, and so withheld the yield that they needed.

## Where slots stand empty

These have real workers.

| Run | Against the ideal | Where the rest goes |
|---|---|---|
| `burst --real --jobs 40 --slots 24 --schedulers 5 --lose 2 --storage-outage 3s` | 1.39, with exact answers | About 11 of the 19 s are in the first 16 s, in which under half of the slots had a task while JVMs started. Leases took 1.12 times the work |
| `sql-night --slots 4 --analysts 25 --burst-only --own-code` | 3.24 | Slots had no task for 43% of the time. The night started 58 workers, and its burst has 19 s of work |
| `faults` | 1.27 | Slots are empty for only 6% of the time. Work that lost workers had not saved is 15% of the ideal |
| `nightly --slots 16 --waves 4 --task-time 15s --faults 40%` | 1.19 | Only seven faults fired, since workers live long. Leases took 1.08 times the work, and the start and the last stage took 4 s |

So bursts of jobs with their own code lose their time to starts, one for each slot that changes hands. Starting the next worker while the last still runs would hide that,
but needs room on the platform beyond the slots. It was not built.
