package dev.mayfly.scheduler.core.leader;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.StageProgress;
import dev.mayfly.scheduler.core.leader.sharing.JobQueue;
import dev.mayfly.scheduler.core.report.LiveView;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Stage;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the leader can add to a job's status: live progress, and why the job waits. */
final class Outlook implements LiveView {
  private final LeaderContext context;
  private final Workforce workforce;
  private final Chores chores;

  Outlook(LeaderContext context, Workforce workforce, Chores chores) {
    this.context = context;
    this.workforce = workforce;
    this.chores = chores;
  }

  @Override
  public Progress progress(Stage stage) {
    StageProgress progress = StageProgress.of(stage, workforce.executors);
    return new Progress(progress.unsaved(), progress.speed());
  }

  @Override
  public @Nullable String waitingFor(Job job) {
    if (job.state() == JobState.RESERVED) {
      return "its client to upload and submit it";
    }
    JobQueue queue = workforce.queue.of(job);
    if (queue == null) {
      return null;
    }
    Optional<String> storage = workforce.setbacks.storageProblem(job);
    if (storage.isPresent()) {
      return "storage: " + storage.get();
    }
    if (queue.waiting() == 0) {
      return queue.held > 0
          ? null
          : chores.problem(job).map(problem -> "storage: " + problem).orElse(null);
    }
    if (queue.held == 0 && workforce.fleet.problem() != null) {
      return "workers: " + workforce.fleet.problem();
    }
    if (workforce.queue.held() >= context.settings.slots()) {
      return queue.held > 0 ? null : "a slot: all " + context.settings.slots() + " are in use";
    }
    return workforce
        .fleet
        .brokenFunction()
        .map(broken -> "workers: " + broken)
        .orElse(queue.held > 0 ? null : "workers to start");
  }
}
