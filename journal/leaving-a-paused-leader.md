# How a client leaves a paused leader

## The problem

A stopped process still accepts connections, because the kernel does that, and then says nothing. To
a client this looks exactly like a long poll, or like a leader that is busy with a 24 MiB plan. A
large request is worse: it blocks in `write`, and `HttpURLConnection` has no timeout for that.

## Options

Only the last was built; the others were rejected on paper.

| Option | Against it |
|---|---|
| A short read timeout | Resends large plans to a leader that is merely slow, which is when it can least afford them. Does nothing for a blocked write |
| A long one | A failover of about a second costs the client the whole timeout |
| Find the leader before each call | Doubles the requests, and the leader can still pause afterwards |
| Send to every member at once | Three copies of each plan |
| **Watch the others while the call is pending** | Up to five small requests a second for each waiting client |

The call runs on a virtual thread. Every 400 ms the caller asks the other members whether one of them
leads, and if so interrupts the call, which closes its socket even in the middle of a write. Every
request can be repeated with the same answer, so nothing more is needed. A call that is answered
within 400 ms costs nothing extra.

`SchedulerApiTest` holds both sides: a 16 MiB request to a port that nobody reads moves on, and a
leader that takes 1.5 s gets the request exactly once. `CommandLineIT` does it with SIGSTOP.

## A cluster that is not there

Waiting two minutes is right when all three members restart under a nightly job, and wrong when
someone forgot `up`. The client fails at once only if no member has ever answered it and all refuse
the connection.
