# A new gateway keeps its first queries waiting

**Found by** the model that built [the fair queue](../a-fair-queue.md), whose first stream of queries waited 30 to 85 s.

**Cause.** The gateway and its planners are new JVMs, which load and compile their code while the queries queue up.

**Tried.** Planners now start with the gateway, which gained no more than the noise. Then the gateway was made to open its port only once two planners had warmed up.
These are three restarts each, on four cores of a busy machine, at 5 queries a second.

| | The start, s | p95 of the first 5 s | p95 after 15 s |
|---|---|---|---|
| As it is | 1.5 to 1.8 | 6.4 to 11.4 | 0.12 to 0.13 |
| Waiting for the planners | 3.4 to 4.1 | 3.3 to 5.2 | 0.11 to 0.16 |

That mostly moves the wait into the start, and the first answer still takes over 3 s. It was not kept. A start-up cache for planners, as workers have, was not tried.

**Open.** No query fails. It has no marked test, since only a clock shows it.
