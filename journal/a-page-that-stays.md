# A page that outlives its scheduler

The page died with the member that served it, lost one click in eight to its own refresh, and had no
timeline for a job from before a snapshot. Options were weighed by reasoning; none was timed.

## When its member stops

Printing a follower's address only moves the problem, and a proxy in front of the members is one more
process to keep alive. The page learns the members' addresses and calls the next when one fails. That
needs cross-origin requests. Any origin is allowed, because the token travels in a header that a
browser never adds by itself, and one member has several names, such as `localhost`. The page's own
security policy names only the members.

## Refreshing

Replacing the elements each second drops a click whose press and release fall on either side of it.
A framework would be the page's only dependency, and would bring a build step. A patcher of 70 lines
matches rows by id. It also waits while a button is down, since a row that merely moves loses the
click too.

## Timelines

In the snapshot they would cover a restart in mid-job, but members' snapshots must be equal and only
the leader sees some zombies. The 100,000 attempts in memory are also only a few big jobs. So the
leader writes each ended job's attempts beside its printed output, where they are deleted with it. A
leader that restarted in mid-job stores only what it saw.
