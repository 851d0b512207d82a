package dev.mayfly.scheduler.core.report;

import dev.mayfly.proto.SavedAccount;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.SpendingStatus;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Spending;
import java.util.List;
import java.util.SortedSet;

/** Prices each analyst's day. */
public final class DailyCosts {
  private DailyCosts() {}

  /** What the log has counted, and what the analyst's live leases have used until now. */
  public static double dollarsOf(State state, String analyst, long nowMs) {
    return dollarsOf(state, analyst, nowMs, Long.MAX_VALUE);
  }

  /**
   * The same, if a lease is known to have run for at most so long since its last checkpoint. A new
   * leader can't tell yet which workers have outlived the outage before it.
   */
  public static double dollarsOf(State state, String analyst, long nowMs, long watchedMs) {
    SavedAccount used = state.spending().usedBy(analyst, nowMs);
    double megabyteMillis = (double) used.getMegabyteMillis();
    for (Job job : state.activeJobsOf(analyst)) {
      megabyteMillis += (double) JobCosts.live(job.stages(), nowMs, watchedMs, Lease::memoryMb);
    }
    return JobStatus.Cost.of(
            0,
            megabyteMillis / 1024 / 1000,
            used.getInvocations(),
            used.getStorageReads(),
            used.getStorageWrites())
        .dollars();
  }

  public static SpendingStatus status(State state, long nowMs) {
    Spending spending = state.spending();
    SortedSet<String> names = spending.analysts();
    state.activeJobs().forEach(job -> names.add(job.analyst()));
    List<SpendingStatus.Account> accounts =
        names.stream()
            .map(
                name ->
                    new SpendingStatus.Account(
                        name, dollarsOf(state, name, nowMs), spending.capOf(name).orElse(null)))
            .toList();
    return new SpendingStatus(
        spending.dateAt(nowMs).toString(),
        spending.capOf(Spending.EVERYONE).orElse(null),
        accounts);
  }
}
