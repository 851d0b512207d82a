package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.catalog.Head;
import org.jspecify.annotations.Nullable;

/**
 * How far a job has got for the client that submits it in phases.
 *
 * @param isOpen whether it runs, and takes its next phase from that client
 * @param result the last segment of its last stage, once it waits for that phase
 */
public record PhaseStatus(boolean isOpen, @Nullable Head result) {
  /** The first level at which a job may have several phases. */
  public static final int LEVEL = 7;

  /**
   * Says that a client can't plan the phase with this number. The job fails, and keeps its work.
   */
  public record Failure(int phase, String reason) {}
}
