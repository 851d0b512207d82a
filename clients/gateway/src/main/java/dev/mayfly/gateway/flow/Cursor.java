package dev.mayfly.gateway.flow;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.mayfly.gateway.protocol.ClientStatement;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.scheduler.api.JobStatus;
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
   * @param round one more than the conflicts that it has met
   */
  record Planning(
      String id, long clock, long receivedAt, @Nullable ClientStatement statement, int round)
      implements Cursor {
    String submitKey() {
      return "statement-" + id + "#" + round;
    }

    String output() {
      return GatewayKeys.RESULTS + id;
    }

    /** Every gateway makes the same next round, from the job that met the conflict. */
    Planning after(JobStatus conflicted) {
      return new Planning(id, clock, conflicted.endedAt(), statement, round + 1);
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
