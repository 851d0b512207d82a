# The baseline

The baseline is commit `fca5422`, the first at which the demo and both benchmarks ran with their
answers checked. The workloads of `bench join` and `bench nightly` have not changed since.

It is not a naive version. The parts were built side by side against one set of contracts, so it
already has the vote floor, splitting, and grouping below the join. Later gains over it are small
because of that, not because the early work was free.

First runs, one each, on a 32-core machine that was also building and testing (load average 3 for the
join, up to 68 for the nightly run), a few commits before it:

| Run | Seconds to manifest | Billed seconds |
|---|---|---|
| `bench join`, 16 cores, warm | 1.44 | 35.6 |
| `bench join`, 16 cores, from no workers | 4.47 | |
| `bench nightly`, 500 slots, ideal 180 s, 33 faults | 211.7 (1.176×) | 97,446 (1.083×) |
| `demo`, pinned to 2 cores | 38.4, and 54 for the whole command | 434 |

docs/performance.md compares the current code with it, and
[figures-of-the-first-release.md](figures-of-the-first-release.md) has the earlier comparisons.
