package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.BillJob;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Tally;

/** Adds up the time for which jobs stood still. It is only ever shown. */
final class WaitRules {
  private final State state;

  WaitRules(State state) {
    this.state = state;
  }

  void count(BillJob bill) {
    Job job = state.job(bill.getJob());
    if (job != null) {
      job.count(Tally.SLOT_WAIT_MILLIS, bill.getSlotWaitMillis());
      job.count(Tally.WORKER_WAIT_MILLIS, bill.getWorkerWaitMillis());
      job.count(Tally.STORAGE_WAIT_MILLIS, bill.getStorageWaitMillis());
      // A stage counts it once for each worker that stood still, to leave that out of its pace.
      for (Stage stage : job.stages) {
        stage.tallies[Tally.STORAGE_WAIT_MILLIS.ordinal()] +=
            bill.getStorageWaitMillis() * stage.leases.size();
      }
    }
  }
}
