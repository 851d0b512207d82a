package dev.mayfly.scheduler.core.report;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import java.util.List;
import java.util.function.ToLongFunction;

/** What the log has counted, and what the leases that are still live have used until now. */
public final class JobCosts {
  private JobCosts() {}

  public static JobStatus.Cost of(Job job, long nowMs) {
    return of(job::tally, job.stages(), nowMs);
  }

  static JobStatus.Cost of(Stage stage, long nowMs) {
    return of(stage::tally, List.of(stage), nowMs);
  }

  /** The weighted milliseconds of the leases that have yet to end. */
  static long live(List<Stage> stages, long nowMs, long watchedMs, ToLongFunction<Lease> weight) {
    return stages.stream()
        .flatMap(Stage::attempts)
        .mapToLong(lease -> heldMs(lease, nowMs, watchedMs) * weight.applyAsLong(lease))
        .sum();
  }

  private static long heldMs(Lease lease, long nowMs, long watchedMs) {
    long untilMs = lease.savedAtMs() + Math.min(nowMs - lease.savedAtMs(), watchedMs);
    return Math.max(0, untilMs - lease.grantedAtMs());
  }

  private static JobStatus.Cost of(ToLongFunction<Tally> tally, List<Stage> stages, long nowMs) {
    long millis =
        tally.applyAsLong(Tally.WORKER_MILLIS) + live(stages, nowMs, Long.MAX_VALUE, _ -> 1);
    long megabyteMillis =
        tally.applyAsLong(Tally.MEGABYTE_MILLIS)
            + live(stages, nowMs, Long.MAX_VALUE, Lease::memoryMb);
    return JobStatus.Cost.of(
        (double) millis / 1000,
        (double) megabyteMillis / 1024 / 1000,
        tally.applyAsLong(Tally.INVOCATIONS),
        tally.applyAsLong(Tally.STORAGE_READS),
        tally.applyAsLong(Tally.STORAGE_WRITES));
  }
}
