# A worker's id is the hash of its secret

## Problem

A redial must prove that it comes from the worker that holds the lease, to a leader that may never
have seen the first dial. A duplicated invocation carries the same ticket, so the ticket proves
nothing about which run is calling.

## Options

| Option | Trouble |
|---|---|
| The scheduler issues a secret and logs it | A log write for every dial, in the middle of the storm, and secrets in snapshots |
| The scheduler issues HMAC(cluster key, id) at the first dial | A new leader cannot tell a first dial from a redial, so anyone with a ticket can ask for another worker's secret |
| The worker draws a secret, and its id is the secret's SHA-256 | None found |

## Choice

The third. It needs no state and no round trip. Ids appear in object keys and on the web page, and
reveal nothing. A ticket admits new workers for a minute; after that only a worker that the leader
knows, or that holds a lease in the log, gets in. The one loss is an idle worker with an old ticket
during a failover: it is dismissed and another is invoked.
