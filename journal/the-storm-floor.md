# Getting a storm close to its floor

## Choosing the floor

The goal is 99% of tasks running within 1.25 times what the platform and storage need by themselves.
Two floors were considered:

1. A stub that answers each dial with a prepared grant. It needs no change to the worker, but it
   counts the dial, the job's JAR and the checksum as part of the floor. Not built.
2. The same worker program, invoked directly to read the same objects and do nothing else. Built,
   as the fetch probe. It is the harder floor, and it showed the largest loss below.

The probe was later removed, since it was a second job for the production worker that only a
benchmark used, and it let anyone who could invoke the function make it read any key. The floor is now
the first kind (`Dealer`). It includes the dial, the JAR and the checksum, so it is higher, and ratios
against it can't be compared with those below. With 40 workers on a shared machine they were 1.28
for one payload and 0.96 for a payload each, in one run.

The harder floor is back, beside the other, as the bare floor. `BareFetch` is a program of the benchmark's
own, which the host runs in the worker's place with the worker's options and start-up cache. It does what
the probe did, and the production worker has no second job. [The cold worker](the-cold-worker.md) has what
was done to close the gap.

The first floor of a run is thrown away, since a platform that has not compiled its own code yet
would raise it (20 s against 16 s, in one run of 1,000).

## The loss was the worker's CPU

The first storm of 1,000 took 37 s against a floor of 19 s. With 30 workers a core, time is CPU time,
and the machine was shared, so wall clocks could not guide the work. The figures here are the CPU
time of all of a worker's threads, 1.5 s after its launch, averaged over 8 workers and 16 probes.

| | Probe, ms | Worker, ms | Ratio |
|---|---|---|---|
| At first | 178 | 350 | 1.97 |
| CRC-32C instead of SHA-256, no hashed record, no copy of the payload | 184 | 248 | 1.35 |
| The copy put back, and no pattern switch before the dial | 165 | 214 | 1.30 |

- **SHA-256** has an intrinsic only in C2. A cold JVM hashed 4 MB in slow code while it compiled the
  fast code. CRC-32C has one in the interpreter. Uploads are still named and cached by their hash,
  but a worker now checks the CRC, as it does for segments. That catches damage and not forgery.
  Whoever could forge an upload can already run code in the same sandbox.
- **The AOT cache does not hold** the class that a pattern switch generates, nor the method handles
  behind a record's `hashCode`. A class-loading log showed both being built on the way to the first
  step.
- **Dropping the copy** of the cached payload meant fetching it again after a task had scribbled on
  it. An existing test forbids that, so the copy stayed.

What is left is the dial, the job's JAR and deserializing the task. When workers have a core each,
that should add about 50 ms, which was not measured. When they share cores it is a ratio, and the
goal is missed: five storms of 1,000 on a quiet machine took 1.28 to 1.51 times their floor.

## Starting 1,000 JVMs at once starved everything else

With 190 workers on 6 cores, all processes came up together at the very end, and heartbeat replies
took between 250 and 500 ms at p99. The host agent, the schedulers and every running worker were
waiting behind the starting JVMs. On Lambda none of them share a core.

A host can now limit how many processes start up at once, and the benchmark sets one a core, for the
floor too. With 1,000 workers on a quiet machine, p99 was then under 25 ms, against 100 to 250 ms
without the limit. This spreads the dial-backs over
the whole start-up, so the burst is tested elsewhere: `bench scheduler` has 18,000 dial in within
5 s, and `--starts-at-once 0` gives the old behaviour. It was not the hosts' default at first, so that other
benchmarks stayed comparable with their baseline, and now is.

Without the limit, the platform's times also bunched together, as if the host's loop were seconds
behind. The memory check was the first suspect, but it already ran elsewhere. The loop did start a
thread for each worker's output, and starting a thread waits until it has run. That now happens off
the loop. The unlimited storm went from 2.0 to 1.7 times its floor, but the second run had a quieter
machine, so the gain is not established. One early unlimited storm on a busy machine took three
times its floor, and some of its tasks were never a worker's first. Its report was lost, and it did
not recur.

## The first invocations are slow

The floor's calls reached the platform within 0.1 s, and the scheduler's after 0.8 to 1.0 s (the median of
100, two runs), because the AWS SDK ran cold on two threads. On eight it took 0.3 to 0.4 s. This
matters most where hosts have cores to spare and the floor is short, which was not measured.
