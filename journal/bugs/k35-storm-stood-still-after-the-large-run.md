# `bench storm` stood still on the fleet after the 40 TB run

**Found by** a model that ran the benchmarks of 0.2.0 on a fleet.

**How it showed.** The benchmark had not stored its payloads after 75 s. Just before, a benchmark of the store alone had printed nothing in 60 s.

**Cause.** Not known. Both were waiting for the store, and the storm had yet to submit a job, so the scheduler is an unlikely cause. The store's nodes were not examined.

**Open.** No fleet was at hand to repeat it. On one machine, `bench storm --workers 100 --scenarios distinct` ran to its end. It has no test.
