package dev.mayfly.fleetmodel;

import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.times.JobTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a scenario over many seeds, and prints its figures. */
@Command(
    name = "fleet-model",
    mixinStandardHelpOptions = true,
    description = "Models a job of the full size on the real leader and planner.")
public final class FleetModelMain implements Callable<Integer> {
  @Mixin private ScenarioOptions options;

  @Option(names = "--seeds", description = "How many. Default: 20.")
  private int seeds = 20;

  @Option(names = "--first-seed", description = "Default: 1.")
  private long firstSeed = 1;

  @Option(
      names = "--attempts",
      description =
          "A CSV file for the first seed's attempts. Its seconds and decisions are printed too.")
  private @Nullable Path attempts;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FleetModelMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() {
    if (seeds < 1) {
      throw new IllegalArgumentException("--seeds must be at least 1");
    }
    Scenario scenario = options.scenario();
    List<Figures> runs =
        LongStream.range(firstSeed, firstSeed + seeds)
            .parallel()
            .mapToObj(seed -> run(scenario, seed))
            .toList();
    System.out.printf(
        Locale.ROOT,
        "Modelled, over %d seeds. The limit is %.1f s. Phases are in seconds from the submit.%n%n",
        seeds,
        scenario.limitSeconds());
    System.out.println(
        "| Modelled | Least | Median | Mean | p95 | Most |\n|---|---|---|---|---|---|");
    Figures fullest =
        runs.stream().max(Comparator.comparingInt(each -> each.byName().size())).orElseThrow();
    for (String name : fullest.byName().keySet()) {
      System.out.printf(
          "| %s | %s | %s | %s | %s | %s |%n",
          name,
          cell(name, Figures.percentile(runs, name, 0)),
          cell(name, Figures.percentile(runs, name, 0.5)),
          cell(name, Figures.mean(runs, name)),
          cell(name, Figures.percentile(runs, name, 0.95)),
          cell(name, Figures.percentile(runs, name, 1)));
    }
    Figures slowest =
        runs.stream()
            .max(Comparator.comparingDouble(each -> each.get(Figures.SECONDS)))
            .orElseThrow();
    System.out.printf("%nThe slowest seed is %d.%n", firstSeed + runs.indexOf(slowest));
    return 0;
  }

  private Figures run(Scenario scenario, long seed) {
    try {
      Run run = new Run(scenario, seed);
      Figures figures = run.toTheEnd();
      if (attempts != null && seed == firstSeed) {
        Files.write(attempts, linesOf(run));
        run.trace.lines().forEach(System.out::println);
        for (JobTimes.Stage stage : run.times().stages()) {
          System.out.printf("Stage %d, %s: %s%n", stage.number(), stage.name(), stage.decisions());
        }
      }
      return figures;
    } catch (IOException | RuntimeException e) {
      throw new IllegalStateException("seed " + seed + " failed", e);
    }
  }

  private static String cell(String name, double value) {
    int decimals = name.equals(Figures.DOLLARS) ? 2 : value == Math.rint(value) ? 0 : 1;
    return String.format(Locale.ROOT, "%." + decimals + "f", value);
  }

  private static List<String> linesOf(Run run) {
    JobStatus job = run.status();
    List<String> lines = new ArrayList<>();
    lines.add("stage,task,start_ms,end_ms,ending,backup,faulted,host,checkpoints_ms,name,detail");
    for (Attempt each : run.attempts()) {
      lines.add(
          "%d,%d,%d,%d,%s,%b,%b,%s,\"%s\",\"%s\",\"%s\""
              .formatted(
                  each.stage(),
                  each.task(),
                  each.startedAt() - job.submittedAt(),
                  each.endedAt() - job.submittedAt(),
                  each.ending(),
                  run.platform.wasBackup(each.token()),
                  run.platform.wasHarmed(each.worker()),
                  each.host(),
                  each.checkpoints().stream().map(at -> at - job.submittedAt()).toList(),
                  job.stages().get(each.stage()).name(),
                  String.valueOf(each.detail()).replace('"', '\'')));
    }
    return lines;
  }
}
