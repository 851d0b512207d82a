# An output that had failed in planning took the next day's date

It was a known issue.

**How it showed.** A query of `current_date` was sent under `--key --retry` before its input existed. Its retry after midnight published the next day's rows under that key.

**Cause.** The retry took its clock from the key's last job, and there had been none.

**Fix.** Such a try leaves its clock in the bucket, as a keyed change does. A key under `--on-change rerun` takes none from there, since it may run for ever and nothing would end that day.

**Test.** `ClockTest.theRetryOfAnOutputKeepsTheDayOfATryThatFailedInPlanning`, which failed without the fix.

**Cost.** The first send of an output under `--retry` asks the leader one more question, for which that looks in the bucket. This was not timed. A send that never reached the cluster still leaves nothing, and no engine could know of it.
