# A host trains its workers' start-up cache while they run

**The problem.** A host of a new release did not start until its workers' [cache](worker-start-up.md) was trained. That takes about 15 s on idle cores, and took 119 s
under the load of `chaos upgrade`, whose first run passed its limit for a series of faults. The scenario was then changed to train the cache before its load began, and passed.

That was wrong, since it loosened a fault test and left the fault. `mayfly upgrade` trained before it stopped any node, so it only took longer. But `mayfly start` and
`mayfly host` trained while the host was down, as an operator of several machines would find. With one host no job ran meanwhile. A new JDK did the same.

| Option | Verdict |
|---|---|
| Tell operators to run `mayfly prepare` first | It helps, but nothing checks it, and a restart after a crash has no such step |
| Ship the cache in the archive | It is valid only for one JDK build and one set of paths |
| Leave a detached process to train it | It would outlive `down` |
| Train at a low priority | A busy host would stay without its cache for longest, and its starts cost most. Not tried |
| **The host trains it in a child process, and takes work at once** | Chosen |

A worker's command names the cache before it exists. The JVM starts without one that is missing, and the trained file is moved into place whole, so the next worker
uses it and nothing restarts. The host is given the trainer's command in `--prepare`, since it knows nothing of JVMs. `up` still returns only when the cache is there, so that
what is timed after it is not cold, but its jobs run meanwhile. `upgrade` no longer waits at all.

## What it gains

A cluster's only host was stopped and the cache deleted. Beside eight busy loops on four cores, `mayfly start host-1` was followed by a query of one task.
Old and new ran alternately, three times each, on a machine whose other cores were busy. Times are seconds from that `start`.

| | The host is up | The query has its answer | The cache is there |
|---|---|---|---|
| Before | 48.1, 43.7, 43.7 | 53.6, 48.0, 46.8 | With the host |
| **After** | 8.9, 6.3, 6.1 | 14.0, 11.6, 11.3 | 28.0, 26.5, 27.0 |

That the training also ended sooner was not expected. A host has a process session of its own, so the kernel probably gives its trainer a larger share than the command's had. This was not checked.

`chaos upgrade` is as it first was, and passed with seed 1 on four cores. Its upgrade of every node took 71 s, and the longest gap between commits was 3.2 s.
The old code passed that seed too, with an upgrade of 143 s beside a build, so the scenario does not show the fault every time. `RollingUpgradeTest` does: it holds the
trainers' lock through two upgrades, requires inserts to go on, and then requires the cache to appear.

A second run, with the random seed 763033 and a load average of 65 to 110 on the machine's 32 cores, passed narrowly. Its upgrade took 131 s, and its faults 308 s of the 330 s
that are allowed. Restarting a node took 10 to 18 s there, also when going back to a release whose cache was trained.

A training that fails [is repeated](bugs/l98-failed-training-is-not-repeated.md).
