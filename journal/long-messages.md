# Long checkpoints and grants

A checkpoint lists its new segments, the objects that its state keeps and any tasks that it plans. With frames of
1 MiB, each of the three lists failed a sound job.

| Option | Result |
|---|---|
| Put a long list in an object that the message names | Not built. Applying a record reads no storage, and the rules need every name: to sweep, to roll back and to make tasks. The leader would have fetched the object and logged the same bytes, with one more step that can fail |
| Keep whole attempts' folders, and list the objects only in the state | [Added later](bugs/large-window-partition-overflows-checkpoint.md#over-300000-kept-objects), for lists that outgrow a frame. It helps only the kept objects, and changes the rule for what is dead |
| Pack a window's chunks, shorten notes and shrink plans | Not built. These are three special cases, and the next list would fail again |
| Let a frame be as long as a log entry allows | Chosen. A checkpoint may take 24 MiB, which is 32 times more and the same as a submitted plan |

Three things keep the longer frames safe.

- Unfinished frames of over 1 MiB share 64 MiB on each member. A worker whose frame finds no room is dropped, and repeats it.
  So is one that [stands still inside its frame](bugs/frozen-workers-hold-the-room-for-long-frames.md).
- Segments are the one list that grows with time. A task whose new segments and notes reach 6 MiB saves and gives
  itself back. It does not take a periodic checkpoint, because those pause while a backup runs.
- Heads count against the leader's memory, and a grant's inline lists still hold 128 KiB at most.

A long frame delays the heartbeats behind it, by 0.3 s for 24 MiB at 625 Mbit/s. On slow links that broke each of the three hops in turn:
[up to the leader](bugs/long-checkpoint-never-crosses-a-slow-link.md), [between members](bugs/large-checkpoint-on-a-slow-link-deposes-every-leader.md)
and [down to a worker](bugs/long-grant-never-crosses-a-slow-link.md). Every watch now counts arriving bytes as a sign of life.
