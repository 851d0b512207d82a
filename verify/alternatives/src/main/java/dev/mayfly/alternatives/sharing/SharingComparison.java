package dev.mayfly.alternatives.sharing;

import dev.mayfly.alternatives.sharing.NightModel.Outcome;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.night.NightPlan;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Prints a Markdown table of each policy's median and worst night. */
public final class SharingComparison {
  private static final int SLOTS = 200;
  private static final int NIGHTS = 15;

  private SharingComparison() {}

  public static void main(String[] arguments) {
    System.out.println(
        "| Policy | p95 slowdown in the burst | Slots not working, % | Yields | Longest wait with"
            + " no slot, s |\n|---|---|---|---|---|");
    for (Policy policy : Policy.values()) {
      List<Outcome> nights =
          LongStream.rangeClosed(1, NIGHTS)
              .parallel()
              .mapToObj(seed -> new NightPlan(seed, SLOTS, Duration.ofMinutes(10)))
              .map(plan -> new NightModel(policy, plan, SLOTS).run())
              .toList();
      System.out.println(
          String.join(
              " | ",
              "| " + policy,
              cell(nights, "%.2f", Outcome::slowdown),
              cell(nights, "%.1f", night -> 100 * (1 - night.useful())),
              cell(nights, "%.0f", night -> (double) night.yields()),
              cell(nights, "%.1f", Outcome::starved) + " |"));
    }
  }

  private static String cell(List<Outcome> nights, String format, Function<Outcome, Double> value) {
    List<Double> values = nights.stream().map(value).toList();
    return String.format(Locale.ROOT, format, Report.percentile(values, 0.5))
        + " ("
        + String.format(Locale.ROOT, format, Report.percentile(values, 1))
        + ")";
  }
}
