# Checking a release against the real last one

`RollingUpgradeTest` upgrades the checkout to a copy of itself. Both sides share any changed rule, so it can't see that two members would come to different states.

| Option | Verdict |
|---|---|
| Replay the logs in `UpgradeTest`'s fixture | Kept, but they have only what a few dozen sound commands log, and almost no refusals |
| Compare the simulator's fingerprints with 0.5.0's | They change with anything that the leader proposes, which fixes are meant to change |
| **Record the simulator's entries with 0.5.0, and replay them** | Chosen. It tests only how records apply |

`scripts/recorded-logs` recompiles the two classes of a release's simulator that apply entries, so the release's own rules run unchanged. It keeps a log if it has a kind of record and outcome
that fewer than eight kept logs have, with or without a failed job's kept work. 2,000 seeds gave 315 logs of 112,655 entries, in 4.9 MB, and took 5 minutes on a busy machine. A checksum of the
snapshot after each entry lets a failure name its entry.

| Planted change | Result |
|---|---|
| `State.forget` keeps a job's closed tries | Caught by the state, at seed 1 |
| `ResumeRules.cancel` repeats where it refused | Caught by the verdict, at seed 17 |
| `VouchingRules.acceptLoss` keeps failed jobs' work | **Missed.** My first guess was that such logs had not been kept, which is why kept work now counts. But the simulator of 0.5.0 accepted no loss beside kept work in 2,000 seeds |

The words of a refusal are not compared. The simulator never prunes, so that record is not covered either.

`scripts/check-upgrade` goes the other way too. It records today's logs up to the raise, and has 0.5.0 replay them, on which going back rests. It then runs `LastReleaseTest` on real
processes. CI does not run it, since it needs the history and a second build.
