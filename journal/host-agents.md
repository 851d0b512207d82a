# Host agents: one link, one loop, and workers that die with their host

## The link

Long polls over the existing HTTP port would have given TLS and signatures for free, but not order
between an invocation and its faults, nor a clear end to a session. A host makes one signed call for
a one-time ticket, and then holds one framed connection. Operators still give it a single URL.

The platform only names sandboxes. A host makes one when it hears an unknown name, so a warm process
that died, or whose settings are out of date, is replaced with no agreement between the two. That
also lets the platform count a sandbox as warm at its response, without waiting for its next poll.

## Workers must not outlive their host

A frozen worker can't notice that its host has gone, and `kill -9` runs no shutdown hook. A watchdog
process could do the killing, but it can be killed too and may hit a reused pid. `setpriv
--pdeathsig KILL` has the kernel do it, at the price of needing Linux. To the kernel the parent is
the thread that spawned the child, so the spawning threads never end.

## Measured

One run each, on 32 shared cores at a load average of about 17, with a stub worker in C so that the
figures are the platform's own. The client was a Python script.

| | |
|---|---|
| Warm invoke, 1,000 in turn from a cold platform JVM | 3.9 ms median, 16 ms at p99 |
| 1,000 invocations at once on one host, each with a relay | All running after 4.6 s. The agent had 2,120 threads, 5,066 descriptors and 530 MiB resident |
| 1,000 simulated hosts, speaking the real link protocol | Joined in 0.6 s |
| 3,000 held calls over those hosts | Placed in 0.29 s, exactly 3 a host |

Two threads a worker (the JDK's reaper and an output reader) and the spawn rate are what to look at
first if one host must do more. Neither has been profiled.
