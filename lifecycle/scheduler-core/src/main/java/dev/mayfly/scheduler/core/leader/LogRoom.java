package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Checkpoint;
import dev.mayfly.protocol.LoggedSegments;
import dev.mayfly.protocol.OwnCode;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.rules.Answers;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Says how many bytes of segments each attempt may put in the log. Every member holds those in its
 * heap and writes them to its disk, so the shares shrink as the room fills, and end at nothing.
 */
final class LogRoom {
  /** So that a task's grant has room for all of an input. */
  private static final int STAGE_BYTES = 512 << 10;

  private static final int JOB_BYTES = 4 << 20;
  private static final long CLUSTER_BYTES = 64 << 20;

  /** An answer stays until it expires. It may have about a thousand rows. */
  private static final int ANSWER_BYTES = 64 << 10;

  /** What may be logged between two reviews, which is 16 MiB a second. */
  private static final long BYTES_A_REVIEW = 4 << 20;

  /** A wide stage's segments are many, and the leader might have to store each. */
  private static final int MOST_TASKS = 512;

  private final LeaderContext context;
  private final long limit;
  private final Map<Lease, Integer> shares = new HashMap<>();
  private final Map<Job, Long> promisedTo = new HashMap<>();
  private long promised;

  /** As of the last review. */
  private long held;

  private long sinceReview;

  LogRoom(LeaderContext context) {
    this.context = context;
    limit = Math.min(CLUSTER_BYTES, context.settings.maxHeldBytes() / 16);
    review();
  }

  void review() {
    sinceReview = 0;
    held =
        context.state.answerBytes()
            + Stream.concat(
                    context.state.activeJobs().stream(), context.state.resumableJobs().stream())
                .mapToLong(Job::loggedBytes)
                .sum();
  }

  /** It stays the same for as long as the lease lasts. */
  int shareOf(Lease lease) {
    Integer known = shares.get(lease);
    if (known != null) {
      return known;
    }
    int share = (int) Math.clamp(mostFor(lease.task().stage()), 0, LoggedSegments.ATTEMPT_BYTES);
    shares.put(lease, share);
    promised += share;
    promisedTo.merge(lease.task().job(), (long) share, Long::sum);
    return share;
  }

  private long mostFor(Stage stage) {
    Job job = stage.job();
    boolean answers = stage.equals(job.stages().getLast()) && Answers.suit(context.state, job);
    if (context.state.level() < LoggedSegments.FIRST_LEVEL
        // Such a job starts its own JVMs, beside which a trip to the store is nothing.
        || OwnCode.isIn(job.spec().getJar())
        || stage.spec().hasMerges()
        || stage.taskCount() > MOST_TASKS
        || (Grants.mayBePublished(stage) && !answers)) {
      return 0;
    }
    long ofStage =
        answers
            ? Math.min(ANSWER_BYTES, (limit / 2 - context.state.answerBytes()) / 256)
            : STAGE_BYTES;
    return LongStream.of(
            Math.min(ofStage / stage.taskCount(), ofStage - stage.loggedBytes()),
            JOB_BYTES - job.loggedBytes() - promisedTo.getOrDefault(job, 0L),
            (limit - held - sinceReview - promised) / 64,
            (BYTES_A_REVIEW - sinceReview) / 8)
        .min()
        .orElseThrow();
  }

  void logged(Checkpoint checkpoint) {
    sinceReview += LoggedSegments.bytesOf(checkpoint.getSegmentsList());
  }

  void ended(Lease lease) {
    Integer share = shares.remove(lease);
    if (share != null) {
      promised -= share;
      promisedTo.computeIfPresent(lease.task().job(), (_, all) -> all > share ? all - share : null);
    }
  }
}
