# Turns to write

## Problem

[The 40 TB run](real-size-runs.md#forty-terabytes) scanned on time, and then lost six minutes. All 3,000
workers wrote 37 MB at once, MinIO's nodes took each other for dead, and 2,576 attempts lost their work.
A store that is offered too much does not queue it.

That run cost 34 core-hours a minute, nearly all of it for scanning. `bench finish` keeps only the end:
tasks wait for one instant, write 37 MB each, and a sixth as many read it all back. It shows the same
failure, "storage lost a part of the upload", on 45 cores in two minutes. I should have built it before
that run.

## Options

| Option | |
|---|---|
| Longer timeouts | Built earlier. No gain, since it is the store that loses the parts |
| A random delay on each worker | It can't know what the store bears. It would cost seconds on S3, and be too short for MinIO |
| Back-off on each worker, as in TCP | A worker has one write, and its window can't go below that. The first signal is a lost upload |
| MinIO's own limit on requests | It suits one store, and must be tuned for each. Refused clients would retry for 90 s and then fail their attempts |
| A fixed number of writers | Right for one store only. S3 takes all 3,000 |
| The leader admits writers, and learns how many | Chosen. It alone sees them all, and then also knows that a waiting attempt is not slow |

## The rule

The first design bounded the bytes under way by what the store had taken in the last two seconds. On paper
that only doubles each round, so S3 would have needed seven rounds, or 3.5 s, to admit 3,000.

A turn's own speed says more. If `n` writers each got `s`, then `n × s / aim` would each get the aim. Adding
`s / aim − 1` to the limit after every turn gets there in one round, upwards and downwards, with no
averaging and no history. One crawling worker lowers the limit by less than one.

- **The aim is 16 MB/s.** A part then takes a second, far from the client's 5 s stall. With 32 nodes at
  4.8 GB/s that is nine writers a node, about the number at which that rate was measured.
- **Slow links are not a full store.** With a fixed aim, a fleet whose links carry 2 MB/s would be held at
  the minimum for ever. So the aim is at most half of the best speed seen.
- **That forces a small start.** I wanted to start at 256, so that mid-sized fleets never wait. But then the
  best speed could be one that was measured in an overload, and the limit would double from there.
- **Speeds had to be real.** The worker passed chunks of 8 MB to an uploader that sent parts of 16 MB, so every
  other "write" was a copy in memory at gigabytes a second. A chunk is now a part, and is sent from where it
  lies. That also saves a copy, and starts the first part 8 MB sooner.
- **A turn covers all that is queued,** up to four parts. With one turn for each part, every upload would
  stay half done until the end of the burst.

## Measured

375 workers on three hosts, four MinIO nodes of 4 cores, 5% faults, seed 1. That is the 94 workers for each
node of the 40 TB run. One run each, on the same machines.

| | Everyone at once | Turns |
|---|---|---|
| Seconds to write 13.9 GB | 56.7 | 33.1 |
| Attempts that failed to write | 23 | 0 |
| Tasks done after 19 s | 14 | 187 |
| Seconds to read it back | 30.3 | 24.5 |

Then 3,000 workers on 14 hosts, with 32 such nodes, wrote the 22 MB that a partial result had by then
[shrunk to](smaller-partial-results.md). No attempt failed, nothing was rolled back, and the answer was exact.

| Seconds after the submit | |
|---|---|
| 22 | All are due to write. Each host has 214 workers on 8 cores, which are full |
| 30 | Only 67 tasks are done, since the hosts are still making the bytes |
| 35 to 50 | 156 tasks finish each second, which is 3.4 GB/s |
| 54 | All 66 GB are written |
| 90 | 500 readers have read them back |

The reading took 36 s, at 1.8 GB/s, where such a store has given 6.2. Half of the readers were done in 15 s,
and three hosts were about twice as busy as the rest. So I take the hosts for the limit, but did not show it.
That run outlasted my timeout for the benchmark, so its answer was fetched and checked afterwards. A mistyped
option then spoilt the measurement of the store's own rates, and no machine time was left for the run with
outages. **Each command of a paid run needs a rehearsal, even a one-line change to one that works.**

## Who lost the parts

"Storage lost a part" turned out to be partly our doing. Against MinIO on four drives, a script cut off
one request of an upload after up to 30 ms and sent it again.

| Cut off and repeated | Uploads | Completed | Part missing | Other refusals | Acknowledged, then unreadable |
|---|---|---|---|---|---|
| Nothing | 960 | 960 | 0 | 0 | 0 |
| The part | 799 | 799 | 0 | 0 | 0 |
| The completion | 831 | 235 | 85 | 511 | 0 |

So a slow completion that the client gave up after 5 s usually cost the whole upload. The earlier trial of
longer timeouts had lengthened those of the parts, which were the harmless ones. A completion now gets 40 s,
except on S3 and the bundled store, where repeating it is safe. The test did not reproduce the 11 objects that
the 40 TB run could not read back. With one parity drive, two nodes of a set that count as offline would do that.

## What the check of the promises found

Both faults failed a job for the store's slowness, with short lives or limits, and neither gave a wrong answer.

- A large write to a paused store counted as stuck code. Only small writes had counted as waits for storage,
  because a slow link can make a large one look still. A large one now counts after 4 s in which no byte left.
- The hand-off's margin ignored queued uploads. A full window of 160 MB at the aimed speed takes all of its
  10 s. The margin now includes them, and a life that ends after 2 s of waiting for turns is storage's fault.

## Not built

- Keeping an object's parts, to send them again if the store loses one. With turns, none was lost. A second
  upload of the same key would also invite [MinIO's undoing of an overwrite](reading-ahead.md).
- Flushing each table once at a staggered time before the end, so that most bytes are written during the
  scan. By arithmetic, a flush at 85% leaves a quarter for the end but adds 15% to what mergers read. That
  gains about 14 s of 250 on the 32-node store, and nothing on S3.
