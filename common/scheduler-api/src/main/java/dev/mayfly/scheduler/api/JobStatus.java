package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.catalog.CommitStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One job, as every job route returns it.
 *
 * @param output its output path, or nothing if it changes the catalog
 * @param queued whether it is {@code RUNNING} and durable, but has yet to be given its first worker
 * @param submittedAt zero until it is submitted
 * @param endedAt zero until it ends
 * @param waitingFor why it is not moving, if it is not. A failed job has this only while its
 *     statement goes on, and may still commit
 * @param cancelledBy the user who cancelled it
 * @param manifest the key of its manifest, once it has succeeded
 * @param pruned whether its result has since been deleted
 * @param unverified whether its result is gone and it left no receipt, as jobs of 0.3.0 did not.
 *     Nothing then shows whether that result was pruned, or lost with the bucket
 * @param repeat whether this answers a submit whose key had already started the job
 * @param commit what came of its transaction, once it has committed, repeated or been rejected
 * @param resume null unless it can be resumed, has been, or resumes another job
 * @param notice what its statement has to tell its user, such as a cheaper way to do the same
 */
public record JobStatus(
    String id,
    String name,
    String analyst,
    String output,
    JobState state,
    boolean queued,
    long reservedAt,
    long submittedAt,
    long endedAt,
    JobLimits limits,
    Progress progress,
    List<Stage> stages,
    @Nullable String waitingFor,
    Waited waited,
    @Nullable String cancelledBy,
    @Nullable Failure failure,
    @Nullable String manifest,
    boolean pruned,
    boolean unverified,
    boolean repeat,
    Counts counts,
    Cost cost,
    @Nullable CommitStatus commit,
    @Nullable Resume resume,
    @Nullable String notice) {

  /** Who cancels a gateway's query whose client has gone. No user has this name. */
  public static final String CLIENT_TIMEOUT = "the client timeout";

  /** The same, as the answer to a repeated key. */
  public JobStatus asRepeat() {
    return with(waitingFor, true);
  }

  /**
   * Whether it failed on a stored part of a materialized view, which the next refresh does without.
   */
  public boolean metADamagedPart() {
    return failure != null && Failure.DAMAGED_PART.equals(failure.errorName());
  }

  /** Whether nobody was left to plan its next phase, so that its next try goes on from its work. */
  public boolean hasLostItsSender() {
    return failure != null && Failure.SENDER_LOST.equals(failure.errorName());
  }

  /** Whether it failed in a way that a new plan of its statement can avoid. */
  public boolean needsANewPlan() {
    return metADamagedPart()
        || hasLostItsSender()
        || (commit != null && commit.outcome() == CommitStatus.Outcome.CONFLICT);
  }

  /** Whether it needed a new plan, and its statement has yet to end. */
  public boolean statementGoesOn() {
    return needsANewPlan() && waitingFor != null;
  }

  /** Such a job for those who would take its failure for its statement's. */
  public JobStatus asQueuedAgain() {
    return in(JobState.RUNNING, waitingFor, null, null, commit);
  }

  JobStatus endedAs(
      JobState end, @Nullable String by, @Nullable Failure cause, @Nullable CommitStatus made) {
    return in(end, null, by, cause, made);
  }

  private JobStatus in(
      JobState shown,
      @Nullable String reason,
      @Nullable String by,
      @Nullable Failure cause,
      @Nullable CommitStatus made) {
    return new JobStatus(
        id,
        name,
        analyst,
        output,
        shown,
        !shown.ended(),
        reservedAt,
        submittedAt,
        endedAt,
        limits,
        progress,
        stages,
        reason,
        waited,
        by,
        cause,
        manifest,
        pruned,
        unverified,
        repeat,
        counts,
        cost,
        made,
        resume,
        notice);
  }

  /** Whether it has failed, and its committed work is still kept. */
  public boolean canBeResumed() {
    return resume != null && resume.keptUntil() > 0;
  }

  /** The same, with another reason for waiting. */
  public JobStatus withWaitingFor(String reason) {
    return with(reason, repeat);
  }

  /**
   * The same with nothing that tells of the rows which it read: no stages, counts or cost, and this
   * text in place of any cause but a verdict on its commit.
   */
  public JobStatus concealed(String text) {
    return new JobStatus(
        id,
        name,
        analyst,
        output,
        state,
        queued,
        reservedAt,
        submittedAt,
        endedAt,
        limits,
        new Progress(state == JobState.SUCCEEDED ? 1 : 0, null),
        List.of(),
        waitingFor == null ? null : text,
        waited,
        cancelledBy,
        failure == null || commit != null
            ? failure
            : new Failure(
                "the job failed, and " + text,
                null,
                null,
                null,
                null,
                metADamagedPart() ? Failure.DAMAGED_PART : null),
        manifest,
        pruned,
        unverified,
        repeat,
        // A result that lacks some records must not pass for a whole one.
        new Counts(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, counts.badRecords(), 0),
        Cost.of(0, 0, 0, 0, 0),
        commit,
        resume == null
            ? null
            : new Resume(resume.from(), 0, resume.keptUntil(), resume.by(), resume.bySameRequest()),
        notice);
  }

  private JobStatus with(@Nullable String reason, boolean isRepeat) {
    return new JobStatus(
        id,
        name,
        analyst,
        output,
        state,
        queued,
        reservedAt,
        submittedAt,
        endedAt,
        limits,
        progress,
        stages,
        reason,
        waited,
        cancelledBy,
        failure,
        manifest,
        pruned,
        unverified,
        isRepeat,
        counts,
        cost,
        commit,
        resume,
        notice);
  }

  /**
   * Its place among jobs that go on from each other's work.
   *
   * @param from the id of the failed job that it resumes
   * @param inheritedTasks how many of its tasks began with that job's committed work
   * @param keptUntil until when it can be resumed, or zero if it can't
   * @param by the id of the job that has resumed it
   * @param bySameRequest whether that job is known to run this one's statement or class. A retry
   *     may have another, and its success is then not this job's
   */
  public record Resume(
      @Nullable String from,
      long inheritedTasks,
      long keptUntil,
      @Nullable String by,
      boolean bySameRequest) {}

  /**
   * An estimate for the whole job.
   *
   * @param done the share of its work that is behind it. It reaches 1 only with the seal
   * @param secondsLeft for its running stages and those still to come, once there is progress to go
   *     by, and not while the job stands still
   */
  public record Progress(double done, @Nullable Double secondsLeft) {}

  /**
   * Progress of one stage.
   *
   * @param tasks planned tasks and those made by splits
   * @param done the share of its input that is covered, from 0 to 1. It reaches 1 only with its
   *     last task
   * @param secondsLeft an estimate, once there is progress to go by
   * @param startedAt its first grant, or zero
   * @param endedAt the end of its last attempt, or zero while it has more to do
   * @param rows in the segments that it has committed
   * @param bytes the size of those segments
   * @param cost of its attempts alone, without the time that their workers took to start
   * @param plan what was decided about it while the job ran, if anything
   * @param inputs the stages that it waits for, or merges. A scheduler of 0.6.0 does not say
   */
  public record Stage(
      String name,
      int tasks,
      int running,
      int finished,
      double done,
      @Nullable Double secondsLeft,
      long startedAt,
      long endedAt,
      long rows,
      long bytes,
      Cost cost,
      @Nullable String plan,
      @Nullable List<Integer> inputs) {}

  /**
   * For how long the job has stood still, by cause.
   *
   * @param slotMs while other jobs had every slot
   * @param workersMs while its workers were starting, or failing to
   * @param storageMs while storage failed or did not answer
   */
  public record Waited(long slotMs, long workersMs, long storageMs) {}

  /**
   * Why a job failed. The task's fields are null if no task is to blame.
   *
   * @param errorName Trino's name for such an error, if it has one
   */
  public record Failure(
      String message,
      @Nullable String stage,
      @Nullable Integer task,
      @Nullable Long position,
      @Nullable String stackTrace,
      @Nullable String errorName) {
    /**
     * The name of the error of a job that found a stored part of a materialized view lost or
     * damaged.
     */
    public static final String DAMAGED_PART = "DAMAGED_PART";

    /** The error's name if the client that submitted the job's phases has gone. */
    public static final String ABANDONED = "ABANDONED_QUERY";

    /** The same on a cluster with gateways, where the statement goes on. */
    public static final String SENDER_LOST = "SENDER_LOST";
  }

  /**
   * What the lifecycle did for the job.
   *
   * @param resumes grants that started from a checkpoint
   * @param lost leases that ended because their worker died, hung or went silent
   * @param failures attempts that reported a failure
   * @param fenced checkpoints and results that were refused because their lease had ended
   * @param badRecords records of its input that were set aside
   * @param inputBytes what its attempts have read of its input files, as stored. Bytes that were
   *     read again count again
   */
  public record Counts(
      long grants,
      long resumes,
      long checkpoints,
      long handoffs,
      long yields,
      long splits,
      long lost,
      long failures,
      long fenced,
      long rollbacks,
      long badRecords,
      long inputBytes) {}

  /**
   * What was billed, at {@link Prices}. A job's cost includes the time in which its workers
   * started, idled or ran on as zombies, so it can still grow after the job's end.
   */
  public record Cost(
      double workerSeconds,
      double gbSeconds,
      long invocations,
      long storageReads,
      long storageWrites,
      double dollars) {
    /** Prices what was used. */
    public static Cost of(
        double workerSeconds, double gbSeconds, long invocations, long reads, long writes) {
      double dollars = Prices.ofWorkers(gbSeconds, invocations) + Prices.ofRequests(reads, writes);
      return new Cost(workerSeconds, gbSeconds, invocations, reads, writes, dollars);
    }

    /** The part of {@link #dollars} that is for storage requests. */
    public double storageDollars() {
      return Prices.ofRequests(storageReads, storageWrites);
    }
  }
}
