package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.BundleSegments;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.util.HashMap;
import java.util.Map;

/**
 * Has a job's workers commit {@linkplain dev.mayfly.protocol.Bundles bundles} once its notes have
 * had their room in the log. A bundle costs its writer and its readers a request, which smaller
 * jobs are spared.
 */
final class Bundling {
  /** Of the memory for jobs. By default that is 64 MiB, or the notes of 6 TB of segments. */
  private static final int PARTS_OF_THE_MEMORY = 16;

  /** A worker may have missed the word while it redialled. */
  private static final long REPEAT_MS = 10_000;

  private final LeaderContext context;
  private final Executors executors;
  private final Map<Job, Long> toldAtMs = new HashMap<>();

  Bundling(LeaderContext context, Executors executors) {
    this.context = context;
    this.executors = executors;
  }

  /** Call before a worker gets a task of the job. */
  static void tellIfDue(LeaderContext context, Job job, ExecutorProxy worker) {
    if (isDue(context, job)) {
      tell(job, worker);
    }
  }

  /** Tells the workers that are already under way. */
  void review() {
    toldAtMs.values().removeIf(at -> context.since(at) > REPEAT_MS);
    for (Job job : context.state.activeJobs()) {
      if (isDue(context, job) && toldAtMs.putIfAbsent(job, context.nowMs()) == null) {
        job.stages().stream()
            .flatMap(Stage::attempts)
            .forEach(lease -> tell(job, executors.holder(lease)));
      }
    }
  }

  private static boolean isDue(LeaderContext context, Job job) {
    long room =
        Math.min(Limits.JOB_NOTE_BYTES / 4, context.settings.maxHeldBytes() / PARTS_OF_THE_MEMORY);
    return job.stages().stream().mapToLong(Stage::noteBytes).sum() > room;
  }

  private static void tell(Job job, ExecutorProxy worker) {
    worker.send(
        ToWorker.newBuilder().setBundleSegments(BundleSegments.newBuilder().setJob(job.id())));
  }
}
