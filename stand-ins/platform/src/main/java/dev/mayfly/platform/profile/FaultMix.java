package dev.mayfly.platform.profile;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;

/** The percentage of invocations, or of task attempts, that gets each kind of fault. */
public final class FaultMix {
  private static final Map<FaultKind, Double> STANDARD_SHARES =
      Map.of(
          FaultKind.KILL, 0.3,
          FaultKind.DUPLICATE, 0.3,
          FaultKind.CUT_RESET, 0.15,
          FaultKind.CUT_SILENT, 0.15,
          FaultKind.FREEZE, 0.1);

  private final Map<FaultKind, Double> percents = new EnumMap<>(FaultKind.class);

  private FaultMix(Map<FaultKind, Double> given) {
    given.forEach(
        (kind, percent) -> {
          Profile.require(percent != null && percent >= 0, kind.label() + " needs a percentage");
          if (percent > 0) {
            percents.put(kind, percent);
          }
        });
    Profile.require(totalPercent() <= 100.000001, "faults add up to more than 100%");
  }

  /** The standard mix, scaled to a total such as {@code 5%}. */
  public static FaultMix parse(String total) {
    Profile.require(
        total.matches("0|[0-9]+(\\.[0-9]+)?%"), "faults must be like 5%, not '" + total + "'");
    double percent = Double.parseDouble(total.replace("%", ""));
    Map<FaultKind, Double> percents = new EnumMap<>(FaultKind.class);
    STANDARD_SHARES.forEach((kind, share) -> percents.put(kind, share * percent));
    return new FaultMix(percents);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static FaultMix fromJson(JsonNode json) {
    return json.isObject()
        ? new FaultMix(
            PlatformJson.MAPPER.treeToValue(json, new TypeReference<Map<FaultKind, Double>>() {}))
        : parse(json.asString());
  }

  /** The kinds with a rate above zero, in a fixed order. */
  @JsonValue
  public Map<FaultKind, Double> percents() {
    return Collections.unmodifiableMap(percents);
  }

  public double totalPercent() {
    return percents.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FaultMix mix && percents.equals(mix.percents);
  }

  @Override
  public int hashCode() {
    return percents.hashCode();
  }

  @Override
  public String toString() {
    return percents.toString();
  }
}
