package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.scheduler.api.Attempt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What strikes many workers of a job at once. */
enum Mishap {
  /** One host's workers share a single core with other tenants, which never rest. */
  SLOW_HOST {
    @Override
    void strike(Testbed bed, String job, Duration scan) throws IOException, InterruptedException {
      String core = firstCore();
      List<Process> tenants = new ArrayList<>();
      try {
        while (tenants.size() < TENANTS) {
          tenants.add(quietly("taskset", "-c", core, "setpriv", "--pdeathsig", "KILL", "yes"));
        }
        String host = "";
        Set<Long> pinned = new HashSet<>();
        while (bed.client().api().status(job).endedAt() == 0) {
          for (InvocationView run : working(bed)) {
            host = host.isEmpty() ? run.host() : host;
            if (run.host().equals(host) && pinned.add(run.pid())) {
              quietly("taskset", "-apc", core, Long.toString(run.pid())).waitFor();
            }
          }
          Thread.sleep(POLL);
        }
        Report.progress("slowed %d workers on %s", pinned.size(), host);
      } finally {
        tenants.forEach(Process::destroy);
      }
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
  private static final int TENANTS = 2;

  /** Takes the time of a scan at the links' speed. */
  abstract void strike(Testbed bed, String job, Duration scan)
      throws IOException, InterruptedException;

  /** Of those that this process may use. */
  private static String firstCore() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("Cpus_allowed_list:"))
        .map(line -> line.replaceFirst("\\D+(\\d+).*", "$1"))
        .findFirst()
        .orElseThrow();
  }

  private static Process quietly(String... command) throws IOException {
    return new ProcessBuilder(command)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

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
