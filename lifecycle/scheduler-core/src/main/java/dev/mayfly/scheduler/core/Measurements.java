package dev.mayfly.scheduler.core;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.Usage;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.rules.Change;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Derives metrics from applied records. Only the leader takes them, so a replay counts nothing. */
final class Measurements {
  private Measurements() {}

  static void take(LogRecord record, Outcome outcome, List<Change> changes, Consumer<Effect> out) {
    if (record.hasCommit() && outcome == Outcome.FENCED) {
      out.accept(new Effect.Measured(Metric.FENCED_MESSAGES, "commit", 1));
    } else if (record.hasCommit() && outcome == Outcome.DONE) {
      Usage usage = record.getCommit().getCommit().getUsage();
      out.accept(
          new Effect.Measured(
              Metric.WORKER_STORAGE_REQUESTS, "read", (double) usage.getStorageReads()));
      out.accept(
          new Effect.Measured(
              Metric.WORKER_STORAGE_REQUESTS, "write", (double) usage.getStorageWrites()));
    }
    for (Change change : changes) {
      switch (change) {
        case Change.Granted(Lease lease) ->
            out.accept(new Effect.Measured(Metric.GRANTS, startOf(lease), 1));
        case Change.Checkpointed checkpoint -> out.accept(one(Metric.COMMITS, checkpoint.kind()));
        case Change.LeaseEnded end -> out.accept(one(Metric.LEASES_ENDED, end.ending()));
        case Change.JobEnded(Job job) -> out.accept(one(Metric.JOBS_ENDED, job.state()));
        default -> {}
      }
    }
  }

  private static String startOf(Lease lease) {
    if (lease.isBackup()) {
      return "backup";
    }
    return lease.task().head() == null ? "fresh" : "resumed";
  }

  private static Effect one(Metric metric, Enum<?> label) {
    return new Effect.Measured(metric, label.name().toLowerCase(Locale.ROOT), 1);
  }
}
