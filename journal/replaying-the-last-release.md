# Checking a release against the real last one

`RollingUpgradeTest` upgrades the checkout to a copy of itself. Both sides share any changed rule, so it can't see that two members would come to different states.

| Option | Verdict |
|---|---|
| Replay the logs in `UpgradeTest`'s fixture | Kept, but they have only what a few dozen sound commands log, and almost no refusals |
| Compare the simulator's fingerprints with 0.5.0's | They change with anything that the leader proposes, which fixes are meant to change |
| **Record the simulator's entries with 0.5.0, and replay them** | Chosen. It tests only how records apply |

`scripts/recorded-logs` recompiles the two classes of a release's simulator that apply entries, so the release's own rules run unchanged. It keeps a log if it has a kind of record and outcome
that fewer than 16 kept logs have. 2,000 seeds gave 323 logs of 105,931 entries, in 4.5 MB, and took 14 minutes on a busy machine. Most of that time goes to a checksum of the snapshot after
each entry, which is what lets a failure name its entry. The words of a refusal are not compared. The simulator never prunes, so that record is not covered.

`scripts/check-upgrade` goes the other way too. It records today's logs up to the raise, and has 0.5.0 replay them, on which going back rests. It then runs `LastReleaseTest` on real
processes. CI does not run it, since it needs the history and a second build.
