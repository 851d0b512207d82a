package dev.mayfly.platform.link;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Duration;

/** The platform's orders to a host. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ToHost {
  /** The host has joined and can be given work. */
  record Welcome() implements ToHost {}

  /** Run this in the sandbox, making it first, after {@code coldStart}, if it does not exist. */
  record Invoke(
      String run,
      String requestId,
      String function,
      byte[] payload,
      Duration lifetime,
      String sandbox,
      SandboxSpec spec,
      Duration coldStart)
      implements ToHost {}

  /**
   * Carry out the fault once the run has spent a further {@code after} inside tasks, or that far
   * into an earlier phase.
   */
  record Arm(String run, Fault fault, Phase phase, Duration after) implements ToHost {}

  /** Forget the run's armed faults. */
  record Disarm(String run) implements ToHost {}

  /** Carry out the fault now, or report that it missed. */
  record Strike(String run, Fault fault, boolean onlyMidTask) implements ToHost {}

  /** End an idle sandbox. */
  record Retire(String sandbox) implements ToHost {}
}
