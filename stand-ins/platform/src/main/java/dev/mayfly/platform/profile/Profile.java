package dev.mayfly.platform.profile;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The platform's limits and faults. docs/internals/stand-ins.md describes each field.
 *
 * @param workers how many invocations may run at once
 * @param memoryMb that of every function which {@code functionMemoryMb} does not name
 * @param mbPerCore the memory for which a worker gets one core's time, or 0 for no cap
 * @param diskMb the most that a sandbox's folder may hold, or 0 for no cap
 * @param startRate new sandboxes for each function in ten seconds, or 0 for no limit
 * @param coldStart a delay before a new sandbox's process is spawned
 * @param earlyReplies whether a caller has its reply before the sandbox is free, as on Lambda
 * @param bandwidthMbit a worker's storage bandwidth each way, or 0 for no cap
 * @param slowDownloaders the percentage of sandboxes capped at {@code slowDownloaderMbit} instead
 * @param relay whether control connections can be cut even if {@code faults} has no cuts
 * @param faultWindow the working time over which an invocation's fault may fall
 * @param slowSpeed the share of the time for which a slowed worker runs
 * @param brokenFunctions by name, those whose every call is refused
 */
public record Profile(
    long seed,
    int workers,
    Duration lifetime,
    int memoryMb,
    Map<String, Integer> functionMemoryMb,
    int mbPerCore,
    int diskMb,
    int startRate,
    Range coldStart,
    Duration warmFor,
    boolean earlyReplies,
    List<Duration> retryDelays,
    double bandwidthMbit,
    double slowDownloaders,
    double slowDownloaderMbit,
    boolean relay,
    FaultMix faults,
    Basis faultsPer,
    Duration faultWindow,
    Range faultDuration,
    double slowSpeed,
    Map<String, Breakage> brokenFunctions) {

  /** What the fault percentages are percentages of. */
  public enum Basis {
    @JsonProperty("invocation")
    INVOCATION,
    @JsonProperty("attempt")
    ATTEMPT
  }

  public static final int LAMBDA_START_RATE = 1000;

  public static final Profile DEFAULT =
      new Profile(
          /* seed= */ 0,
          /* workers= */ 1000,
          /* lifetime= */ Duration.ofMinutes(10),
          /* memoryMb= */ 2048,
          /* functionMemoryMb= */ Map.of(),
          /* mbPerCore= */ 0,
          /* diskMb= */ 0,
          LAMBDA_START_RATE,
          /* coldStart= */ Range.parse("0ms"),
          /* warmFor= */ Duration.ofMinutes(5),
          /* earlyReplies= */ false,
          /* retryDelays= */ List.of(Duration.ofMinutes(1), Duration.ofMinutes(2)),
          /* bandwidthMbit= */ 0,
          /* slowDownloaders= */ 0,
          /* slowDownloaderMbit= */ 8,
          /* relay= */ false,
          FaultMix.parse("0%"),
          Basis.INVOCATION,
          /* faultWindow= */ Duration.ofMinutes(1),
          /* faultDuration= */ Range.parse("5s-60s"),
          /* slowSpeed= */ 0.1,
          /* brokenFunctions= */ Map.of());

  /** Lambda's limits for a function of 2 GB. */
  public static final Profile AWS =
      DEFAULT
          .with("bandwidthMbit", 625)
          .with("coldStart", "100ms-1s")
          .with("diskMb", 512)
          .with("mbPerCore", 1769)
          .with("earlyReplies", true);

  public Profile {
    require(workers >= 0, "workers can't be negative");
    require(lifetime.isPositive(), "lifetime must be above zero");
    require(memoryMb > 0, "memoryMb must be above zero");
    require(
        functionMemoryMb.values().stream().allMatch(size -> size != null && size > 0),
        "a function's memory must be above zero");
    functionMemoryMb = Map.copyOf(functionMemoryMb);
    require(mbPerCore >= 0, "mbPerCore can't be negative");
    require(diskMb >= 0, "diskMb can't be negative");
    require(startRate >= 0, "startRate can't be negative");
    require(retryDelays.size() <= 2, "retryDelays holds at most two delays");
    require(bandwidthMbit >= 0, "bandwidthMbit can't be negative");
    require(slowDownloaders >= 0 && slowDownloaders <= 100, "slowDownloaders is from 0 to 100");
    require(slowDownloaderMbit > 0, "slowDownloaderMbit must be above zero");
    require(slowSpeed > 0 && slowSpeed < 1, "slowSpeed must be between 0 and 1");
    retryDelays = List.copyOf(retryDelays);
    require(
        brokenFunctions.values().stream().allMatch(Objects::nonNull),
        "a broken function needs a state");
    brokenFunctions = Map.copyOf(brokenFunctions);
  }

  /** A copy with one field set as JSON would set it, such as {@code with("faults", "5%")}. */
  public Profile with(String field, Object value) {
    return with(PlatformJson.MAPPER.<JsonNode>valueToTree(Map.of(field, value)));
  }

  /**
   * A copy with the fields that a JSON object names replaced.
   *
   * @throws IllegalArgumentException naming the field that is unknown or wrong
   */
  public Profile with(JsonNode changes) {
    require(changes.isObject(), "a profile is a JSON object");
    ObjectNode merged = PlatformJson.MAPPER.valueToTree(this);
    for (Map.Entry<String, JsonNode> change : changes.properties()) {
      require(merged.has(change.getKey()), "a profile has no field '" + change.getKey() + "'");
      require(!change.getValue().isNull(), change.getKey() + " can't be null");
      merged.set(change.getKey(), change.getValue());
    }
    try {
      return Objects.requireNonNull(PlatformJson.MAPPER.treeToValue(merged, Profile.class));
    } catch (JacksonException e) {
      throw new IllegalArgumentException(PlatformJson.explain(e), e);
    }
  }

  public int memoryMbOf(String function) {
    return functionMemoryMb.getOrDefault(function, memoryMb);
  }

  /** Whether workers dial through a relay, without which their connections can't be cut. */
  public boolean relaysControl() {
    return relay || faults.percents().keySet().stream().anyMatch(FaultKind::needsRelay);
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
