package dev.mayfly.alternatives.stragglers;

import dev.mayfly.fleetmodel.Figures;
import dev.mayfly.fleetmodel.Run;
import dev.mayfly.fleetmodel.Scenario;
import dev.mayfly.fleetmodel.ScenarioOptions;
import dev.mayfly.scheduler.core.SchedulerCore;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/** Prints what a scenario of the fleet model comes to under each policy. */
public final class StragglerComparison {
  private StragglerComparison() {}

  /** The arguments are the number of seeds, and then a scenario as the model takes it. */
  public static void main(String[] arguments) {
    int seeds = Integer.parseInt(arguments[0]);
    Scenario scenario = ScenarioOptions.parse(Arrays.copyOfRange(arguments, 1, arguments.length));
    System.out.println("| Modelled | Seconds | p95 | Dollars | Attempts | GB written |");
    for (Rival rival : Rival.values()) {
      List<Figures> runs =
          LongStream.rangeClosed(1, seeds)
              .parallel()
              .mapToObj(seed -> run(scenario, rival, seed))
              .toList();
      System.out.printf(
          Locale.ROOT,
          "| %s | %.1f | %.1f | %.2f | %.0f | %.1f |%n",
          rival,
          Figures.percentile(runs, Figures.SECONDS, 0.5),
          Figures.percentile(runs, Figures.SECONDS, 0.95),
          Figures.percentile(runs, Figures.DOLLARS, 0.5),
          Figures.percentile(runs, Figures.ATTEMPTS, 0.5),
          Figures.percentile(runs, Figures.GB_WRITTEN, 0.5));
    }
  }

  private static Figures run(Scenario scenario, Rival rival, long seed) {
    return new Run(
            scenario,
            seed,
            (settings, cluster, random, effects) ->
                new SchedulerCore(settings, rival, cluster, random, effects))
        .toTheEnd();
  }
}
