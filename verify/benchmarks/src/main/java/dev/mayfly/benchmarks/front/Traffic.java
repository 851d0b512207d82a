package dev.mayfly.benchmarks.front;

import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What has passed through one front or several. */
public record Traffic(Map<Count, Long> counts) {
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
    BYTES_READ,
    BYTES_WRITTEN
  }

  static Traffic parse(String text) {
    return new Traffic(
        text.lines()
            .map(line -> line.split(" ", 2))
            .collect(
                Collectors.toMap(pair -> Count.valueOf(pair[0]), pair -> Long.valueOf(pair[1]))));
  }

  String format() {
    return Stream.of(Count.values())
        .map(count -> count + " " + get(count) + "\n")
        .collect(Collectors.joining());
  }

  public long get(Count count) {
    return counts.getOrDefault(count, 0L);
  }

  public Traffic plus(Traffic other) {
    return add(other, 1);
  }

  public Traffic minus(Traffic other) {
    return add(other, -1);
  }

  private Traffic add(Traffic other, int sign) {
    Map<Count, Long> sum = new EnumMap<>(Count.class);
    Stream.of(Count.values())
        .forEach(count -> sum.put(count, get(count) + sign * other.get(count)));
    return new Traffic(sum);
  }
}
