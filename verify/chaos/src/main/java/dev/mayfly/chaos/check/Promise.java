package dev.mayfly.chaos.check;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a run is checked against: the five promises of docs/guarantees.md, and clean-up. */
public enum Promise {
  EXACT_OUTPUT,
  ALL_OR_NOTHING,
  FENCING,
  DURABLE_JOBS,
  SAFE_RESUME,
  CLEAN_UP;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
