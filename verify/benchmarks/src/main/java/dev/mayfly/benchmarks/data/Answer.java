package dev.mayfly.benchmarks.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mayfly.benchmarks.harness.Testbed;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The main job on one machine: clicks, bytes and charges for each account and day. It reads the
 * same CSV bytes as the engine, with or without a header.
 */
public final class Answer implements Testbed.Check {
  private final Map<Integer, BigDecimal> rates = new HashMap<>();
  private final long[] clicks;
  private final long[] bytes;

  public Answer(byte[] billingCsv) {
    rows(billingCsv).forEach(row -> rates.put(Integer.valueOf(row[0]), new BigDecimal(row[3])));
    clicks = new long[(Collections.max(rates.keySet()) + 1) * Clickstream.DAYS];
    bytes = new long[clicks.length];
  }

  /** Adds a file of clicks. Thread-safe. */
  public void add(byte[] clicksCsv) {
    long[] pairs =
        rows(clicksCsv)
            .mapMultiToLong(
                (row, out) -> {
                  out.accept(
                      cell(Integer.parseInt(row[1]), Long.parseLong(row[0]) / Clickstream.DAY_MS));
                  out.accept(Long.parseLong(row[4]));
                })
            .toArray();
    synchronized (this) {
      for (int i = 0; i < pairs.length; i += 2) {
        clicks[(int) pairs[i]]++;
        bytes[(int) pairs[i]] += pairs[i + 1];
      }
    }
  }

  /** Counts every click so far this many times, for a job that reads each file as often. */
  public synchronized void multiply(int times) {
    Arrays.setAll(clicks, cell -> clicks[cell] * times);
    Arrays.setAll(bytes, cell -> bytes[cell] * times);
  }

  synchronized long clicks() {
    return Arrays.stream(clicks).sum();
  }

  /** The totals so far, for {@link #restore}. */
  synchronized byte[] save() {
    ByteBuffer saved = ByteBuffer.allocate(2 * Long.BYTES * clicks.length);
    saved.asLongBuffer().put(clicks).put(bytes);
    return saved.array();
  }

  synchronized void restore(byte[] saved) {
    ByteBuffer.wrap(saved).asLongBuffer().get(clicks).get(bytes);
  }

  /**
   * Compares CSV files with the answer as multisets, and returns the number of rows.
   *
   * @throws IllegalStateException on a wrong, repeated or missing row
   */
  @Override
  public synchronized int check(List<Path> files) throws IOException {
    BitSet seen = new BitSet();
    for (Path file : files) {
      try (BufferedReader in = Files.newBufferedReader(file)) {
        in.lines().filter(Answer::isData).forEach(line -> checkRow(line, seen));
      }
    }
    return requireAll(seen);
  }

  /** As {@link #check}, for the lines of such a file. */
  public synchronized int checkLines(Stream<String> lines) {
    BitSet seen = new BitSet();
    lines.forEach(line -> checkRow(line, seen));
    return requireAll(seen);
  }

  private int requireAll(BitSet seen) {
    long expected = Arrays.stream(clicks).filter(count -> count > 0).count();
    if (seen.cardinality() != expected) {
      throw new IllegalStateException(
          "WRONG ANSWER: " + seen.cardinality() + " rows, not " + expected);
    }
    return seen.cardinality();
  }

  private void checkRow(String line, BitSet seen) {
    String[] row = line.split(",", -1);
    int account = Integer.parseInt(row[0]);
    int cell = cell(account, Long.parseLong(row[1]));
    BigDecimal charge =
        Objects.requireNonNull(rates.get(account), line).multiply(BigDecimal.valueOf(bytes[cell]));
    if (seen.get(cell)
        || clicks[cell] == 0
        || Long.parseLong(row[2]) != clicks[cell]
        || Long.parseLong(row[3]) != bytes[cell]
        || new BigDecimal(row[4]).compareTo(charge) != 0) {
      throw new IllegalStateException(
          "WRONG ANSWER: '%s' is repeated, or should end %s,%s,%s"
              .formatted(line, clicks[cell], bytes[cell], charge));
    }
    seen.set(cell);
  }

  private static int cell(int account, long day) {
    return account * Clickstream.DAYS
        + (int) Objects.checkIndex(day - Clickstream.FIRST_DAY, Clickstream.DAYS);
  }

  private static Stream<String[]> rows(byte[] csv) {
    return new String(csv, US_ASCII)
        .lines()
        .filter(Answer::isData)
        .map(line -> line.split(",", -1));
  }

  private static boolean isData(String line) {
    return !line.startsWith("ts,") && !line.startsWith("account_id,");
  }
}
