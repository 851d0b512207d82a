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
