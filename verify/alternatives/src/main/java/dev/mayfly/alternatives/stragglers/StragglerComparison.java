package dev.mayfly.alternatives.stragglers;

import dev.mayfly.fleetmodel.Figures;
import dev.mayfly.fleetmodel.Run;
import dev.mayfly.fleetmodel.Scenario;
import dev.mayfly.fleetmodel.ScenarioOptions;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.leader.ending.Action;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.LongStream;

/** Prints what a scenario of the fleet model comes to without some of the leader's actions. */
public final class StragglerComparison {
  private static final String NONE = "NONE";

  private StragglerComparison() {}

  /**
   * The arguments are the number of seeds, what to leave out in each row, and then a scenario as
   * the model takes it. An example is {@code 8 NONE,TWIN,FLUSH+MERGE night}.
   */
  public static void main(String[] arguments) {
    int seeds = Integer.parseInt(arguments[0]);
    Scenario scenario = ScenarioOptions.parse(Arrays.copyOfRange(arguments, 2, arguments.length));
    System.out.println("| Modelled, without | Seconds | p95 | Dollars | Attempts | GB written |");
    for (String without : arguments[1].split(",", -1)) {
      Set<Action> actions = EnumSet.allOf(Action.class);
      if (!without.equals(NONE)) {
        Arrays.stream(without.split("\\+", -1)).map(Action::valueOf).forEach(actions::remove);
      }
      List<Figures> runs =
          LongStream.rangeClosed(1, seeds)
              .parallel()
              .mapToObj(seed -> run(scenario, actions, seed))
              .toList();
      System.out.printf(
          Locale.ROOT,
          "| %s | %.1f | %.1f | %.2f | %.0f | %.1f |%n",
          without,
          Figures.percentile(runs, Figures.SECONDS, 0.5),
          Figures.percentile(runs, Figures.SECONDS, 0.95),
          Figures.percentile(runs, Figures.DOLLARS, 0.5),
          Figures.percentile(runs, Figures.ATTEMPTS, 0.5),
          Figures.percentile(runs, Figures.GB_WRITTEN, 0.5));
    }
  }

  private static Figures run(Scenario scenario, Set<Action> actions, long seed) {
    return new Run(
            scenario,
            seed,
            (settings, cluster, random, effects) ->
                new SchedulerCore(settings, actions, cluster, random, effects))
        .toTheEnd();
  }
}
