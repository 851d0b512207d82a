package dev.mayfly.benchmarks.pool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Parquet files of {@link Event}s, whose ids, times and users never repeat from file to file.
 *
 * @param wide whether rows have 100 columns, and not nine
 * @param rows of each file: a power of two, up to {@link #MOST_ROWS}
 * @param first the number of its first file in the endless stream
 */
public record Events(boolean wide, int rows, int first, int files) implements Table {
  public static final int MOST_ROWS = 1 << 20;

  private static final int LEAST_ROWS = 1 << 10;
  private static final int CSV_BYTES = 161;
  private static final int WIDE_CSV_BYTES = 640;
  private static final Pattern FOLDER =
      Pattern.compile(PREFIX + "events-(9|100)-([0-9]{1,7})-([0-9]{1,9})-([0-9]{1,9})/");

  /** About as many rows as make this size in CSV, in at least two files. */
  public static Events sized(boolean wide, long bytes) {
    long all = bytes / (wide ? WIDE_CSV_BYTES : CSV_BYTES);
    int rows =
        Math.clamp(Long.highestOneBit(all / 2), LEAST_ROWS, wide ? MOST_ROWS / 4 : MOST_ROWS);
    return new Events(wide, rows, 0, Math.clamp(Math.round((double) all / rows), 2, 999_999_999));
  }

  static Optional<Table> at(String folder) {
    Matcher name = FOLDER.matcher(folder);
    if (!name.matches()) {
      return Optional.empty();
    }
    int rows = Integer.parseInt(name.group(2));
    Events table =
        new Events(
            name.group(1).equals("100"),
            rows,
            Integer.parseInt(name.group(3)),
            Integer.parseInt(name.group(4)));
    return Integer.bitCount(rows) == 1 && rows >= LEAST_ROWS && rows <= MOST_ROWS
        ? Optional.of(table)
        : Optional.empty();
  }

  /** Its files from one up to another. */
  public Events part(int from, int to) {
    return new Events(wide, rows, first + from, to - from);
  }

  public long allRows() {
    return (long) rows * files;
  }

  public Stream<Event> stream() {
    return LongStream.range(0, allRows())
        .mapToObj(at -> new Event(first + at / rows, (int) (at % rows), rows));
  }

  /** As {@code CREATE EXTERNAL TABLE} lists them. */
  public String columns() {
    return "event_id BIGINT, ts BIGINT, user_id BIGINT, account_id BIGINT, url VARCHAR,"
        + " agent VARCHAR, country VARCHAR, bytes BIGINT, duration_ms BIGINT"
        + IntStream.range(0, wide ? Event.MORE_COLUMNS : 0)
            .mapToObj(column -> ", c" + column + (column % 3 == 0 ? " BIGINT" : " VARCHAR"))
            .collect(Collectors.joining());
  }

  /** The bytes that hold these columns. */
  public long bytesOf(Set<String> columns) {
    return files * PackedPool.columnBytes(1, 1, _ -> EventFile.of(this).first(), columns);
  }

  @Override
  public String folder() {
    return PREFIX + "events-" + (wide ? 100 : 9) + "-" + rows + "-" + first + "-" + files + "/";
  }

  @Override
  public String extension() {
    return "parquet";
  }

  @Override
  public long size(int file) {
    return EventFile.of(this).first().length;
  }

  @Override
  public void send(int file, long from, long to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException {
    EventFile.of(this).send(first + file, (int) from, (int) to, scratch, out);
  }
}
