package dev.mayfly.scheduler.core.state.keys;

import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.KeyMarks;

/** An analyst's name for a submit. */
public record SubmitKey(String analyst, String key) {
  public static SubmitKey of(ReserveJob request) {
    return new SubmitKey(request.getAnalyst(), request.getKey());
  }

  /** Whether a request's key is to be known for good once it has succeeded. */
  public static boolean lasts(ReserveJob request) {
    return !request.getRemove()
        && KeyMarks.areDue(request.getOutput(), request.getRetry(), request.hasPlannedAfter());
  }
}
