# Leaving a dead store node, and repeating late parts

## The problem

After a store node was destroyed under 256 workers, 28 attempts stood still and were given up, each with about 38 s
of work. A request's own silence says little, because a full store may take a minute over a write that it will
finish. So the client waits 5 s, and for a write's reply up to 42 s more, which is what 4 MiB in buffers take at 100 KB/s.

## Options

| Option | |
|---|---|
| Shorter deadlines | They cut off and resend slow writes, just when the store is full |
| A second copy of every late write | It doubles the bytes at the same moment. On MinIO, the slower copy of a part or a completion can undo the other |
| **Ask the endpoint whether it is there** | Chosen. After 0.5 s of silence the client sends a request that needs no work. If two go unanswered and another endpoint answers, all requests move |
| **Repeat a late part, by its own speed** | Chosen for S3 and the bundled store, where a second copy is harmless |
| **`MINIO_CONN_USER_TIMEOUT=2s`** | Chosen. No client can shorten the other nodes' own wait for a vanished peer, which was about 26 s |

The second endpoint is asked because a worker that is cut off finds every node silent.

## What each gained

One client with a worker's settings wrote to stub servers on loopback. A dead endpoint accepts connections and never
answers, beside one that works. A late part is the first of a 20 MiB upload, whose reply never comes. Each figure is
one run on a busy machine, and for a dead endpoint the slowest of six writes.

| Seconds | 0.2.0 | Now |
|---|---|---|
| A dead endpoint, 1 KB | 0.3 | 0.2 |
| A dead endpoint, 1 MiB | 0.4 | 2.2 |
| A dead endpoint, 12 MiB | 5.2 | 2.1 |
| A late part, on S3 | 9.5 | 0.7 |
| A late part, on the bundled store | 9.7 | 0.6 |
| A late part, on MinIO | 9.7 | 47 |

Two rows are worse than in 0.2.0. They are the price of [waiting for slow transfers](slow-but-moving.md), which came
in between. The probe bounds that price at about 2 s where a node is dead. Where a live MinIO node loses a part's reply,
nothing in the client bounded it, until it [asked for the list of parts](slow-but-moving.md#a-full-minio-still-got-copies).

The effect of MinIO's setting is not in the table. On one machine a node can be killed or frozen, but it can't vanish.
A [frozen one](machines-that-fail.md#a-frozen-store-node) stops all writes, whatever the client does.
