package dev.mayfly.storage.server.faults;

import dev.mayfly.http.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What goes wrong, and how often.
 *
 * @param latency added to every request
 * @param jitter a random extra of up to this much
 * @param rates the share of requests, from 0 to 1, that draw each fault
 */
public record FaultProfile(
    Duration latency,
    Duration jitter,
    Map<RequestFault, Double> rates,
    Duration stallFor,
    Duration lateBy,
    Set<Quirk> quirks) {
  public static final FaultProfile NONE =
      new FaultProfile(
          Duration.ZERO,
          Duration.ZERO,
          Map.of(),
          Duration.ofSeconds(30),
          Duration.ofSeconds(5),
          Set.of());

  private static final Set<String> DURATIONS = Set.of("latency", "jitter", "stallFor", "lateBy");

  public FaultProfile {
    rates = Map.copyOf(rates);
    quirks = Set.copyOf(quirks);
    if (rates.values().stream().anyMatch(rate -> !(rate >= 0))
        || rates.values().stream().mapToDouble(Double::doubleValue).sum() > 1) {
      throw new IllegalArgumentException(
          "fault rates must be from 0 to 1, and add up to at most 1");
    }
  }

  public static FaultProfile read(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException("the fault profile " + file + " does not exist");
    }
    try {
      return parse(Files.readString(file));
    } catch (IllegalArgumentException e) {
      throw new IOException("the fault profile " + file + " is wrong: " + e.getMessage(), e);
    }
  }

  /** Reads a JSON object such as {@code {"latency": "5ms", "slowDown": 0.02}}. */
  public static FaultProfile parse(String json) {
    Map<String, Duration> durations = new HashMap<>();
    Map<RequestFault, Double> rates = new EnumMap<>(RequestFault.class);
    Set<Quirk> quirks = EnumSet.noneOf(Quirk.class);
    try {
      JsonNode root = JsonMapper.shared().readTree(json);
      if (!root.isObject()) {
        throw new IllegalArgumentException("it must be a JSON object");
      }
      for (Map.Entry<String, JsonNode> field : root.properties()) {
        if (DURATIONS.contains(field.getKey())) {
          durations.put(field.getKey(), Durations.parse(field.getValue().asString()));
        } else if (field.getKey().equals("quirks") && field.getValue().isArray()) {
          field.getValue().forEach(name -> quirks.add(Quirk.named(name.asString())));
        } else {
          rates.put(RequestFault.named(field.getKey()), field.getValue().doubleValue());
        }
      }
    } catch (JacksonException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    }
    return new FaultProfile(
        durations.getOrDefault("latency", NONE.latency),
        durations.getOrDefault("jitter", NONE.jitter),
        rates,
        durations.getOrDefault("stallFor", NONE.stallFor),
        durations.getOrDefault("lateBy", NONE.lateBy),
        quirks);
  }
}
