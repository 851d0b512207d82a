package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Failure;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.StageProgress;
import dev.mayfly.scheduler.core.leader.failures.Setbacks;
import dev.mayfly.scheduler.core.leader.fleet.Fleet;
import dev.mayfly.scheduler.core.leader.sharing.FairQueue;
import dev.mayfly.scheduler.core.leader.sharing.JobQueue;
import dev.mayfly.scheduler.core.leader.tables.Transactions;
import dev.mayfly.scheduler.core.report.LiveView;
import dev.mayfly.scheduler.core.report.LiveView.Wait;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the leader can add to a job's status: live progress, and why the job waits. */
record Outlook(
    LeaderContext context,
    Executors executors,
    FairQueue queues,
    Fleet fleet,
    Setbacks setbacks,
    Chores chores,
    TaskRoom room,
    Transactions transactions)
    implements LiveView {
  @Override
  public Progress progress(Stage stage) {
    StageProgress progress = StageProgress.of(stage, executors);
    return new Progress(progress.unsaved(), progress.speed());
  }

  @Override
  public @Nullable Wait waitOf(Job job) {
    if (job.state() == JobState.RESERVED) {
      return new Wait("its client to upload and submit it", null);
    }
    JobQueue queue = queues.of(job);
    if (queue == null) {
      return null;
    }
    if (context.classes.isTooNew(job)) {
      return new Wait(
          "a leader of the release that planned it; upgrade the schedulers", Stall.WORKERS);
    }
    if (job.awaitsPhase()) {
      return new Wait("its client to plan the next statements", null);
    }
    if (room.waits(job)) {
      return new Wait(
          "room for its next stages: the cluster holds at most %s tasks"
              .formatted(context.settings.maxTasks()),
          Stall.SLOT);
    }
    boolean idle = queue.held == 0;
    Optional<String> outage = chores.outage();
    Optional<String> storage =
        setbacks
            .problem(job, Failure.Cause.STORAGE)
            .or(() -> idle && queue.waiting() == 0 ? chores.problem(job) : Optional.empty())
            .or(() -> outage);
    if (storage.isPresent()) {
      return new Wait(
          "storage: " + storage.get(), idle || outage.isPresent() ? Stall.STORAGE : null);
    }
    Optional<String> other = transactions.waitOf(job);
    if (other.isPresent()) {
      return new Wait(other.get(), null);
    }
    return setbacks
        .problem(job, Failure.Cause.HOST)
        .map(problem -> new Wait("workers: " + problem, idle ? Stall.WORKERS : null))
        .orElseGet(() -> queue.waiting() == 0 ? null : waitForWorkers(idle));
  }

  private @Nullable Wait waitForWorkers(boolean idle) {
    if (idle && fleet.problem() != null) {
      return new Wait("workers: " + fleet.problem(), Stall.WORKERS);
    }
    int slots = context.settings.slots();
    if (queues.held() >= slots) {
      return idle ? new Wait("a slot: all " + slots + " are in use", Stall.SLOT) : null;
    }
    return fleet
        .brokenFunction()
        .map(broken -> new Wait("workers: " + broken, idle ? Stall.WORKERS : null))
        .orElse(idle ? new Wait("workers to start", Stall.WORKERS) : null);
  }
}
