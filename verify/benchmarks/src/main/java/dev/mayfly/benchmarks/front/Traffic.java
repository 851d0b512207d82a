package dev.mayfly.benchmarks.front;

import dev.mayfly.scheduler.api.Prices;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** What has passed through one front or several, second by second. */
public record Traffic(Map<Cell, Long> counts) {
  public static final Traffic NONE = new Traffic(Map.of());

  /** Writes include listings, which S3 prices alike. */
  public enum Count {
    INPUT_READS,
    INPUT_LISTINGS,
    INPUT_REFUSED,
    INPUT_BYTES,
    READS,
    WRITES,
    DELETES,
    /** For their rate. They are not among the three above. */
    REFUSED,
    BYTES_READ,
    BYTES_WRITTEN,
    /** Those of the written bytes that are published files and manifests. */
    BYTES_PUBLISHED,
    /** Those that all tries of a write sent to one front, beyond its body's length. */
    BYTES_REPEATED
  }

  /** One count, in one second of its front's clock. */
  public record Cell(Count count, long epochSecond) {}

  static Traffic parse(String text) {
    return new Traffic(
        text.lines()
            .map(line -> line.split(" ", 3))
            .collect(
                Collectors.toMap(
                    words -> new Cell(Count.valueOf(words[0]), Long.parseLong(words[1])),
                    words -> Long.valueOf(words[2]))));
  }

  String format() {
    StringBuilder text = new StringBuilder();
    counts.forEach(
        (cell, sum) -> text.append(cell.count() + " " + cell.epochSecond() + " " + sum + "\n"));
    return text.toString();
  }

  public long get(Count count) {
    return bySecond(count).sum();
  }

  /** The count in the second in which it was highest. */
  public long peak(Count count) {
    return bySecond(count).max().orElse(0);
  }

  /** The price of its requests. */
  public double dollars() {
    return Prices.ofRequests(
        get(Count.INPUT_READS) + get(Count.READS), get(Count.INPUT_LISTINGS) + get(Count.WRITES));
  }

  public Traffic plus(Traffic other) {
    return add(other, 1);
  }

  public Traffic minus(Traffic other) {
    return add(other, -1);
  }

  private LongStream bySecond(Count count) {
    return counts.entrySet().stream()
        .filter(entry -> entry.getKey().count() == count)
        .mapToLong(Map.Entry::getValue);
  }

  private Traffic add(Traffic other, int sign) {
    Map<Cell, Long> sum = new HashMap<>(counts);
    other.counts.forEach((cell, more) -> sum.merge(cell, sign * more, Long::sum));
    return new Traffic(sum);
  }
}
