# A slow leader

## The problem

A model's review of 0.6.0 delayed each sync of the leader's disk by 0.5 to 2 s. A small query then took 6 to 36 s instead of 0.6, although both followers were healthy, and `doctor` called every scheduler ok.
The leader gave way only after 6 s with no progress at all. Starved cores and a slow link had the same effect.

## The options

| Option | |
|---|---|
| Commit on the followers' syncs alone | It mends only the disk, and Ratis counts the leader's own sync |
| The leader judges its real commits against a fixed time | It can't know that another member would do better, so it would flap when all are slow |
| Followers stop answering a leader that seems slow | They can't tell its fault from their own, and the election is a random one |
| **Every member tries the steps of a commit all the time, and the leader compares** | Chosen. One measure covers the disk, the cores and both directions of the link, and it names the successor and the cause |

A trial takes four naps with 1 ms of computing after each, and syncs one byte. It adds the latest round trip, of 8 KiB each way, to the member that would complete a majority.
It costs about 1% of a core, and replaces the old probe of the disk.

To hand over, the leader takes no more appends but goes on sending what it has. It asks the successor to stand as soon as that has its last entry. So the successor can't lose for having a shorter log.
Any member may stand at any time in Raft, so none of this bears on safety. That is why it has a seeded simulation of the real policy, `PaceTest`, and no Spin model.

## What went wrong on the way

| First design | How it failed | Now |
|---|---|---|
| Two slow trials were enough | In the simulation, two hiccups in a row moved the lead | Three |
| A member reported the slow quarter of its trials | When all disks slowed at once, the leader had its slow trials first, and handed over to a member that was still inside one | It also reports its last trial, and the one under way |
| One sleep of 400 ms measured the wait for a core | A process that was stopped for 300 ms in turn fell in step with it, and kept the lead for 60 s | Four naps of random length |

A leader's own load is the hard case. A cold one that takes in 10,000 workers is slow, its idle followers look fast, and a hand-over would repeat the crowd at the next member.
So while its process uses over 0.7 of a core, only its disk counts against it. **A busy leader with a slow link or stolen cores therefore keeps the lead until its load falls.**
For a load that uses no core, a member that is fast as soon as it follows refuses the lead for 1, 8 and then 60 minutes. In the simulation that allows fewer than four hand-overs a member in the first hour.

## What it gained

`mayfly chaos slow --seed 1` ran once on the final policy, on four busy cores and under load. Every promise held, and no task restarted.

| Fault | Seconds until the next term |
|---|---|
| Each sync takes 1.9 s | 6.9 |
| The process runs for about a sixth of the time | 5.3 |
| What it sends is 0.3 s late | 5.1 |
| What it receives is 0.3 s late | 4.4 |
| Every member's syncs take 0.5 s | The lead stayed for the 15 s of the fault |

The review's own script, with syncs of 0.5 s, then had a query take 0.11 s and an insert 0.54 s, against 0.08 and 0.52 s when healthy. That was one run.

The link's faults delay only the members' port. A link that is slow only towards workers or the store is not noticed.
