package dev.mayfly.worker.lease;

import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Usage;
import java.time.Duration;

/**
 * A checkpoint whose objects are durable.
 *
 * @param checkpoint without its id and predecessor, which the keeper assigns
 * @param pause how long stepping stood still for the snapshot
 * @param bytes what the snapshot wrote
 * @param objects how many objects the snapshot closed
 */
public record Saved(
    Sequel sequel, Checkpoint checkpoint, Usage usage, Duration pause, long bytes, int objects) {

  /** What the attempt does after a checkpoint. */
  public enum Sequel {
    CONTINUES,
    STOPS,
    FINISHES
  }
}
