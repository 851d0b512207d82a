package dev.mayfly.benchmarks.join;

import dev.mayfly.benchmarks.data.Answer;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The checked runs of one query: the first from no workers, and the rest on warm ones. */
record Rounds(List<Run> runs) {

  static Rounds run(Testbed bed, Query query, Answer answer, int warmRounds)
      throws IOException, InterruptedException {
    bed.platform().dropWarm();
    List<Run> runs = new ArrayList<>();
    for (int round = 0; round <= warmRounds; round++) {
      Run run = Run.time(bed, query.submission(), _ -> {});
      int checked = bed.check(run.status().output(), answer);
      Report.progress(
          "%s: %.2f s, %d rows exact",
          round == 0 ? "from no workers" : "warm", run.seconds(), checked);
      runs.add(run);
    }
    return new Rounds(runs);
  }

  Run cold() {
    return runs.getFirst();
  }

  /** Fastest first. With no warm rounds, the cold one stands in. */
  List<Run> warm() {
    return runs.stream()
        .skip(runs.size() == 1 ? 0 : 1)
        .sorted(Comparator.comparingDouble(Run::seconds))
        .toList();
  }

  Run median() {
    return warm().get(warm().size() / 2);
  }
}
