package dev.mayfly.fleetmodel;

import dev.mayfly.fleetmodel.ground.Ground;
import dev.mayfly.fleetmodel.job.Work;
import dev.mayfly.fleetmodel.worker.ModelledWorker;
import dev.mayfly.scheduler.core.state.jobs.Merges;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;

/** What the fleet and the store did in each second of a run. */
final class Trace {
  private static final int ROUNDS_IN_A_LINE = 1000 / Ground.ROUND_MS;
  private static final String HEADING =
      "second scans ending merges others link% store% writes GB-in reads GB-out unmerged";

  private final Run run;
  private final List<String> lines = new ArrayList<>(List.of(HEADING));
  private double[] before = new double[5];
  private double load;
  private int rounds;

  Trace(Run run) {
    this.run = run;
  }

  List<String> lines() {
    return lines;
  }

  void roundEnded() {
    load += run.store.load();
    if (++rounds % ROUNDS_IN_A_LINE != 0) {
      return;
    }
    double[] now = {
      100 * run.partScanned() * run.scenario.limitSeconds(),
      (double) run.store.writes.requests(),
      run.store.writes.bytes() / 1e9,
      (double) run.store.reads.requests(),
      run.store.reads.bytes() / 1e9
    };
    lines.add(
        String.format(
            Locale.ROOT,
            "%6d %5d %6d %6d %6d %5.0f %6.0f %6.0f %5.2f %5.0f %6.2f %8d",
            rounds / ROUNDS_IN_A_LINE,
            count(each -> each.runs(Work.Code.SCAN) && !each.isWritingItsLast()),
            count(each -> each.runs(Work.Code.SCAN) && each.isWritingItsLast()),
            count(each -> each.runs(Work.Code.MERGE)),
            count(each -> each.runs(Work.Code.RESULT) || each.runs(Work.Code.COMMIT)),
            now[0] - before[0],
            100 * load / ROUNDS_IN_A_LINE,
            now[1] - before[1],
            now[2] - before[2],
            now[3] - before[3],
            now[4] - before[4],
            unmerged()));
    before = now;
    load = 0;
  }

  private long count(Predicate<ModelledWorker> which) {
    return run.platform.workers().stream().filter(which).count();
  }

  private int unmerged() {
    return run.leader.core.state().activeJobs().stream()
        .flatMap(job -> job.stages().stream())
        .map(Stage::merges)
        .filter(Objects::nonNull)
        .map(Merges::free)
        .mapToInt(free -> free.size())
        .sum();
  }
}
