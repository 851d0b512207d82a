# Reading ahead, and late requests

## Problem

A scan sent one request at a time. With S3's time to the first byte, one worker on a 625 Mbit/s link
read large CSV at 595 Mbit/s, Parquet at 123 to 157 (45 for two columns), CSV files of 310 KB at 52 and
Parquet files of 420 KB at 11. No benchmark had that latency, so none had shown it.

The usual cure is many ranges of 8 or 16 MB at once. The big job can't afford it: 3,000 workers share
5,500 reads a second, which is one request for every 42 MB.

## Options

Only the last was built.

| Option | |
|---|---|
| Fetch fixed ranges whole, several at once | At 16 MB the big job would need 14,600 requests a second |
| Open the next requests early, and let the sockets buffer | No copy and no threads. But the buffers are the kernel's to size, and neighbouring columns can't share a request, since they are read side by side |
| One window over the ranges, in the order of need, which grants slices to long requests | Chosen. A request can be far longer than the memory that it uses |

Two limits matter besides the window of 64 MiB. Only 8 MiB are in flight, because 32 requests that share
a link all end together, and the parser would idle until then. And one stream leads its reader by only a
64th of what has been read, since a hand-off throws the lead away.

## Results

One worker under `--profile aws`, about 680 MB of each input, on a shared machine at a load of 15 to 30.
The figures are Mbit/s over the scan's attempts, and a median where there were three runs.

| Input | Requests | Plain | With one request in 300 stalled |
|---|---|---|---|
| CSV, 3 files | 3 | 620 | 623 (no stall fell on it) |
| Parquet, 7 files | 14 | 617 | 613 |
| Two columns of those (181 MB) | 357 | 580 | 583 |
| CSV files of 305 KB | 2,202 | 615 | 600 |
| Parquet files of 412 KB | 1,700 | 607 | 597 |

## Wrong guesses

- The queue was first topped up only when all of it had been granted. The scan's thread does that, and it
  is the one that waits for a stalled file, so each stall idled the link: 6 to 9% in all. It now keeps a
  whole window queued.
- A write was first called late after its bytes' time at 50 MB/s. On a link of 24 Mbit/s every large
  write then looked late, and its copies took its bandwidth. The allowance now goes by the fastest
  transfer that the worker has seen, and starts at 1 MB/s.

## Narrow columns on many workers

Two narrow columns of small row groups took about 150 requests a second on one worker. That is right for
one worker, and 80 times what S3 gives to each of 3,000.

| Option | |
|---|---|
| A larger fixed gap | Any one value is wrong at some width: 53 MB suits 3,000 workers, and would make one worker read whole files |
| Widen the gap when the store answers "slow down" | It follows the true limit, but only after thousands of workers have been refused, and each learns alone. Not built |
| Read the narrowest gaps until bytes and requests take the same time | Chosen. The plan knows how many workers will scan, and tells each task |

A worker's time for a file is the larger of its bytes over the link and its requests over its share of
the rate. Reading a gap trades one for the other, so the least time is where they meet. The rate is taken
as 4,400 a second, which leaves a fifth for late requests and for other readers of the prefix.

The table counts one task's requests for two columns (33 MB) of a file of 371 MB in 33 row groups. The
seconds are worked out from those counts, at 625 Mbit/s and 5,500 requests a second. No fleet of that
width has run it.

| Workers | Requests | MB read | Seconds for the file | With 67 requests, as before |
|---|---|---|---|---|
| 1 | 67 | 33 | 0.43 | 0.43 |
| 32 | 66 | 37 | 0.47 | 0.43 |
| 256 | 34 | 155 | 2.0 | 3.1 |
| 1,000 | 15 | 281 | 3.6 | 12 |
| 3,000 | 6 | 341 | 4.4 | 37 |

## Late requests

A late request is raced, and not abandoned: the first is often just about to answer. The caller waits on
its own socket, so the usual request costs no thread. A copy that wins closes that socket to wake it. Only
workers do this. The losing copy of a write may land later, so it is only for keys that never change and
are swept.

## A second copy of a write lost data

The worst guess was that writing the same bytes twice is harmless. The bundled store and one MinIO
process both agreed. Then a job of 114 GB on 32 MinIO nodes lost a committed segment. When a PUT's
connection closes while MinIO is putting it in place, MinIO undoes it, and that deletes the object which
the other copy had stored. A retry after a timeout, and two leaders that write one manifest, could do the
same.

Each key was written twice at once, and the slower write was cut off 0 to 20 ms after the faster's answer.

| Option | Lost on 32 nodes | Lost on 4 processes of one machine | |
|---|---|---|---|
| Plain PUTs | About 3.6% of 3,100 | 5 and 3 of 1,500 | |
| Let the slower one finish | 0 of about 760 | Not run | A killed worker closes it anyway |
| `If-None-Match: *` on both | 0 of about 3,100 | 0 and 0 of 1,500 | Chosen |

One MinIO process lost none of 400 with plain PUTs, so the test needs several. The condition is inside the
client's `put`, so no caller can forget it. A part can't carry a condition, and S3 wants consecutive part
numbers with checksums, so a copy can't take a number of its own. Parts and completions are therefore
retried but never raced, and a late one still costs an object of over 16 MiB its wait.

## A completion that is cut off

On four MinIO processes, twin completions lost none of 600 keys, and retried parts none of 200. But a lone
completion whose connection closes can stop with the object on two disks of four. Reads then give the new
bytes, the old ones or a mixture by turns, and the retry is told that the upload is gone. The client found
its mark with a HEAD and called that a success.

A proxy cut the first completion of each of 600 overwrites after 0 to 15 ms. Each key was then read 16 times.

| After a cut completion | Acknowledged, and wrong | Failed |
|---|---|---|
| Trust the mark | 10 | 70, of which 39 were unreadable and 29 gave either version |
| Read the object back and compare its CRC32C | 3, in a single read of each key | 34 |
| Trust only a try that was answered, and otherwise send the file again | 0 | 0; 418 were sent again |

Reading back was the wrong guess: one good read says nothing of the next. A worker no longer has the bytes,
so its task is tried again. S3 and the bundled store complete atomically, so there the mark still counts.
They are known by their `Server` header, and any other server gets the careful path.

## Measured again

These are three runs of each input in a later version, with one worker under `--profile aws` on four cores of a
shared machine. The stalls are `{"stall": 0.003333}`, on top of the profile's own late requests.

| Input | Requests | Mbit/s | With one request in 300 stalled |
|---|---|---|---|
| CSV, 666 MB in 3 files | 3 | 613 to 619 | 615 to 619, and no stall fell on it |
| Parquet, 632 MB in 7 files | 14 | 607 to 614 | 611 to 613 |
| Two columns of 28 such files, 497 MB | 988 | 609 to 617 | 602 to 614 |
| Two columns of 7, 124 MB | 247 | 556 to 579 | 476, 565 and 570 |
| CSV files of 305 KB | 2,000 | 615 to 618 | 589, 613 and 616 |
| Parquet files of 412 KB | 1,591 | 609 to 616 | 615 to 618 |

The short scan takes 1.7 s. About 0.15 s of any task is its footer, its first columns, its write and its commit in
turn, so that scan is at the edge of 90%, and in its one slow run a stall fired. What happens between tasks is in
[reading-into-the-next-task.md](reading-into-the-next-task.md).
