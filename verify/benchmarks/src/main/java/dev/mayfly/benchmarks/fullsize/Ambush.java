package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.platform.admin.AnnouncedAttempt;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.platform.profile.FaultKind;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Gives one worker a fault that outlasts the job, at a phase that it finds by a calm run's times.
 *
 * @param share how far into the scan or the merge it strikes, from 0 to 1
 */
record Ambush(PlatformClient platform, Timeline calm, Phase phase, FaultKind kind, double share) {
  private static final Duration LASTING = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(10);

  enum Phase {
    /** A scan task has been granted, and has not taken a step. */
    FETCH,
    SCAN,
    /** The first scan task has finished, so the others, which are as long, are writing. */
    LAST_WRITE,
    MERGE
  }

  int stage() {
    int scan = calm.busiestStageAfter(-1);
    return phase == Phase.MERGE ? calm.busiestStageAfter(scan) : scan;
  }

  /** Returns once the fault has fired. */
  void await(String job) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(LASTING);
    String stage = Integer.toString(stage());
    while (Instant.now().isBefore(deadline)) {
      Map<String, AnnouncedAttempt> bySandbox = new LinkedHashMap<>();
      for (InvocationView run : platform.invocations()) {
        AnnouncedAttempt attempt = run.attempt();
        if (attempt != null && attempt.job().equals(job) && attempt.stage().equals(stage)) {
          bySandbox.put(run.sandbox(), attempt);
        }
      }
      for (var each : bySandbox.entrySet()) {
        if (isDue(each.getValue(), bySandbox.values())
            && !platform.inject(Injection.into(each.getKey(), kind).lasting(LASTING)).isEmpty()) {
          return;
        }
      }
      Thread.sleep(POLL);
    }
    throw new IOException("no worker was met in the phase " + phase);
  }

  private boolean isDue(AnnouncedAttempt attempt, Collection<AnnouncedAttempt> inStage) {
    return attempt.endedAt() == 0
        && switch (phase) {
          case FETCH -> attempt.runningAt() == 0;
          case SCAN, MERGE ->
              (double) (System.currentTimeMillis() - attempt.startedAt())
                  >= 0.8 * share * 1000 * calm.usualSeconds(stage());
          case LAST_WRITE -> inStage.stream().anyMatch(other -> other.endedAt() > 0);
        };
  }
}
