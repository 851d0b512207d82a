# `bench storm` stood still on the fleet after the 40 TB run

**Found by** a model that ran the benchmarks of 0.2.0 on a fleet.

**How it showed.** The benchmark had not stored its payloads after 75 s. Just before, a benchmark of the store alone had printed nothing in 60 s.

**Cause.** Not known. Both were waiting for the store, and the storm had yet to submit a job, so the scheduler is an unlikely cause. The store's nodes were not examined.

**Open.** It did not repeat on [a later fleet of 500 machines](../losing-machines-at-the-peak.md), where four storms of 3,000 and 10,000 workers stored their payloads and started.
None of them followed a run of 40 TB, so the store's state after one is still the suspect. It has no test.
