package dev.mayfly.chaos.check;

import static dev.mayfly.chaos.check.Promise.DURABLE_JOBS;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The members' audit trails, by member. */
public record Trails(Map<String, List<JsonNode>> members) {
  private record Place(long index, long ordinal) {}

  /** Reads files, less a last line that is still being written. */
  public static Trails read(List<Path> files) throws IOException {
    Map<String, List<JsonNode>> members = new TreeMap<>();
    for (Path file : files) {
      String text = new String(Files.readAllBytes(file), UTF_8);
      List<JsonNode> lines = new ArrayList<>();
      try {
        text.substring(0, text.lastIndexOf('\n') + 1)
            .lines()
            .forEach(line -> lines.add(JsonMapper.shared().readTree(line).require()));
      } catch (JacksonException e) {
        throw new IOException("line %d of %s is not JSON".formatted(lines.size() + 1, file), e);
      }
      if (lines.isEmpty() || lines.getFirst().path("formatVersion").asInt(0) != 1) {
        throw new IOException(file + " is not an audit trail of format 1");
      }
      members.put(file.toString(), lines);
    }
    return new Trails(members);
  }

  /** Reads the trails that a run's members write to its folder. */
  public static Trails in(Path folder) throws IOException {
    // Only a run that grows has a fourth and a fifth.
    int members = Files.exists(folder.resolve("scheduler-4.audit.jsonl")) ? 5 : 3;
    return read(
        IntStream.rangeClosed(1, members)
            .mapToObj(n -> folder.resolve("scheduler-" + n + ".audit.jsonl"))
            .toList());
  }

  /** Makes one log of them. Every run of every member must agree on each record and its outcome. */
  List<Line> merge(Findings findings) {
    SortedMap<Place, Line> log =
        new TreeMap<>(Comparator.comparingLong(Place::index).thenComparingLong(Place::ordinal));
    members.forEach(
        (member, lines) -> {
          for (JsonNode json : lines) {
            Line line = new Line(json);
            if (line.record().equals("restored")) {
              findings.count("snapshots restored");
            } else if (json.has("index")) {
              Place place = new Place(line.number("index"), line.number("ordinal"));
              Line first = log.computeIfAbsent(place, _ -> line);
              findings.require(
                  DURABLE_JOBS,
                  first.equals(line),
                  "the log has two histories: %s, and in %s %s",
                  first,
                  member,
                  line);
            }
          }
        });
    return List.copyOf(log.values());
  }
}
