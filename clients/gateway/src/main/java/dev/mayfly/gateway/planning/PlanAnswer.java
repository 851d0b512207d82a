package dev.mayfly.gateway.planning;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.mayfly.gateway.protocol.Content;
import dev.mayfly.gateway.protocol.StatementError;
import dev.mayfly.statements.Handover;
import org.jspecify.annotations.Nullable;

/** What came of giving a statement to a planner. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface PlanAnswer {
  /** It needed no job. */
  record Done(Content content) implements PlanAnswer {}

  /** It is a write that would change nothing, unless another planner has found otherwise. */
  record NothingToDo(String updateType) implements PlanAnswer {}

  /**
   * Its job is durable. A query has no update type. It has joined that job if it is another send's.
   */
  record Started(String job, @Nullable String updateType, boolean joined) implements PlanAnswer {
    /** Stands in the place of the update type if the answer is to be the job's times. */
    public static final String ANALYSIS = "EXPLAIN";
  }

  /** This planner has given it up, which does not show that no job was started. */
  record Failed(StatementError error) implements PlanAnswer {}

  /** What has come of a statement that a command handed over. */
  record Taken(Handover.Answer answer) implements PlanAnswer {}

  /** The cluster has no room for it yet. */
  record Queued() implements PlanAnswer {}

  /** No leader answered. */
  record Unavailable(String problem) implements PlanAnswer {}
}
