# Declining an upgrade

## Problem

Version 0.2.0 changes plans and checkpoint state. A job that began under 0.1.0 would fail under it at
best, and resume from misread state at worst.

## Options

| Option | Why not, or why |
|---|---|
| Keep readers for old plans and state | Every operator would keep its old form for ever, for jobs that last minutes |
| Fail such jobs at the start | It breaks the promise that an acknowledged job is durable |
| Open the log, and stop if it shows such a job | Opening it holds an election and writes a term. A member also learns what is committed only from a leader |
| **Read the stored log without opening it** | Chosen. Nothing is written, so the earlier version can go on |

Each reservation records the plan format of the leader that took it, and those of 0.1.0 have none.
A member replays its snapshot and entries into a state of its own, and declines if an unfinished job
has another format. An empty file notes a pass, so later starts do not read the log twice.

That reading cannot tell which of the last entries were committed, and an old leader may accept a job
after a new member has joined it. So the same question is asked again before a member leads, and it
stops instead of proposing anything.

## Checked

`UpgradeTest` compares every byte of the log and the bucket before and after a declined start. It
cannot run the earlier version, so that half was run once with both builds: three members of commit
1a8a18c were stopped at 52% of a job, 0.2.0 declined and changed no file of theirs, and 1a8a18c then
finished the job with the same bytes as a fresh run under 0.2.0.

## From 0.2.0 to 0.3.0, and back

The same was run once with three members of `b915b40`, stopped at 97% of a grouping query's scan. 0.3.0 declined, and the only
files that changed were two unfinished uploads, which the bundled store removes at any start. 0.2.0 then finished the job, with
the answer that 0.3.0 gives.

Going back was not safe. The manual said that an earlier version can't read a later one's log. That had held only because every
leader since 0.2.0 logs markers, a kind of record that 0.1.0 refuses. What 0.3.0 adds is mostly fields, which Protocol Buffers skip.
So 0.2.0 replayed a log of 0.3.0, took two removals for jobs that had never started, and won an election. Only those two jobs stopped
it. It would also have skipped the cuts in a checkpoint. Entries and snapshots now have format 2, which 0.2.0 already refuses.
With both builds, it then stopped with that message, and 0.3.0 started again on the same folders.
