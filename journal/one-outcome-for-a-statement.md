# One outcome for a statement

## The problem

The log knows jobs, and users mean statements. Seven loops decided on another try after a conflict, and named it in four ways. Testers,
all models, showed nine ways in which a write was reported as failed or cancelled and then committed, or the reverse. Patching one loop
at a time had only moved those bugs.

## Options

| Option | For | Against |
|---|---|---|
| A record for statements in the log | The plainest model | It needs level 6, so nothing would be mended until the raise, and gateways of 0.5.0 would go around it |
| One driver in the clients, which follows submit keys by itself | No change of the scheduler | Keys belong to one user, so an administrator's cancel and the web page could not follow them |
| The leader follows the keys, and one driver makes the tries | No new record, so it works at level 5. Old clients' tries use the same keys | A closing is a cancelled reservation, whose reason must fit in 200 characters |

The third was built. The others were only reasoned about, and nothing here was timed. A statement that succeeds at its first try makes no
more requests than before.

`StatementLine` alone says whether a try is due. `StatementDriver` makes it, or closes its key. The gateway can't run a loop, since its
state is in its client's URI, so it calls the same two steps.

## What was harder than it looked

- **The gateway's round must not be counted up.** The first draft answered "go on from job N" with the next round's number. A gateway of
  0.5.0 would have taken that for a conflict of that round, and started the one after it beside the real try. The cursor now keeps its
  round, so an old gateway walks the same keys from the start.
- **An output's tries share its own key,** which a retry may always use again, so it can't be closed. Such a try reserves, and then
  looks whether the named key is closed. A closer closes, and then releases any such reservation. One of them sees the other.
- **A next try is "first tried" when its conflict ended.** Gateways' queries move the start of the history past that within minutes.
  Using the present instead would let a try through that a lost log had already run. So the client keeps that time, the leader lifts
  it while it has the earlier job, and no try is forgotten before the one that it follows.
- **The job's own state stays `FAILED`** for clients that state their release, since those of 0.5.0 wait for that before they try again.
  Everyone else is shown it as queued while its statement goes on.

## Limits

A client that can't plan the next try, since the text was too long to keep or the JAR is elsewhere, waits 30 s for the sender. It then
closes the key. Another user's `wait` closes nothing, and says that the outcome is open.
