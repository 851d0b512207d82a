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

## What it gained

`bench scheduler --parts capacity --workers 10000 --tasks 20000 --seed 1` ran with TLS on a quiet machine of 32 cores, three times each in turn.
The later build has BoringSSL on both sides, the door and the patient worker, so their gains are not apart. The fleet had BoringSSL alone, and that was not enough.

| Simulated workers | Before | After |
|---|---|---|
| Runs that ended | Two of three | All |
| Seconds until all have a task | 11.7, 11.9 | 4.7, 4.8, 4.4 |
| Second attempts then | 11, 47 | None |
| Seconds until all are back after the leader's death | 3.6, 3.9 | 2.5, 2.6, 2.5 |
| Commits a second, in the worst of three jobs | 4,768, 5,057 | 7,207, 7,518, 7,558 |

Without TLS, and with jobs three times as long, the worst job made 12,900 to 15,300 commits a second, and 15,500 to 16,600 on 0.6.0.

## What BoringSSL broke

A tester, which was a model, found that no job ran with a P-521 or Ed25519 key, which 0.6.0 took. The library's mere presence had also changed the client that calls the platform.
Netty has no option for the signatures that BoringSSL accepts. So a scheduler with any key but RSA, P-256 or P-384 keeps the JDK's TLS on both.
