package dev.mayfly.platform.profile;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What can be done to an invocation. */
public enum FaultKind {
  /** SIGKILL. */
  KILL,
  /** The same request starts again in a second sandbox while the first carries on. */
  DUPLICATE,
  /** The control connection is reset, and redials are refused while the cut lasts. */
  CUT_RESET,
  /** The control connection and redials hang. What was sent arrives when the cut ends. */
  CUT_SILENT,
  /** SIGSTOP, then SIGCONT. */
  FREEZE,
  /** The process runs for only a share of the time. */
  SLOW,
  /** Its requests to storage hang, and its heartbeats go on. */
  STALL,
  /** The request is accepted and never runs. */
  DROP,
  /** The request is accepted and starts late. */
  DELAY;

  /** The spelling in profiles and reports, such as {@code cut-reset}. */
  @JsonValue
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Whether it acts on a request that has not started, rather than on a running worker. */
  public boolean beforeStart() {
    return this == DROP || this == DELAY;
  }

  public boolean needsRelay() {
    return this == CUT_RESET || this == CUT_SILENT;
  }

  /** Whether it goes on for a duration. */
  public boolean lasts() {
    return this != KILL && this != DUPLICATE;
  }
}
