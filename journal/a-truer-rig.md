# A truer and cheaper rig

## The problem

The three runs of 0.6.0 on 256 machines had no TLS, which users must have. Only their input met S3's request rates. Their
MinIO took in 3.5 to 5 GB/s, so it and not Mayfly set the pace of a scan's end. And 190 s of one run's 466 went on neither
job, at 2,000 cores.

Nothing below has run on a fleet yet. The fleet's script was rehearsed on one machine, with each role in a network
namespace of its own: two nights on two shards, and one query on four MinIO nodes. Every answer was exact.

## Who keeps the request rates

S3 serves 5,500 reads and 3,500 writes a second under a prefix, whoever asks and for whichever key.

| Option | |
|---|---|
| A share for each host, as input had | One merge that reads 3,000 segments would get 25 reads a second, and take two minutes |
| A share for each store | One table that 3,000 workers fetch would get 170 a second |
| **One keeper, which each front asks by a datagram** | Chosen, for input too. It has at most some tens of thousands of questions a second, and the trip hides in the 27 ms to a first byte |

A front that has no answer in 100 ms serves the request and says so in its log, so a run should check those logs.

## A store as fast as its machines

| Option | |
|---|---|
| MinIO with no parity | It would still pass most bytes between its nodes, since any node takes any request |
| A bundled store for each scratch bucket | Mayfly has no scratch buckets yet, and 0.6.0 could not be run beside it |
| **A bundled store on each machine, in memory, with the fronts hashing keys among them** | Chosen. Each byte crosses the network once |

A listing or a delete of many keys goes to every shard, and the front merges the pages. The first design had each shard
add S3's latency. A listing would then take the slowest of 32 draws, and one in ten would meet a late reply of up to a
second, on a commit's critical path. So the front adds the latency, once. It also drops the header in which a bundled store
states its newest marker, since a shard has only some, and the cluster is told that its store is S3.

One object's bytes still come from one machine, which S3's would not. The shards lose data with any machine, so runs that
lose store nodes keep MinIO.

## TLS

Two workers scanned 1.9 GB each on a busy machine, once each way. These are CPU-seconds.

| | Workers | Front | Store | Schedulers |
|---|---|---|---|---|
| Without TLS | 22 | 8 | 2 | 17 |
| With it | 24 | 10 | 6 | 21 |

The fleet's hosts were 72% busy in the middle of a scan, and over 90% at its start. By these figures a run with TLS needs
about a tenth more hosts to be as it was, and more than that for its links to be full from the start.

### Handshakes

The first run of `bench scheduler --parts capacity` with TLS failed: of 2,000 simulated workers, 1,467 lost their leases.
A handshake costs the JDK 1 to 1.7 ms on each side once it is warm, and 4 ms at first. The scheduler did that on the threads
that carry heartbeats, in order of arrival. A worker gives a dial up after 3 s and dials again, so under a long queue the
scheduler probably finished handshakes that nobody waited for, while it did not hear those who were connected.

Handshakes now have threads of their own, take the newest first, and skip closed connections. The simulated workers' own
side moved off their loops too. The same run then ended with 379 lost leases, on a machine whose load was twice its cores.

These are single runs with `--tasks 20000 --seed 1` on a quiet machine of 32 cores, which the schedulers and the simulated
workers share. Cells have the build before that change, and then a later one, which also has the new end of a stage.

| Simulated workers | Second attempts at the start | Seconds until all are back after the leader's death | Second attempts then |
|---|---|---|---|
| 10,000 without TLS | 0, 0 | 1.5, 1.8 | 0, 0 |
| 3,000 with TLS | 27, 1 | 2.0, 1.9 | 77, 0 |
| 10,000 with TLS | Over 4,800, and 16 | Not reached | |

**With TLS, neither run of 10,000 ended its second job within the 80 s that it was given,** where the whole run without TLS
took 21 s. The cause is not known, and two leads point at the benchmark. It waits two minutes for each task's
acknowledgement, which a worker that redials into its next grant may never hear, and the run of 2,000 failed in that wait. And
its workers then kept the descriptors of abandoned handshakes for 3 s, which has since been mended. The cause must be found
before a fleet of 10,000 runs with TLS. By arithmetic, so many redials need at least 10 CPU-seconds of a new leader, so on four cores
they can't all be back within 3 s. Resumed sessions, or a native TLS library, are the next things to try.

## The idle fleet

Between the two nights lay 82 s. The benchmark waited for the last frozen or cut-off worker to leave, so that the meter
would be final. It then ran the query that checks the view, with faults still on, and waited for that query's zombies too.

| Option | |
|---|---|
| Start the next night beside the zombies, and bill by invocation | They hold slots that the next night needs |
| Heal the faults at the job's end | The bill would be too low |
| **Kill them, and bill them as if they had lasted out their faults** | Chosen, on a fleet only. It can only err upward, since a cut-off worker may give up sooner |

The check now runs without faults, and the right answer is worked out meanwhile. `--skip-plain` leaves out the plain query,
and the report says how many seconds lay outside its jobs. A job's table and timeline are saved before anything is waited for.

## The count of second attempts

The capacity benchmark took the last job of a list that has the newest first. So its count "after the leader's death" was
that of the start. It now asks for its own job, and counts grants, which the log has, and not the attempts that a new
leader happens to remember. The manual's two zeros for simulated workers came from the old count. That of 10,000 was measured again, and is still
zero. That of 18,000 is taken out.
