# One clock for a job

## Problem

Deadlines and costs subtract the times in records, and each leader stamped its own. In a stress test, a new leader whose clock was
10 minutes ahead failed a job of 8 s for its deadline, and charged it 30,348 worker-seconds instead of about 400.

## Options

| Option | Why not, or why |
|---|---|
| Go on from the last record's time | After an outage the cluster's time would lag by its length, for as long as any job ran |
| Take the offset from entries as they are applied | A replay, or catching up, looks like a clock that is behind |
| **Followers ask the leader for its time every second** | Chosen. A difference of under 1 s is ignored |

A leader returns to its machine's time once it has no jobs. A member that has restarted and leads before it has followed still uses
its own clock, so `doctor` reports a skew. Only the clock's arithmetic is tested; no cluster has been run with skewed machines since.
