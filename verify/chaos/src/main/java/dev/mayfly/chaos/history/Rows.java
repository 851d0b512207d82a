package dev.mayfly.chaos.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.mayfly.protocol.Hashes;
import java.util.HexFormat;
import java.util.List;

/** Stands for a multiset of lines: equal if they are, in whatever order. */
public record Rows(long count, long distinct, String sha256) {
  public static Rows of(List<String> lines) {
    byte[] sorted = lines.stream().sorted().collect(joining("\n")).getBytes(UTF_8);
    return new Rows(
        lines.size(),
        lines.stream().distinct().count(),
        HexFormat.of().formatHex(Hashes.sha256().digest(sorted)));
  }

  @Override
  public String toString() {
    return "%d rows (%d distinct, hash %.8s)".formatted(count, distinct, sha256);
  }
}
