package dev.mayfly.benchmarks.longtask;

import dev.mayfly.benchmarks.data.PacedTotals;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.ProgressLines;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.examples.LongAggregation;
import dev.mayfly.http.Durations;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * What the lifetime cap costs a long task. The same task runs four ways at once, each on a cluster
 * of its own, so that all meet the same noise.
 */
@Command(
    name = "long",
    description =
        "One paced task with large state: with no cap, capped, saving whole state, and under"
            + " faults. Full size: --duration 25m --lifetime 10m --state-mb 512.")
public final class LongBench implements Callable<Integer> {
  private enum Leg {
    UNCAPPED("no cap"),
    CAPPED("capped"),
    WHOLE("capped, saving whole state"),
    FAULTY("capped, under faults");

    final String label;

    Leg(String label) {
      this.label = label;
    }
  }

  private record Result(Leg leg, Run run, List<Attempt> attempts, Map<String, Long> faults) {}

  /** A lifetime of this many durations is never reached. */
  private static final int NO_CAP = 10;

  private static final int SLOTS = 4;

  @Mixin private Options options;

  @Option(names = "--duration", description = "The task's paced work. Default: 100s.")
  private Duration duration = Duration.ofSeconds(100);

  @Option(names = "--lifetime", description = "The cap on a worker. Default: 40s.")
  private Duration lifetime = Duration.ofSeconds(40);

  @Option(
      names = "--state-mb",
      description = "Default: ${DEFAULT-VALUE}, which is to 40s about what 512 is to 10m.")
  private int stateMb = 32;

  @Option(
      names = "--events-per-key",
      description = "How often the state is rewritten in all. Default: ${DEFAULT-VALUE}.")
  private int eventsPerKey = 4;

  @Override
  public Integer call() throws IOException {
    options.requireTemporaryCluster();
    long events = (long) eventsPerKey * stateMb * LongAggregation.KEYS_PER_MB;
    PacedTotals job = new PacedTotals(options.seed(), 1, duration, stateMb, events);
    List<Leg> legs = List.of(Leg.values());
    List<Testbed> beds = new ArrayList<>();
    try {
      for (Leg leg : legs) {
        beds.add(Testbed.open(options, spec(leg)));
      }
      report(Parallel.map(legs, legs.size(), leg -> run(leg, beds.get(legs.indexOf(leg)), job)));
    } finally {
      beds.forEach(Testbed::close);
    }
    return 0;
  }

  private ClusterSpec.Builder spec(Leg leg) {
    return ClusterSpec.builder()
        .schedulers(1)
        .workers(SLOTS)
        .lifetime(leg == Leg.UNCAPPED ? duration.multipliedBy(NO_CAP) : lifetime)
        .faults(leg == Leg.FAULTY ? "5%" : "0%")
        .seed(options.seed())
        .platformOption("fault-window", Durations.format(lifetime.dividedBy(10)))
        .platformOption("cold-start", "100ms-500ms")
        .platformOption("bandwidth-mbit", "625");
  }

  private Result run(Leg leg, Testbed bed, PacedTotals job)
      throws IOException, InterruptedException {
    Saboteur saboteur = new Saboteur(bed.platform());
    Consumer<JobStatus> watcher =
        leg == Leg.FAULTY ? saboteur.andThen(new ProgressLines(duration.dividedBy(20))) : _ -> {};
    List<String> arguments = job.arguments(leg == Leg.WHOLE ? "whole" : "changes");
    Run run = Run.time(bed, Run.example("LongAggregation", arguments), watcher);
    job.check(bed.lines(run.status().output()));
    if (leg == Leg.FAULTY) {
      saboteur.checkAllFired();
    }
    if (leg != Leg.UNCAPPED && run.status().counts().resumes() == 0) {
      throw new IOException("the task never reached the cap; give it a longer time");
    }
    return new Result(
        leg, run, bed.client().api().attempts(run.status().id()), bed.platform().faults().byKind());
  }

  private void report(List<Result> results) {
    Report report = options.newReport("long");
    Result faulty = of(Leg.FAULTY, results);
    report.atMost(
        "time against no cap",
        1.05,
        of(Leg.CAPPED, results).run().seconds() / of(Leg.UNCAPPED, results).run().seconds());
    report.figure("paced seconds of work (no catching up)", duration.toSeconds());
    report.figure("lifetime", Durations.format(lifetime));
    report.figure("state MiB", stateMb);
    results.forEach(
        result -> {
          Leg leg = result.leg();
          JobStatus status = result.run().status();
          report.figure(leg.label + ": seconds", result.run().seconds());
          report.figure(leg.label + ": checkpoints", status.counts().checkpoints());
          report.figure(leg.label + ": storage writes", status.cost().storageWrites());
          report.figure(
              leg.label + ": attempts", result.attempts().stream().map(LongBench::brief).toList());
        });
    report.figure("faults by kind", faulty.faults());
    report.figure("late commits refused", faulty.run().status().counts().fenced());
    faulty.run().addHeadline(report);
    report.print();
  }

  private static Result of(Leg leg, List<Result> results) {
    return results.stream().filter(result -> result.leg() == leg).findFirst().orElseThrow();
  }

  private static String brief(Attempt attempt) {
    return String.format(
        Locale.ROOT,
        "%s after %.1f s",
        attempt.ending(),
        (double) (attempt.endedAt() - attempt.startedAt()) / 1000);
  }
}
