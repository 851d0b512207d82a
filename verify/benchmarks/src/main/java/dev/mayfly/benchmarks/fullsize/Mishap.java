package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.scheduler.api.Attempt;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What strikes many workers of a job at once. */
enum Mishap {
  /** One host's workers run for a quarter of the time, which is enough to keep a slow link full. */
  SLOW_HOST {
    @Override
    void strike(Testbed bed, String job, Duration scan) throws IOException, InterruptedException {
      bed.platform().changeProfile(Map.of("slowSpeed", 0.25));
      String host = null;
      Set<String> slowed = new HashSet<>();
      while (bed.client().api().status(job).endedAt() == 0) {
        for (InvocationView run : working(bed)) {
          host = host == null ? run.host() : host;
          if (run.host().equals(host) && slowed.add(run.id())) {
            bed.platform()
                .inject(Injection.into(run.sandbox(), FaultKind.SLOW).lasting(LONGER_THAN_A_JOB));
          }
        }
        Thread.sleep(POLL);
      }
      Report.progress("slowed %d workers on %s", slowed.size(), host);
    }
  },

  /** Every second worker is killed halfway through the scan. */
  HALF_KILLED {
    @Override
    void strike(Testbed bed, String job, Duration scan) throws IOException, InterruptedException {
      Thread.sleep(scan.dividedBy(2));
      List<InvocationView> all = working(bed);
      for (int index = 0; index < all.size(); index += 2) {
        bed.platform().inject(Injection.into(all.get(index).sandbox(), FaultKind.KILL));
      }
    }
  };

  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration LONGER_THAN_A_JOB = Duration.ofMinutes(5);

  /** Takes the time of a scan at the links' speed. */
  abstract void strike(Testbed bed, String job, Duration scan)
      throws IOException, InterruptedException;

  private static List<InvocationView> working(Testbed bed) throws IOException {
    return bed.platform().invocations().stream().filter(InvocationView::working).toList();
  }

  /** The work that lost workers had not saved, in seconds of all the workers. */
  static double unsavedSeconds(Timeline timeline) {
    long millis = 0;
    for (Attempt each : timeline.attempts()) {
      if ("DIED".equals(each.ending()) || "DISCONNECTED".equals(each.ending())) {
        List<Long> saves = each.checkpoints();
        millis += each.endedAt() - (saves.isEmpty() ? each.startedAt() : saves.getLast());
      }
    }
    return (double) millis / 1000 / timeline.workers();
  }
}
