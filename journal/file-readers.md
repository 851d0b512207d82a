# Own scanners for CSV and Parquet, libraries around them

The main job reads 3 GB of CSV, three columns of six, and should end in under 3 s on 16 one-core
workers. That needs about 500 MB/s a core, with the compiler on the same core.

## Measurements

2M clickstream rows in ten files (151 MB of CSV, 69 MB of snappy Parquet), from the page cache, with
the worker's JVM options and no AOT cache, pinned to one core of a busy 32-core machine. Each cell
has two runs, at load averages of 5 and 56. All readers gave the same sum.

    java @worker/target/worker.args -cp alternatives/target/mayfly-alternatives-0.1.0.jar \
      dev.mayfly.alternatives.formats.ScanComparison mayfly|fastcsv|hardwood FILE...

| Reader | Round 1, cold | Round 2 | Round 5 |
|---|---|---|---|
| CSV, own scanner, MB/s | 358, 374 | 706, 848 | 543, 597 |
| CSV, FastCSV 4.4, MB/s | 156, 123 | 291, 174 | 416, 281 |
| Parquet, own decoders, M rows/s | 2.9, 2.6 | 8.4, 9.9 | 14.2, 11.4 |
| Parquet, Hardwood 1.0.1, M rows/s | 1.4, 1.2 | 4.4, 2.3 | 4.6, 3.0 |

The own readers won cold and warm. They also report byte offsets, which splits and checkpoints need.
Why round 5 of CSV was slower than round 2 was not looked into.

## What stayed a library

Jackson core parses JSON, parquet-format-structures the Thrift footers and page headers,
aircompressor snappy and LZ4, zstd-jni zstd, and Commons Compress gzip. The JDK's gzip stream was
passed over because it takes a later member with a damaged header for the end of the file.
JSON and Snappy have since got [scanners of their own](parsing-at-duckdbs-speed.md).

## Tried

- A profile put 38% of the CSV scan in parsing digits one by one. Whole numbers are now parsed eight
  digits at a time. The second run in each cell has that change, but the load hides its size.
- Snappy is about two thirds of the Parquet scan, so the guess was that native code would help, cold
  above all. It did not: snappy-java took 930 and 1,075 ms cold and 131 and 178 ms warm, against 696
  and 1,160 ms cold and 138 and 196 ms warm. Parquet stays at 11-15M rows/s on these files, short of
  the tens of millions that we wanted.

## Files as people save them

Of 75 rewritten copies of one CSV file, three gave other rows with no error. One was a fault: with a
space after each comma, text kept the space. A header spaced that way now sets the dialect. The other
two follow from conventions that output needs in order to read back: `""` is an empty string, and a
line of only separators is a row of nulls. Of 52 copies of a JSON Lines file, none did.
