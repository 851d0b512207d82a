# The fixed cost of a short job

## The problem

With 10 GB on 32 workers, the links need 4 s, and each `--shape` took 4.5 to 6.9 s more. The aim is 3.5 s.
[Starting the fleet sooner](starting-a-fleet.md) had not moved those figures.

## The floor, and one run against it

I logged every request at the benchmark's front, and merged that with the job's attempts. The run had 4 workers,
1.25 GB and no faults, on a busy machine. A request takes 30 to 55 ms there, as on S3. The floor is my estimate for this design.

| Seconds | Measured | Floor | What sets the floor |
|---|---|---|---|
| From the command's launch to its first request | 0.8 | 0.45 | A JVM and Calcite |
| Listing, reserving and submitting | 0.5 | 0.2 | Four requests in turn, where there were seven or more |
| Until the last worker scans | 1.0 | 1.0 | Cold starts of up to 1 s, and a JVM |
| The scan, beyond its links' time | 0.45 | 0.15 | A first byte and a last write |
| The last stage | 0.9 | 0.5 | A read, and a write of 14 MB |
| Publishing | 0.55 | 0.35 | Two markers, their listings, the check and the manifest |
| In all | 4.2 | 2.65 | |

So the aim leaves under a second for two things that this run did not have.

- **A fault.** Seed 1 cuts one worker off silently. In `tiny` on 12 workers, its lease ended 2.5 s after its grant. Its
  pieces then ended the scan 0.6 s after the last healthy task. The zombie keeps its place on the platform, so the next stage's
  12 tasks ran on 11 workers.
- **Cores.** A new worker used 3.5 CPU-seconds in `nightly`, and the schedulers, the relay and the front 29 more between
  them. With one core for each worker, scans that the link allows in 4 s took 5 to 6.

## What was changed

| Change | Its own gain |
|---|---|
| The client asks for the workers of the job's widest stage, and not only of its first | In `distinct` on 12 workers, the last one began to scan 1.2 to 1.6 s after the submit, instead of 2.3 to 2.7 s (three runs each) |
| The look at an output path sends the listing that it will need, and finds a missing key with one read instead of a HEAD and a read | One round of requests instead of two, before the workers are invoked and again before the seal |
| The check of large output asks for the disk's checksums beside the sizes | One round fewer. Counted, not timed |
| The client lists the puts under way while it fetches the cluster's speeds | One round fewer. Counted, not timed |

The first was the only large gap. A scan that waits for a table to broadcast is planned at run time, so the job had
asked for six workers. The others were invoked 1.3 s later, and the job paid for two cold starts in a row.

I had meant to have the leader keep those early workers until their stage begins. It need not. If the first stage
outlasts their idle timeout, their sandboxes stay warm, and a wrong guess costs a second of each.

Over the ideal, `distinct` went from 5.8, 6.7 and 6.2 s to 6.2, 5.9 and 5.1 s. The machine's load was about 100,
and the two builds also differ by other work.

In the end, `bench full-size --size 10GB --seed 1` on 32 workers gave these figures, in one run each on a shared machine.
A worker was cut off silently in every run. **The aim of 3.5 s is missed for every shape.**

| Seconds over the ideal | `nightly` | `tiny` | `filtered` | `distinct` |
|---|---|---|---|---|
| [Earlier](starting-a-fleet.md#what-it-came-to-on-one-machine) | 6.9 | 4.5 | 5.3 | 6.3 |
| Now, with other work on the exchange too | 5.5 | 4.3 | 5.5 | 5.7 |

## What did not help

These ran on the product's scheduler in simulated time, with cold starts of 0.3 to 1.2 s and 5% faults. Each cell is
the mean end of the scan in seconds, over 6 to 100 seeds. The last two rows are a second series, on later code.

| | 4 s on 32 slots | 6 s on 256 | 22 s on 256 |
|---|---|---|---|
| As it is | 6.2 | 10.0 | 26.9 |
| Heartbeats every 0.4 s | 6.3 | | |
| Pieces as short as 0.75 s, instead of 1.5 | 5.9 | 10.4 | 27.4 |
| As it is | 6.1 | 10.0 | 26.7 |
| Pieces as short as 0.5 s, only from tasks that have no worker | 5.9 | 10.0 | 27.2 |

I had expected quicker heartbeats to halve a silent worker's cost. They gained nothing, probably because its pieces
must wait for a free slot anyway. Shorter pieces gain 0.3 s on a small fleet and lose more on a larger one, so neither was kept.

Planning the next stage as a task took 0.1 s in these runs, which leaves little to gain by starting it early. The check could
overlap the first marker's listing, but that is one round in the code that guards against a restored bucket.

## Warm jobs

A warm job of one task had slowed to 136 to 194 ms, from 87 to 107 in 0.2.0. `bench small --seed 1` now gives a
median of 127 ms, against 120 ms for 0.2.0 a minute earlier on the same 12 cores. The worst of 30 was 241 against 229 ms.
