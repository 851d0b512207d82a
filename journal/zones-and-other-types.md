# A clock, zones, and six more types

Tables from other engines hold instants, bytes, UUIDs, times of day and floats, and most nightly queries start from `current_date`. Mayfly refused them all. A vector had two layouts, longs and bytes, and
every operator was written for those two. The aim was to add no third.

## The clock

It is read once, and becomes a constant of the plan, so attempts can't disagree. The hard part is keys. A table's key hashes the statement's words, so a repeat on a later day is a repeat. But a retried output returns its old job if the query and
the input are the same, and `WHERE day = current_date` can read the same files on two days.

| For the retry of an output | Why, or why not |
|---|---|
| Ignore the clock | It returns yesterday's rows as today's |
| Put the time into the query's hash | A retry one second later could not join its own running job |
| Give a key the clock of its first try | Best for a task that fails at 23:59, but the log forgets a key that has only failed, and a mended query a week later would get the old day unasked |
| Count what was read as an input | **Chosen.** Only as much as the function took counts, so `current_date` changes once a day. `--on-change` already says what a change means |

## Where an instant keeps its zone

| Option | Why, or why not |
|---|---|
| Nowhere, as in DuckDB | `hour(t AT TIME ZONE 'Asia/Tokyo')` could not give Trino's answer |
| In the type, as in Arrow | It costs nothing at run time, but `from_iso8601_timestamp(column)` and a zone for each user give each row its own |
| In 12 bits of the long, as in Trino's short form | Microseconds need 59 bits for four-digit years |
| In the second word that wide decimals have | **Chosen.** Copies, exchanges and checkpoints already carried it, and hashes already ignored it. A column that is all UTC, as every stored one is, has no second word |

Only comparing, the join's dense keys and `max_by` had to learn that the word is no part of the value. I had thought that a zone could not go inside a nested value, whose equal values must have equal bytes. But maps had just gained a canonical
form for keys, and dropping the zone was two more lines of that.

Equal values can now be told apart, which one rewrite did not expect. A correlated subquery is computed once for each distinct outer value, so users in Tokyo and in UTC got the same `hour(t)`. I found that by asking which steps let one value
stand for its equals. Its key now includes the zone.

A region's key is the hash of its name, so that workers agree without a list. The first version used the plain hash, and the test of every zone found that `GB` hashes to 2,267, which read as the offset +00:37:47.

Any implicit conversion may need the session's zone: a union, an `IN`, a member of an array. Passing it through every rule would have changed most of them, and any that was missed would silently have used UTC. So it is a `ScopedValue`, which the one method that makes casts reads.

A `REAL` is held as the double that equals it. Computing in doubles and rounding once gives the float's result for the four operations, so the rules for `DOUBLE` serve for both.

## What the real Trino showed

I wrote the rules from memory, and then recorded about 2,300 queries.

| My guess | Trino 434 |
|---|---|
| A time that clocks show twice is the earlier | Only from text. From a `TIMESTAMP` it is the later in Oslo and the earlier in São Paulo, as Joda-Time has it. Only three queries showed that, so those casts now run at every change |
| Formats cut an instant to milliseconds | They round. A difference of instants rounds each one first |
| `timezone_hour` of a `TIMESTAMP` is the session's offset at that time | It gave another. That form is now refused |

A second seed with 9,281 queries then differed in 17. Six were a skipped time that moves forward even when the cast drops its zone, and one was that the text of a `REAL` has seven digits; both are fixed. Six were one float that two JDKs print differently,
two were names of zones, which are the JDK's too, and two were a cast that Trino clamps and we refuse.

Three differences seem to be Trino's own faults. They are not copied, and their cases were taken out of the sample: `CAST(TIMESTAMP '1960-01-31 10:59:58.66' AS TIME(1))` is 10:59:57.7, the instant of a `DATE` can be an hour before midnight, and midnight of the year 1 in Oslo is shown as 00:10:28.

## What the tables showed

- Iceberg's library takes an infinite double for a constant beyond every float, so a filter on a `REAL` skipped a file that held `-Infinity`. The random test of pruning found it. The constant is now a float. pyiceberg 0.11 loses that file too.
- pyiceberg skipped the partition that held the UUID it was asked for, and the Java library orders UUIDs as signed numbers. So Mayfly writes no bounds for them, prunes by none, and refuses a plain partition.
- `CREATE TABLE AS SELECT now()` failed, since Iceberg has only microseconds. No test of expressions could see that; the first run of one script against both Trino and the gateway did.

## Speed

Ten million rows in an Iceberg table, through each engine's protocol, on the same four cores of a busy machine. Mayfly had three workers. Each figure is the better of two runs, in seconds.

| | Trino | Mayfly |
|---|---|---|
| Only the scan | 0.48 | 0.56 |
| `hour` in a region | 0.66 | 0.55 |
| Grouping by `date_trunc('day')` in a region | 0.84 | 0.62 |
| `date_add` of a month | 0.79 | 0.47 |
| `from_iso8601_timestamp` | 9.25 | 4.57 |
| `date_format` | 1.47 | 0.85 |
| To text, and back to `TIMESTAMP` | 10.25 | 8.42 |
| `to_hex(md5(...))` | 1.67 | 1.13 |
| `xxhash64` | 0.49 | 0.58 |
| `substr(sha256(...))`, by way of a character for each byte | 1.50 | 2.17 |

`substr` of bytes then got code of its own. The other functions of text still serve for bytes in that way. Nothing was timed on a hundred million rows.

Whether the main job slowed is not settled. One pair of runs of `bench join --scale 0.4`, on a machine with twice as many busy threads as cores, took 2.16 s on 0.4.0 and 2.43 s afterwards from CSV, and 1.57 s and 1.96 s from Parquet.
That spans every other change since 0.4.0 too, and four more runs timed out under the load. The checks that these types added to loops over rows are in `Numbers.fits`, `Comparing.compare` and the text writers.
In one process, a join and grouping of two million rows took 301 to 320 ms on 0.4.0 and 264 to 311 ms afterwards from CSV. From Parquet it took 94 to 116 ms and 97 to 127 ms, with 10 to 20 ms more processor time in each pair. Those are three pairs, each the best of 15.
