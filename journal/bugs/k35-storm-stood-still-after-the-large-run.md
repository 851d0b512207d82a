# `bench storm` stood still on the fleet after the 40 TB run

**Found by** a model that ran the benchmarks of 0.2.0 on a fleet.

**How it showed.** The benchmark had not stored its payloads after 75 s. Just before, a benchmark of the store alone had printed nothing in 60 s.

**Cause.** Not known. Both were waiting for the store, and the storm had yet to submit a job, so the scheduler is an unlikely cause. The store's nodes were not examined.

**Tried.** It did not repeat on [a later fleet of 500 machines](../losing-machines-at-the-peak.md), where four storms of 3,000 and 10,000 workers stored their payloads and started. None of them followed a run of 40 TB.
On one machine, a storm of eight workers ran on MinIO before, during and after the deletion of 12,000 objects. Each had stored its payloads and warmed the platform within 11 s.

Both signs can also come from a sound store. `bench store` prints nothing until its end, and with one of its machines missing it was silent for 61 s. A storm with distinct payloads stores 12.6 GB for 3,000 workers from one machine,
which takes over 75 s below 1.3 Gbit/s. The record does not say whether either was so.

**Open.** It has no test, since nothing makes it show.
