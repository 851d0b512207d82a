# Fast failover without needless elections

## Problem

A short election timeout finds a dead leader quickly, and also deposes a healthy one on a loaded
two-core machine. Ratis checks for silence only once per timeout, so detection takes one to two of
them.

## Choice

The timeout is long, 750 to 1,125 ms, and the common case doesn't wait for it. When a follower's
connection from the leader closes, it asks both other members for their status. If the leader's port
refuses and this follower has the better log (or, on a tie, the lower name), it stands at once
(`Succession`). The same rule elects the first leader after a start. It is an ordinary election, so
a wrong guess costs only time.

Three processes on loopback, on a shared 32-core machine, from the signal to the next commit:

| | Trials | Range | Median |
|---|---|---|---|
| `kill -9` | 12 | 131 to 175 ms | 146 ms |
| `SIGSTOP`, so by the timeout | 24 | 963 to 1,507 ms | 1.24 s |

With all three members and eight busy loops pinned to two cores, and appends running, there was no
change of leader in 60 s.

## What went wrong

At first half of the `SIGSTOP` trials took 4.5 to 5.1 s. The first guess was that a candidate
waiting for the paused member's vote held up its answer to the other candidate. Cancelling those
requests did not remove the slow trials.

The logs showed the cause in the *previous* trial's leader. Ratis steps down while holding its
server lock, and waits up to 5 s for the appenders to end. An appender that has just seen a higher
term takes that same lock. So a woken leader was deaf for 5 s, and the next failover had no quorum.
`FollowerFeed.stopAsync` now closes its connections and doesn't wait.

After that fix, cancelling vote requests made no difference (931 to 1,520 ms with it, 963 to
1,507 ms without, 24 trials each), so it was removed.
