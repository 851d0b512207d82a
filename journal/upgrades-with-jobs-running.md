# Upgrades with jobs running

## Problem

An upgrade needed every job to end and every process to stop. With 4,000 jobs a night and queries all day, there is no such moment. [Levels](levels.md) named
the formats, but a leader took only its own level's workers and plans, and no two builds had ever run together.

## Getting workers of two releases

| Option | |
|---|---|
| The operator lists each release's functions | Every scheduler's options change in each upgrade, and again to go back. An old and a new leader would mean different things by one name |
| A header that names the level | No configuration, but Lambda would ignore it, so local tests would say nothing of AWS |
| Invoke, and see what comes | A fleet of the wrong release is paid for, and a job may starve |
| **Each function has an alias for each level** | Chosen. It is Lambda's own way, and no option changes. The price is two more commands when a function is deployed |

Safety does not rest on the alias. A worker states its level, and one that is not its alias's is refused. A follower used to refuse a worker of another
level before it sent it on, so one old follower would have dismissed the new leader's workers. Now only the leader judges.

A host serves its alias and the one before, whose command it has noted. Keeping some hosts on the old release would need no such note, but the only host of a small
cluster could then not be replaced until the last old job had ended.

## Whose level a job has

The first design took it from the reservation. But a retry may join that from another gateway, which in an upgrade is of the other release, and its plan would
have run on the wrong workers. So the plan carries the level. With that line taken out, the simulator failed at seed 5.

## Restarting a host

A host's workers die with it. That loses their work since the last checkpoint, and each restart in turn may charge the same task another loss.

| Option | |
|---|---|
| Wait for its workers to end | Up to 10 minutes for each host |
| Workers hand off on SIGTERM | It needs a handler in every worker, which runs with `-Xrs`, and `down` would wait for saves that no scheduler takes |
| **The leader asks its tasks to yield, and treats it as a bad host for 30 s** | Chosen. Both halves existed. Nothing is logged, since the command asks again until no task is left |

## A second build to test with

| Option | |
|---|---|
| A branch, or a stored archive | It goes stale with the next change |
| Build a patched copy with Maven | It compiles everything again |
| **Compile only the changed files into copies of the JARs** | Chosen. It takes 8 s. Each change replaces a short text, and the script names one that has gone |

`scripts/next-release` changes plans' serial version, the version of blocks, the field that gives a worker its lease and, after the raise, the fields of an entry's records and of a snapshot's last token.

## What was seen

One run at full length had five schedulers, two hosts and a gateway on four cores, which builds and a chaos run also used. The task was `LongAggregation state-mb=512 seconds=1500`.
One JDBC client inserted a row every 1.5 s, with no key and no retry of its own. The cluster was upgraded, taken back and upgraded again, and its level was raised when the task had ended.

| | |
|---|---|
| The three passes | 43, 105 and 76 s |
| The task | Exact, in 27 min 23 s. 17 attempts, none lost or failed |
| Inserts | 826, each once. The median took 0.3 s, and the worst 20 s, while the store, the platform and the hosts were replaced |
| Failed jobs, lost leases, tasks that finished twice | None |

Nine of the task's 15 yields were of no use: the same worker got the task back. They came just after the platform had restarted, probably for an insert that had no worker and could not use that one.

The first run of `chaos upgrade` passed its five minutes for a series of faults, since the next release trained its start-up cache under the load, for 119 s. The scenario was
changed to train it first, which hid a fault. [That is undone, and the fault is fixed](training-beside-the-workers.md).

### A night through an upgrade and two losses

`bench burst --seed 1 --schedulers 5 --lose 2 --window 300s --upgrade-to NEXT` upgrades every node in its first minute, and later kills two leaders for good. The clients stay on the earlier release,
so the level is not raised. Each row is one run on four busy cores. Every job was published once, and every task's input was covered once.

| Workers | Jobs | Tasks | Grants | Yields | Lost leases | A small job's p95 |
|---|---|---|---|---|---|---|
| Simulated, on 3,000 slots | 4,000 | 33,652 | 33,652 | 0 | 0 | 3.4 s |
| Real, with `--real --jobs 120 --slots 16` | 120 | 882 | 1,085 | 203 | 0 | 4.9 s |

## Not built

- That a release logs no new field before the raise [is checked](loosened-tests.md#the-gaps-that-earlier-readings-left) only as far as the core's tests reach at the old level.
- `mayfly upgrade` drives only a local cluster. On several machines the operator restarts the processes. The aliases have not been tried on AWS.
- A materialized view's parts are marked with a hash of the classes of the build that planned them, taken from the JARs' own checksums. A build's time would have been simpler, but would change every JAR in every build.
  Workers of another build at the same level are not told apart.
