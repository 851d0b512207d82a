# An old job of a key could answer for a later one that had been forgotten

**Found by** the model in `RepeatedDaysTest`, in 14 of 200 seeds. It was not shown on real processes.

**How it showed.** After an old log was restored, the history held a key's older job and not its later one. A retry was compared with the older. Had a correction been taken back, it would have returned that job, over an output with the corrected rows.

**Cause.** The history has room for only the newest of the jobs that a loss recalls, while the log's own jobs stay.

**Fix.** A job does not count as its key's last if a later result of that key stands.

**Test.** `RepeatedDaysTest`.
