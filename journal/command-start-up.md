# Starting a command quickly

## The problem

Scripts poll with `status` and `jobs`, so a JVM's start-up is most of what they wait for. The aim
was 0.3 s.

## What was done

- Only the subcommand that is named has its options read by reflection.
- HTTP goes through `HttpURLConnection`; nothing loads Netty or Calcite.
- The command has an AOT cache. It is trained by running the everyday commands against a small
  server with fixed answers, since a real cluster would take longer and need ports and secrets.

All figures are wall time for `./mayfly jobs` on a busy 32-core machine, so
they compare only roughly.

| | Seconds |
|---|---|
| No usable cache, load about 10 | 1.1-1.7 |
| Cache, load about 25 | 0.80-0.84 |
| The same with C1 only | 0.76-0.86, for a third less CPU |
| Cache, failing before any request because the cluster is down | 0.26-0.35 |

C1 alone gained no wall time. But the cache also replays its recorded compilations at start-up, and
turning that off as well took `jobs` from 1.3 to 0.65 CPU-seconds (three runs each, with two further
flags that were not kept). That matters on two cores, so the script does both, except for `put`,
`get`, `submit` and `sql`, which hash gigabytes or plan queries.

The aim is missed. A class-load log shows that picocli is not in the cache at all, and takes about
0.2 s of a 0.64 s run. The likely reason is its old class-file version. Much of the rest is method
handles that are spun at first use. The next steps would be a parser that can be cached, and reading
JSON without data binding.

## Two mistakes

The first training server answered every request with a job's JSON, listings included. The S3 client
took that for a damaged reply and retried for its full two minutes, twice, so a build took almost
five minutes. The server now answers listings as a store does, and training takes about 5 s.

The first cache was never used. It was trained without `--enable-native-access` and run with it, and
the JVM then drops the whole cache. The script's `-Xlog:disable`, which keeps such messages out of a
command's result, hid that. A cache's name is now a hash of the training JVM's options as well as of
the JDK and the JARs, and the script's options must still be kept equal to those by hand.
