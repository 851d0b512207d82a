package dev.mayfly.platform.profile;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.mayfly.http.Durations;
import java.time.Duration;

/** Durations from {@code low} to {@code high}, written {@code 5s-60s}, or {@code 5s} for one. */
public record Range(Duration low, Duration high) {
  public Range {
    Profile.require(low.compareTo(high) <= 0, "a range must go from low to high, like 5s-60s");
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Range parse(String text) {
    String[] ends = text.split("-", 2);
    return new Range(Durations.parse(ends[0]), Durations.parse(ends[ends.length - 1]));
  }

  public static Range upTo(Duration high) {
    return new Range(Duration.ZERO, high);
  }

  /** The duration that lies {@code fraction} of the way from low to high. */
  public Duration at(double fraction) {
    return low.plusMillis((long) (high.minus(low).toMillis() * fraction));
  }

  @JsonValue
  @Override
  public String toString() {
    return Durations.format(low) + "-" + Durations.format(high);
  }
}
