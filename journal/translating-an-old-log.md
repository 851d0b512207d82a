# Translating the log of 0.4.0

## Problem

A record is a proposal that is judged when it is applied, and 0.5.0 has dropped the rules by which 0.4.0 judged retried keys.
Replaying an old log under the new rules would change history.

The plan was to upgrade only from a snapshot, since Ratis takes one on a clean stop. That guess was wrong. The scheduler has no
shutdown procedure, so every stop is a crash, and a snapshot comes only every 50,000 entries. Nearly every real folder ends in
reservations and seals that no snapshot covers.

## Options

| Option | Why not, or why |
|---|---|
| Have every operator start 0.4.0 with a snapshot after each entry | Exact, but no folder would simply open. It remains the fallback |
| Keep a copy of the old rules' source | About 7,000 lines, which only old logs would use |
| Keep 0.4.0's compiled rules, in a class loader of their own | Built. With a JAR of 0.9 MB it opened the fixtures of all four releases. It was dropped, since nobody could read or mend that code in the tree |
| Translate on every member | Their snapshots are at different places, so their states could differ. Each restart would also judge the old records again, under later rules |
| **The first leader translates, and logs the state** | Chosen |

## How it works

The log already shows what the old rules decided. Nobody learns the id in a reservation that was refused or was a repeat, so a
reservation counted if a later record names its job. A seal counted if a success follows it, and was refused if only a sweep does.
Other records replay under rules that have not changed.

The upgrade is declined where the log does not show the outcome: two tries with different input shared a reservation, a seal has no
sequel yet, a loss was accepted, or the entries are older than 0.4.0. A refused seal gets a general reason.

Members hold the old entries back. The first to lead has them all, wherever each had stopped, and logs the translated snapshot as
one entry. So one of three members can't decline from its own log alone, which may merely lack a job's end. The packed state must
fit an entry of 32 MiB, which only a history of random text has been seen to pass. A larger one is refused with what to do.
Logging it in parts was not built: the upgraded cluster begins at level 5, and 0.5.0 could not replay such a log.

## Checked

A copy of 0.4.0 was made to save a starting snapshot, its entries and its state, at random points of its own core tests, of 1,000
random workflows of retried keys, and of its simulator. Each log was translated, and compared in jobs, seals, lineage, markers and puts.

| Of 24,797 logs | Tests and workflows | Simulator |
|---|---|---|
| The same state | 11,751 | 2,107 |
| The same but for results' hashes of their queries. In the two that were looked at, 0.4.0 had kept none | 1,318 | 4,460 |
| An abandoned reservation was missing | 1 | 0 |
| Opened without a reservation that had no sequel yet, or a removal that was not yet sealed | 45 | 38 |
| Declined, and 0.4.0's own state could not be upgraded either | 348 | 1,305 |
| Declined for a recovery from a loss | 3,055 | 76 |
| Declined for an unknown outcome, or for older entries | 8 | 285 |

`UpgradeTest` opens real folders of 0.4.0, among them three members of which one stopped in the middle of a job. It checks that each older
release's folder is declined unchanged, and opens whole as 0.4.0 left it after the start that the message asks for.

## A second check

A model that wrote none of this compared the 24,797 logs again, and got the same counts.

- **The hashes.** All 8,427 results that differ had no hash in 0.4.0, and have no listing after the translation. A retry finds
  that their input is unknown before it looks at the hash. The hash matters only when a key is repeated without `--retry` after
  its job has left the history. With it the job is returned, and without it the request is refused as a different one. Neither runs again.
- **The refusals.** In 3,424 of the 5,077, the final snapshot of 0.4.0 opens, so the start that the message asks for is enough.
  In the other 1,653 that snapshot is declined too, as it is for an unfinished job.

It also made real folders, of one scheduler and of three, with users, appends, retried keys, a failure, a cancellation and a removal.

| Trial | Outcome |
|---|---|
| A plain upgrade, and seven repeats of old keys | The same 13 jobs and the same downloads. No job ran again |
| Schedulers killed during a job | Declined. 0.4.0 then finished the job, and the upgrade kept all 14 |
| The log deleted, and the loss accepted | Declined, and opened with all 11 jobs after the start that the message asks for |
| Of three, the first leader killed as it translated, twice; all three killed during it, and after it | The same jobs and downloads |

A declined `up` left a single scheduler's log and bucket as they were. It does add `gateways` to `cluster.json`, which 0.4.0 ignores.
