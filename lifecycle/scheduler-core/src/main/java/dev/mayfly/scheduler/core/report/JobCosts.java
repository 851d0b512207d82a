package dev.mayfly.scheduler.core.report;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Tally;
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

  private static JobStatus.Cost of(ToLongFunction<Tally> tally, List<Stage> stages, long nowMs) {
    long millis = tally.applyAsLong(Tally.WORKER_MILLIS);
    long megabyteMillis = tally.applyAsLong(Tally.MEGABYTE_MILLIS);
    for (Stage stage : stages) {
      for (Lease lease : stage.attempts().toList()) {
        long heldMs = Math.max(0, nowMs - lease.grantedAtMs());
        millis += heldMs;
        megabyteMillis += heldMs * lease.memoryMb();
      }
    }
    return JobStatus.Cost.of(
        (double) millis / 1000,
        (double) megabyteMillis / 1024 / 1000,
        tally.applyAsLong(Tally.INVOCATIONS),
        tally.applyAsLong(Tally.STORAGE_READS),
        tally.applyAsLong(Tally.STORAGE_WRITES));
  }
}
