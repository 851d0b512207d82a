# Workers are invoked synchronously

## Problem

Lambda offers `Event`, which returns at once, and `RequestResponse`, which holds a connection for
the worker's whole life. The scheduler needs no answer, since the worker dials back.

## Options

| | `Event` | `RequestResponse` |
|---|---|---|
| Over the concurrency limit | Accepted, and queued unseen for up to six hours | 429 at once |
| A worker dies | Learnt from the reset, after 1.5 s of grace | Reported, so no grace |
| A worker cannot dial back | Silence | Its own explanation comes back |
| A worker crashes | Run again one and three minutes later, and billed | Not run again |
| Cost to the scheduler | None | One more socket a worker |

## Choice

`RequestResponse` by default. With `Event` the fleet cannot tell "slow to start" from "over quota",
so replacing late invocations piles more onto a queue that it cannot see. The answers are only
hints: they are lost with a leader, and nothing that is safe depends on them. `Event` stays as an
option for fleets so large that the second socket matters.

## A connection for each call

On two cores, a test's invocation never reached the platform. A loop of refused calls lost one in 22
of 25 runs of 60 calls, each with "the connection was closed during the request". The SDK's log showed
it cancelling a request after an error reply, which closes a connection that by then seems to belong
to the next call. The core replaces such an invocation, so it cost time and not a job, but it would
strike just when the platform throttles. Synchronous calls now send `Connection: close`, and 1,800
refused calls in a row lost none. `Event` calls still share connections, since they are short and many.
