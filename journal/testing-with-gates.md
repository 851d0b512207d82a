# Aiming faults in system tests

## Problem

A fault test is worth something only if the fault lands where it was aimed: between an upload and its
record, say, or after seven of eight consumers have finished. The tests must also pass on 2 cores and
on a busy machine, so no sleep can stand in for "by now the task is halfway".

## Options

| Option | Why not, or why |
|---|---|
| Long tasks, and sleeps before each fault | The gaps are milliseconds wide, and every test pays for the slowest machine |
| Fault hooks inside the product | Exact, but then the code under test is not the code that ships |
| Job code that waits at files, and proxies that act when a message passes | Chosen. Nothing in the product knows of it |

Only the last was built. A task waits at a position while a file exists, and still takes steps, so it
heartbeats and checkpoints as usual. The proxies sit where an operator could put one: `--dial` for
workers, and the storage endpoint. A rule runs on the proxy's thread before the message goes on, so
"kill the worker while its commit is in flight" has no race.

The counting task writes each position with a running sum kept in its state. A resume from the wrong
position, with the wrong state, or with a segment too many or too few changes some line.

## What went wrong

The first runs found no fault in the product. Five tests were wrong, each by assuming an order that
the system does not promise:

- I held a zombie's commit in the proxy and expected it to be refused on release. It never reached the
  log: the thawed worker learned that its lease was lost, and gave up without sending it again. The
  test now withholds that warning.
- Two tests dialled in as a worker with no time left, and their next frames had no effect. They pass
  as a worker that has time, with a long idle timeout, so that the scheduler has no reason to dismiss it.
- "Kill the leader and a worker together" ended the lease as disconnected, not expired: at a load
  average above 100, the worker reached the new leader between the two kills. It is now frozen first.
- The late zombie's upload was never seen to land. The job's JAR was small enough to travel inline, so
  "wait until the job is cleaned up" was true before the first sweep, which then took the late object.
  The JAR is now padded. That also showed that no test had fetched a JAR from storage.

On two shared cores, a sixth failed in the fixture: it asked a scheduler that had just started for its
status once, with a short timeout. It now asks until it gets an answer.

The first correction, and the dial with the wrong secret, at first waited only for a count of refusals
to rise. Both now require the log to hold that very commit as refused, by its token and kind.

## Failures that came now and then

The whole suite was run again and again on five cores that were shared with other work, with five
clusters at once, which is three times the usual crowding. Each failure was traced to a cause.

| What failed | Cause | Change |
|---|---|---|
| A held task never saved | [A race that nobody wins](a-race-that-nobody-wins.md) | The product |
| A job succeeded although its input had changed | Probably a backup, which had read the input and outlived the worker that the test killed. Its trail was not kept | Tests that count attempts run with `--no-remedies` |
| Healthy leases ended in a storm | [Resets that trickled in](leases-and-the-listening-clock.md#resets) | The product |
| A worker's first checkpoint was its hand-off | The JVM's start used up a life of 6 s | The test starts the process first |
| Chaos saw no zombie, or no last sweep | Both were left to chance. A zombie that returns old, or after its job, is dismissed before its commit is read | The run provokes each rare event, or waits for it |
| None yet | Tests drew ports at random from one range, and could draw that of a member that was down | Each kind of test has its own range |

One change was wrong. A zombie that has run a job's own code exits once it learns of its loss, so the task
that it is granted meanwhile is wasted. Dismissing it as it dialled saved that grant, and also meant
that no real zombie's commit was ever read. Chaos noticed, and it was taken back.

## Can they fail?

In a scratch copy I took out the lease check on commits, and let finished consumers keep their results
after a roll-back. All seven tests aimed at those rules failed: three zombies, the dial with the wrong
secret, and the three randomly routed jobs, whose output had the wrong ids.

## A limit that the tests record

The check before the seal compares sizes. Unsealed output that is deleted or cut short is computed
again, but flipped bits are found only by the reader's checksum. Finding them earlier means reading
all output back, which the scheduler must not do and a worker would be billed for.
