package dev.mayfly.chaos.faults;

import dev.mayfly.chaos.jobs.Work;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.profile.FaultKind;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Faults that strike while a merge runs. Each orders a job, and does nothing if it has none. */
public final class MergeFaults {
  private static final String MERGING_STAGE = "1";
  private static final Duration FREEZE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(100);

  private MergeFaults() {}

  public static void killLeader(Rig rig) throws IOException, InterruptedException {
    if (awaitMerger(rig, rig.order(Work.Kind.MERGE).id()).isPresent()) {
      SchedulerFaults.killLeader(rig);
    }
  }

  /** Freezes every worker that takes up one of the job's merges. */
  public static void freezeMergers(Rig rig) throws IOException, InterruptedException {
    String job = rig.order(Work.Kind.MERGE).id();
    for (var merger = awaitMerger(rig, job); merger.isPresent(); merger = awaitMerger(rig, job)) {
      // A backup is for a worker that has been heard from.
      rig.rest(600, 1200);
      WorkerFaults.inject(rig, Injection.into(merger.get(), FaultKind.FREEZE).lasting(FREEZE));
      Thread.sleep(FREEZE);
    }
  }

  /** Returns the sandbox of a merge's task, or nothing once the job has ended. */
  private static Optional<String> awaitMerger(Rig rig, String job)
      throws IOException, InterruptedException {
    while (!rig.cluster().client().api().status(job).state().ended()) {
      for (InvocationView run : rig.platform().invocations()) {
        var attempt = run.attempt();
        if (attempt != null && attempt.job().equals(job) && attempt.stage().equals(MERGING_STAGE)) {
          return Optional.of(run.sandbox());
        }
      }
      Thread.sleep(POLL);
    }
    return Optional.empty();
  }
}
