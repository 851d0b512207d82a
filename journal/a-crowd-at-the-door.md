# A crowd at the door

## The problem

With TLS, 10,000 simulated workers never all held a task. On six cores their process had all 20,000 of its descriptors open, and all three schedulers did little but shake hands.
I blamed the benchmark and the cost of a handshake, and mended those. [The first fleet with TLS](where-the-time-goes/after-the-first-redesigns.md) then showed that the fault was the product's:

- The leader took about 750 new workers a second on four cores. The rest waited.
- A worker that had no answer asked the followers six times in 3 s, each with a whole handshake, so they were as busy as the leader.
- It then gave its dial up, and went to the back of the queue.
- The leader accepted every dial at once. Its limit of 41,024 connections was twice its descriptors, and was checked only when a network thread got round to the connection.
- So the leader's log could not open a file, and the process stopped. A follower could not save its vote either.

## The cost of a handshake

These are the server's milliseconds of CPU for one handshake with a P-256 key, in memory, on a busy machine. They leave out the JIT compiler's own threads.

| | The first 500 | The next 1,500 | The next | The next |
|---|---|---|---|---|
| The JDK | 2.37 | 1.14 | 0.93 | 0.67 |
| **BoringSSL, through Netty** | 0.69 | 0.37 | 0.34 | 0.29 |
| The same, with the key's encoding cached | 0.77 | 0.38 | 0.24 | 0.29 |

BoringSSL does its arithmetic on the network thread, so I deleted the threads that [took the newest handshake first](a-truer-rig.md#handshakes). I guessed that 10,000 handshakes of 0.3 ms could not make a queue of 3 s.
That was wrong. On the fleet a new worker cost a cold leader about 4 ms in all, with its invocation, its grant, the compiler and the tunnel that carries the packets.

## The options

| Option | |
|---|---|
| The newest handshake first | It keeps some dials alive, but holds a descriptor for each that waits |
| A fixed number of connections that have yet to say hello | Frozen workers, or strangers, could hold all the places for 30 s |
| **Accept only as fast as the network threads come round** | Chosen. At most 128 have yet to get a turn, and the rest wait in the kernel. It needs no rate, and nobody can hold a place |
| **Count connections as they are accepted, and keep descriptors back** | Chosen. A twentieth is kept, and one for each call to the platform that stays open |
| **A worker keeps its dial for 8 s while others say that this member leads,** and asks them at doubling intervals | Chosen. It asks them five times in 8 s, and never loses its place to a leader that is only busy |
| A worker keeps a silent connection while it looks for another leader | Not built. It would spare a leader that stands still for 1.5 s the redial of its whole fleet |
| Resumed sessions | Not built. A worker's first dial has none to resume |
