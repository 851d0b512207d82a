# How quick the gateway is, beside Trino

## How it was measured

`verify/benchmarks/jdbc/JdbcTimes.java` times both through trino-jdbc 484, and checks every answer. A small query is a filtered aggregate on a stored table of
100,000 rows, with new constants each time. The client and the whole server had the same four cores of a busy machine. Mayfly ran as `up --workers 4`, with three
schedulers. Trino 434 was one process with Iceberg on local disk. Each figure is one run.

| | Goal | Mayfly | Trino |
|---|---|---|---|
| A small query: the median of the first 100, and of the third | 150 ms, and ahead | 162 and **123 ms** | 160 and **85 ms** |
| The same at S3's latency, `up --profile aws` | 500 ms | **835 ms** | |
| Its p95 at 20 a second, in successive runs of 20 s | | 18.4 s, 0.60 s and 0.65 s | 0.20 s twice |
| The same beside another user's four endless joins | 1 s | **12.5 s**, median 2.7 s | |
| 10 million rows of three columns, twice | As Trino | 9.7 and **7.4 s** | 11.3 and **10.2 s** |
| The first of those rows | | 2.6 and 1.7 s | 0.2 and 0.1 s |

So only the large fetch meets its goal in full. The joins stand in for the nightly job. They compete for the four cores as well as the four slots, which
functions would not, so that figure says little about a real fleet.

## Where the time goes at S3's latency

These are medians in milliseconds of 25 queries from a plain HTTP client, after 8 to warm up, split by the times in each job's status.

| | Until the submit | The task | Publishing | Reading the rows | In all |
|---|---|---|---|---|---|
| At first | 454 | 139 | 475 | 77 | 1,151 |
| Planners keep tables' metadata | 370 | 149 | 465 | 75 | 1,058 |
| And the reservation does not look at the path | 118 | 151 | 447 | 76 | 835 |

- **Metadata.** A head, a list of manifests and a manifest were read in turn. Each is named by its key, size and checksum, so a copy can't go stale. The catalog and the
  rights are still asked for every statement.
- **The look at the path** listed it, began an upload to test for a denial, and then listed the markers. A query's path is random, and the look before the seal still
  decides. The guess was 70 ms for it, and 100 ms for the metadata. It gave 250 ms.
- **Publishing** is now over half. By the code it is eight requests in turn: a marker and its listing, the check and a listing, the manifest, another marker and its listing,
  and a look for the manifest.

No tuning of the rest reaches 500 ms. A query's rows could be served once its last task has committed and its rights are judged, with no manifest. By the table that would be about 350 ms.
But success would then be reported for a result that nothing vouches for, which changes a promise, so it was not built.

## Under load

At 20 a second, when warm, 2.9 of the four cores were busy.

| | Cores |
|---|---|
| Three schedulers | 0.97 |
| Java's compilers, in all processes | 0.70 |
| The store | 0.45 |
| Planners | 0.35 |
| Workers | 0.15 |
| The client, the gateway and the platform | 0.25 |

The query itself is a twentieth, and the life of its job is half. Planning was the suspect, wrongly. The slow first run is probably the planner and the three workers that
queries in turn had left cold, but it was not profiled.

## Large results

A client asks for a page only when it has parsed the last, so the gateway and the client took turns. The gateway now makes the next page meanwhile, for up to four results at
once. The second fetch went from 10.4 s to 7.4 s. No row comes before the job has ended.
