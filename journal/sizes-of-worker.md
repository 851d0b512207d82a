# Sizes of worker

## Problem

Every worker had 2 GB. A task that needed more failed its job, and a scan that needs less paid for all of it.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| May a large worker take a small task | No. Each class has its own queue, idle workers and invocations | Filling it, which makes a job's cost depend on chance, and ties its checkpoint to that size |
| How a size gets slots in a full cluster | `FleetMix` spends each job's share on its classes, the largest first. A class at its target starts no task while another waits | Waiting for a slot to fall free, which never happens while small tasks queue |
| What is shared fairly | Memory, rounded up so that everyone gets a first worker. Of ten slots, an analyst on 8 GB gets two beside one on 2 GB | Slots, which would give the first four times as much |
| When a stage moves up | When a quarter of the tasks that have begun ran out | At the first, which lets one skewed task make thousands four times as dear. The quarter is a judgement, not a measurement |
| Who decides | The leader, which logs the size in the record that ends the lease | The rules, which would then depend on the operator's functions |

A Parquet file that is too wide was called bad input, which is never tried again. It now counts as a lack of memory.

## Measured

Single runs, with sizes of 1, 2 and 8 GB, on four cores of a busy machine.

| Job | On 2 GB | Then on 8 GB |
|---|---|---|
| A Java job that holds 5 GB | Ran out after 4 s | Succeeded in 10 s |
| Sums of 1,200 Parquet columns, 642 MB | Ran out after 24 s | Exact, in 189 s. Why that is so slow is not known |

## A share of a core

The platform freezes a worker that has used more than its share, since a container can't make control groups. A query of one
task on a cold worker took, in three runs each:

| | No cap | A core for each 1,769 MB |
|---|---|---|
| 1 GB | 0.4 to 0.7 s | 0.7 to 0.9 s |
| 2 GB | 0.4 to 0.6 s | 0.5 to 0.7 s |

At 2 GB the cap is 1.16 cores, so it should matter only while a JVM compiles beside its task. It applies to every figure that is
measured with the profile `aws`: `bench full-size`, `sql-night`, `outage` and the fleet's. Those have not been measured again.
