# The loop around the core

## Problem

One thread owns the core, and the goal was 20,000 durable task commits a second from 18,000
connected workers in a 1 GB heap. A task is two log records (grant and result). The log manages
about 9,000 entries a second, so one entry a record could not reach a quarter of the goal.

## Decisions

- **Group commit with no timer.** The loop runs up to 512 queued steps, then appends whatever they
  proposed, with at most four entries in flight. An idle log takes a record at once, and a busy one
  batches by itself. A linger timer would have added its delay to each of the six sequential commits
  of a one-task job. The numbers 512 and four are first guesses, and were not tuned.
- **One wake-up for each network thread a batch.** The loop only gathers frames. Encoding and
  writing happen on the network threads, and a `Committed` leaves with the next `Grant` in one write.
- **Heartbeats are answered on the network thread, and merged while they wait.** A plain bounded
  queue fails in the very case that it is for: a loop stalled for two lease terms would owe 360,000
  heartbeats, fill the queue, and block the threads that answer them. A heartbeat therefore replaces
  one that is still last in its connection's inbox. It never passes a commit, because a later
  heartbeat can describe the state after that commit.
- **A spell as leader is one object.** Proposals, connections and waiting requests are dropped
  together when the lead is lost, and late results of chores and invocations carry their term.
- **No shutdown procedure, and any exception on the loop halts the process.** A core that threw may
  be half changed, and must not be snapshotted.

## Measured

Three scheduler processes with `-Xmx1g`, the bundled store and a throwaway load generator (simulated
workers on real sockets, one heartbeat a second, committing each grant at once, with no output
files), all on one shared 32-core machine with a load average of about 12. One run.

| | |
|---|---|
| 18,000 workers welcomed | 4.1 s |
| Three jobs of 150,000 tasks in a row, from reserve to manifest | 6.0, 3.5 and 4.5 s |
| Commits a second, over that whole span | 24,800, 42,600 and 33,100 |
| Grants a task | 1.00 |
| Heartbeat reply at p99 during those jobs, with the generator's own delay | 119, 84 and 83 ms |
| Log entries for 900,054 records | 333 |
| Leader's heap in use afterwards; longest GC pause | 257 MB; 42 ms |

The first job missed 100 ms for heartbeats, on a cold JVM. With the fleet in lock step the loop
queue's wait reached 0.7 s, so answering heartbeats from the loop would have missed by far more.

A one-task job on a connected worker took about 0.1 s from reserve to manifest, and 0.07 s after
forty jobs. Its six commits averaged 7 ms each, well above the 1 ms of a warmed-up log. The first job
after a start took 0.81 s, 0.58 s of it in the two submit calls. After the JSON mappings and the
storage client were loaded in the background at start, it took 0.48 s (with 18 workers connected
rather than 18,000, so not like for like). That first job still misses 0.3 s.

## Checking output before the seal

Asking for each of 15,000 files is 15,000 requests. Listing the job's folder is one page after
another, through every checkpoint and intermediate object as well. Attempts' folders start with
their token, so the check lists by the token less its last two digits, 32 prefixes at a time, and
asks by name only for small groups and for files that a listing did not show. A test holds that to
160 calls for 15,000 files, or 260 when the tokens run from 1 and short prefixes overlap. Only calls
were counted: the three ways were not timed against a real store.

## The page on a follower

A browser drops `Authorization` on a redirect to another origin, so the API's 307 is no use to the
page. Sending the browser to the leader needs no server code, but then every leader's death kills the
page, and a tunnel to one member stops working. A follower relays the page's reads instead.
