package dev.mayfly.scheduler.core.state.rules;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Answer;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.LoggedSegments;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.outputs.Result;
import java.util.stream.Stream;

/** The rules for a query whose whole result is in the log. It is never published. */
public final class Answers {
  private Answers() {}

  /** Whether a job only shows rows to a gateway, and leaves no trace that the bucket must have. */
  public static boolean suit(State state, Job job) {
    return state.level >= LoggedSegments.FIRST_LEVEL
        && job.output().startsWith(GatewayKeys.RESULTS)
        && !job.removes()
        && !Result.needsReceipt(job);
  }

  /** Whether a job that has run all its stages can end so. */
  public static boolean canEnd(State state, Job job) {
    return suit(state, job)
        && job.badRecords == 0
        && !job.toPublish().isEmpty()
        && job.toPublish().stream().allMatch(ObjectRef::hasContent);
  }

  static Answer of(Job job) {
    return Answer.newBuilder()
        .addAllColumns(job.spec.getOutput().getColumnsList())
        .setRows(
            ByteString.copyFrom(job.outputSegments().stream().map(ObjectRef::getContent).toList()))
        .build();
  }

  /** The jobs that still have an answer, and ended before a time. */
  public static Stream<Job> before(State state, long timeMs) {
    return state.jobs().stream().filter(job -> job.answer != null && job.endedAtMs < timeMs);
  }

  static void dropBefore(State state, long timeMs) {
    before(state, timeMs)
        .forEach(
            job -> {
              state.answerBytes -= job.answerBytes();
              job.answer = null;
              job.pruned = true;
            });
  }
}
