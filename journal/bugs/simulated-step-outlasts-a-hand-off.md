# The simulator blamed a hand-off for a step that was longer than it

**Found by** a long run of the simulator, in one seed of 6,000 with tables: 1061003674 on `612f9833`.

**How it showed.** `HEALTHY_LEASES_LAST` failed, since "the last step and the checkpoint after it were not done 1.1 s after the hand-off began".

**Cause.** The check was wrong. A simulated commit stage takes steps of up to 1.5 s, and a life of 13 s hands off as late as 1.3 s before its end. A worker can't know how long its next step will be.
The attempt ended at no charge to its task. The simulator never tells a worker its steps' lengths, so [the save before a long step](hand-off-allows-for-no-long-step.md) played no part.

**Fix.** The check excuses a lack of time after a step of over a twentieth of a life, which is half of the hand-off. Only the slowest commit stages have such steps with no fault. No draw changed, and that seed passes.
