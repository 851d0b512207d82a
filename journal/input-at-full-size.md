# Input at full size

## Problem

`bench nightly` paces its reads over 1/1,800 of the bytes, and the planner sizes a job by its bytes. So
the headline figure was for a plan that nobody would get. With real bytes, 3.6 TB on 256 workers did
not finish. No test store holds 40 TB or serves it at 234 GB/s, so each machine must make its own input.

The input also has to be as hard as fresh data. A worker's 13.3 GB has 5.6 million different pairs of
account and day. A pool of 3 GB that is simply repeated has 2.9 million, which halves the partial
results and flatters the exchange.

## Options

| | Keys in a worker's share | Memory on a host | Checking 40 TB |
|---|---|---|---|
| Repeat a pool of 3 GB with `sendfile` | 2.9 million | 3 GB | One pass |
| A pool of two shares, with `sendfile` | 5.6 million | 27 GB of a host's 32 | One pass |
| Repeat blocks of busy accounts, and keep a large pool of the rare ones | About right | About 3 GB | One pass |
| Generate every row | 5.6 million | None | 530 billion rows |
| Rewrite the ids of one pool as it is served | 5.52 million | 0.25 GB | 7 s: at most 1,000 passes over 3.3 million rows |

Only the last was built. The third would have sent rare keys in bursts, which an engine that watches its
hit rate could tell from fresh data.

Each pass over the pool adds one of 1,000 amounts to the last three digits of every user, and of every
account from 10,000 up. Such neighbours are within 11% of each other in Zipf 1.1, so the skew stays. No
row changes its length, so any range can be found by arithmetic. The amount is a hash of the pass's
number: with amounts in order, 3,000 workers would have had only 1,000 different sets of keys. The pool
takes about a second to make, so there is no cache to go stale.

gzip and Parquet can't be rewritten in place. Eight different files repeat, with 2.3 million keys, and
the report says so. They measure the scan, and flatter the exchange.

## What serving costs

CPU-seconds for 12 GB on four workers, on a shared machine: the workers 49, the host's relay 14, and
the front 6. The front's steady cost was 2% of a core for each worker, so `sendfile` had little left to
save. The relay, which caps the link, was the surprise, at 7%.

| Guess | Tried | Host's CPU-seconds for 6 GB |
|---|---|---|
| | Buffers of 256 KB off the heap | 7 |
| The bytes leave the cache while they wait in large socket buffers | Socket buffers of 256 KB | 7 |
| Virtual threads are dear to wake | Platform threads, and sleeps of at least 10 ms | 7 |

Both were taken out again. A profile shows why they failed: the copies are a sixth of the time, and most
of the rest is the kernel's loopback TCP and waking the reader.

## What the front hides

Workers see one endpoint, as they would with S3, and the front picks a MinIO node for each connection.
So a run on a fleet does not test the client's own choice among endpoints, or its second opinion on a
missing key.

A prefix's request rate is one budget for the whole fleet, but each front enforces its share alone.
That is fair for input, which all hosts read evenly. It would be false for a last stage that runs on a
few hosts, so other requests meet only MinIO's own limits, which are far lower than S3's.

A real link starts with a burst of about 300 MiB. The `aws` profile leaves it out, because the ideal
does: with it, 114 GB on 256 workers could beat the ideal by more than half.
