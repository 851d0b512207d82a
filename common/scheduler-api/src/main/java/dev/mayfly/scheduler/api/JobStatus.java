package dev.mayfly.scheduler.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One job, as every job route returns it.
 *
 * @param submittedAt zero until it is submitted
 * @param endedAt zero until it ends
 * @param waitingFor why it is not moving, if it is not
 * @param manifest the key of its manifest, once it has succeeded
 * @param pruned whether its result has since been deleted
 * @param repeat whether this answers a submit whose key had already started the job
 */
public record JobStatus(
    String id,
    String name,
    String analyst,
    String output,
    JobState state,
    long reservedAt,
    long submittedAt,
    long endedAt,
    List<Stage> stages,
    @Nullable String waitingFor,
    @Nullable Failure failure,
    @Nullable String manifest,
    boolean pruned,
    boolean repeat,
    Counts counts,
    Cost cost) {
  /** The same, as the answer to a repeated key. */
  public JobStatus asRepeat() {
    return new JobStatus(
        id,
        name,
        analyst,
        output,
        state,
        reservedAt,
        submittedAt,
        endedAt,
        stages,
        waitingFor,
        failure,
        manifest,
        pruned,
        true,
        counts,
        cost);
  }

  /**
   * Progress of one stage.
   *
   * @param tasks planned tasks and those made by splits
   * @param done the share of its input that is covered, from 0 to 1
   * @param secondsLeft an estimate, once there is progress to go by
   */
  public record Stage(
      String name,
      int tasks,
      int running,
      int finished,
      double done,
      @Nullable Double secondsLeft) {}

  /** Why a job failed. The task's fields are null if no task is to blame. */
  public record Failure(
      String message,
      @Nullable String stage,
      @Nullable Integer task,
      @Nullable Long position,
      @Nullable String stackTrace) {}

  /**
   * What the lifecycle did for the job.
   *
   * @param resumes grants that started from a checkpoint
   * @param lost leases that ended because their worker died, hung or went silent
   * @param failures attempts that reported a failure
   * @param fenced checkpoints and results that were refused because their lease had ended
   * @param badRecords records of its input that were set aside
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
      long badRecords) {}

  /** What the job's attempts used while they held leases, at AWS's list prices. */
  public record Cost(
      double workerSeconds,
      double gbSeconds,
      long storageReads,
      long storageWrites,
      double dollars) {
    // In us-east-1.
    private static final double DOLLARS_PER_GB_SECOND = 0.0000166667;
    private static final double DOLLARS_PER_READ = 0.0004 / 1000;
    private static final double DOLLARS_PER_WRITE = 0.005 / 1000;

    /** Prices what was used. */
    public static Cost of(double workerSeconds, double gbSeconds, long reads, long writes) {
      double dollars = gbSeconds * DOLLARS_PER_GB_SECOND + price(reads, writes);
      return new Cost(workerSeconds, gbSeconds, reads, writes, dollars);
    }

    /** The part of {@link #dollars} that is for storage requests. */
    public double storageDollars() {
      return price(storageReads, storageWrites);
    }

    private static double price(long reads, long writes) {
      return (double) reads * DOLLARS_PER_READ + (double) writes * DOLLARS_PER_WRITE;
    }
  }
}
