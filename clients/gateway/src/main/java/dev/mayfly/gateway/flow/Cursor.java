package dev.mayfly.gateway.flow;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.mayfly.gateway.protocol.ClientStatement;
import dev.mayfly.protocol.GatewayKeys;
import org.jspecify.annotations.Nullable;

/** How far a statement has got. Its client holds it, as the URI to ask next. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Cursor {
  /** The statement's random id. */
  String id();

  /**
   * It may or may not have a job yet.
   *
   * @param clock the time of {@code now()} in every round
   * @param statement null if it is too long for a URI, and so is in the bucket
   * @param round part of its submit key. Only a gateway of 0.5.0 counts it up, after a conflict
   * @param after the job that needs a new plan, or null for the try under its own submit key
   * @param joined whether that job is another send's. A gateway of 0.5.0 leaves it out
   */
  record Planning(
      String id,
      long clock,
      long receivedAt,
      @Nullable ClientStatement statement,
      int round,
      @Nullable String after,
      @Nullable Boolean joined)
      implements Cursor {
    String submitKey() {
      return "statement-" + id + "#" + round;
    }

    String output() {
      return GatewayKeys.RESULTS + id;
    }

    Planning following(String job) {
      return new Planning(id, clock, receivedAt, statement, round, job, joined);
    }

    boolean hasJoined() {
      return Boolean.TRUE.equals(joined);
    }

    Planning joining(boolean anothersJob) {
      return new Planning(id, clock, receivedAt, statement, round, after, anothersJob);
    }
  }

  /** Its job is durable. A query has no update type. */
  record Running(Planning origin, String job, @Nullable String updateType) implements Cursor {
    @Override
    public String id() {
      return origin.id();
    }
  }

  /** Its next row starts at this offset in one of a manifest's files. */
  record Reading(String id, String manifest, int file, long offset) implements Cursor {}
}
