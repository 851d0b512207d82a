package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.BillJob;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.report.LiveView;
import dev.mayfly.scheduler.core.report.LiveView.Wait;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.LinkedHashMap;
import java.util.Map;

/** Counts how long each job stands still, and for what, and has the log keep the totals. */
final class Waits {
  /** How far a waiting job's totals lag, and how much of them a change of leader can lose. */
  private static final long LOG_EVERY_MS = 2000;

  private final LeaderContext context;
  private Map<Job, BillJob.Builder> unlogged = new LinkedHashMap<>();
  private long loggedAtMs;

  Waits(LeaderContext context) {
    this.context = context;
  }

  /** Takes the waits that the view shows to have lasted so long. */
  void count(LiveView view, long millis) {
    Map<Job, BillJob.Builder> waiting = new LinkedHashMap<>();
    for (Job job : context.state.activeJobs()) {
      Wait wait = view.waitOf(job);
      if (wait != null && wait.stall() != null) {
        BillJob.Builder earlier = unlogged.remove(job);
        BillJob.Builder bill = earlier == null ? BillJob.newBuilder().setJob(job.id()) : earlier;
        waiting.put(job, add(bill, wait.stall(), millis));
      }
    }
    // The waits that are left have ended, so their jobs may be about to.
    log();
    unlogged = waiting;
    if (context.since(loggedAtMs) >= LOG_EVERY_MS) {
      loggedAtMs = context.nowMs();
      log();
    }
  }

  private static BillJob.Builder add(BillJob.Builder bill, LiveView.Stall stall, long millis) {
    return switch (stall) {
      case SLOT -> bill.setSlotWaitMillis(bill.getSlotWaitMillis() + millis);
      case WORKERS -> bill.setWorkerWaitMillis(bill.getWorkerWaitMillis() + millis);
      case STORAGE -> bill.setStorageWaitMillis(bill.getStorageWaitMillis() + millis);
    };
  }

  private void log() {
    unlogged.values().forEach(bill -> context.propose(LogRecord.newBuilder().setBill(bill)));
    unlogged.clear();
  }
}
