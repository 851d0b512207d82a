# Durations in seconds and in nanoseconds were read as one column

**Found by** a tester of the clients, a model. 0.3.0 has it too, and so has DuckDB 1.5.1.

**How it showed.** One pandas script wrote 90 s on one day and 89.5 s on the next. They read as 90 and 89500000000, since pandas picks the unit by the values.

**Cause.** Parquet has no type for a duration. The unit is only in the schema that Arrow leaves in the footer, which Mayfly did not read.

**Fix.** A reader reports the unit of each duration that it reads as a [finding](../findings.md), and a job that has met two in one column fails before it publishes. The message names a file of each.

My first version reported a unit only when it read a row group. A tester of the fix, also a model, showed that a filter's statistics then skipped the file with the other unit, and its rows were lost unseen.

| Other way | Why not |
|---|---|
| Convert all to one unit | It silently changes the answers on tables that have one unit, and are right today |
| Refuse every duration | Those tables could not be read at all |
| Compare with a sample while planning | It costs every Parquet query requests, and misses a column that the sample lacks |

**Test.** `DurationsTest`, with schemas that pyarrow wrote.

**Cost.** Two small libraries, and one pass over that schema for each file that is read. It was not timed. The refusal comes only after the scan.
