package dev.mayfly.tables.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.FileSource;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.iceberg.util.JsonUtil;

/**
 * A head with the newest of its archived snapshots put back, for other engines. Their incremental
 * readers need every snapshot since their last, and know nothing of archives.
 */
public final class RecentHistory {
  public static final Duration AGE = Duration.ofDays(7);

  /** About 10,000 snapshots. Those engines parse them all at each load. */
  private static final int MOST_BYTES = 8 << 20;

  private static final int CONCURRENT_READS = 16;

  private static final Pattern ARCHIVES =
      Pattern.compile(Pattern.quote('"' + History.ARCHIVES + '"') + "\\s*:\\s*\"([^\"]*+)");

  private RecentHistory() {}

  /** How many bytes of archives {@link #addedTo} may read. Zero if it would add nothing. */
  public static long bytesFor(byte[] answer) {
    Matcher archives = ARCHIVES.matcher(new String(answer, StandardCharsets.ISO_8859_1));
    return archives.find()
        ? newestOf(archives.group(1), answer.length).stream().mapToLong(MetadataFiles::sizeIn).sum()
        : 0;
  }

  /**
   * Gives a REST catalog's answer all snapshots from the one that was current {@link #AGE} ago, or
   * as many as fit.
   *
   * @throws BadInputException if an archive is missing or damaged
   */
  public static byte[] addedTo(byte[] answer, FileSource storage, Instant now) throws IOException {
    JsonNode whole = JsonUtil.mapper().readTree(answer);
    ObjectNode table = (ObjectNode) whole.required("metadata");
    List<String> archives =
        newestOf(table.path("properties").path(History.ARCHIVES).asText(), answer.length);
    MetadataFiles files = MetadataFiles.readFrom(storage);
    long sinceMs = now.minus(AGE).toEpochMilli();
    Deque<JsonNode> parts = new ArrayDeque<>(List.of(table));
    for (List<String> some :
        archives.stream().gather(Gatherers.windowFixed(CONCURRENT_READS)).toList()) {
      if (reaches(parts.getFirst(), sinceMs)) {
        break;
      }
      some.stream()
          .gather(Gatherers.mapConcurrent(CONCURRENT_READS, each -> History.read(each, files)))
          .takeWhile(_ -> !reaches(parts.getFirst(), sinceMs))
          .forEach(parts::addFirst);
    }
    for (String field : List.of(History.SNAPSHOTS, History.LOG)) {
      List<JsonNode> all =
          parts.stream().flatMap(part -> History.elements(part.path(field))).distinct().toList();
      table.putArray(field).addAll(all);
    }
    // This cuts the log after its last entry for a snapshot that has expired.
    var _ =
        History.removeAllBut(
            History.elements(table.path(History.SNAPSHOTS))
                .map(History::idOf)
                .collect(Collectors.toSet()),
            table);
    return JsonUtil.mapper().writeValueAsBytes(whole);
  }

  /** Newest first. */
  private static List<String> newestOf(String archives, int headBytes) {
    List<String> newest = new ArrayList<>();
    long room = (long) MOST_BYTES - headBytes;
    for (String archive : List.of(archives.split(" ")).reversed()) {
      room -= MetadataFiles.sizeIn(archive);
      if (room >= 0 && !archive.isEmpty()) {
        newest.add(archive);
      }
    }
    return newest;
  }

  /** It goes by the log, since a roll-back keeps an old snapshot among new ones. */
  private static boolean reaches(JsonNode part, long sinceMs) {
    return History.elements(part.path(History.LOG))
        .anyMatch(entry -> entry.path(Stamps.TIME).asLong() <= sinceMs);
  }
}
