package dev.mayfly.alternatives.stragglers;

import dev.mayfly.benchmarks.harness.Report;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Prints, for each job shape and kind of trouble, the time and cost that it adds under each policy.
 */
public final class StragglerComparison {
  private StragglerComparison() {}

  /** The arguments are the number of seeds, and the policies, jobs and troubles if not all. */
  public static void main(String[] arguments) {
    int seeds = arguments.length == 0 ? 40 : Integer.parseInt(arguments[0]);
    List<Rival> rivals = named(Rival.values(), arguments);
    System.out.println(
        "Seconds added at the median (and p95), the change of the bill, attempts and bytes"
            + " written");
    for (String name : named(JobShape.NAMED.keySet().toArray(String[]::new), arguments)) {
      JobShape shape = Objects.requireNonNull(JobShape.NAMED.get(name));
      List<ModelledJob.Result> calm = run(shape, Trouble.NONE, Rival.PRODUCT, seeds);
      System.out.printf(
          Locale.ROOT,
          "%n%s: ideal %d s, %.1f s with no trouble; %s%n",
          name,
          shape.idealSeconds(),
          percentile(calm, ModelledJob.Result::seconds, 0.5),
          rivals);
      for (Trouble trouble : named(Trouble.values(), arguments)) {
        System.out.println(
            rivals.stream()
                .map(rival -> cell(run(shape, trouble, rival, seeds), calm))
                .collect(Collectors.joining(" | ", "| " + trouble + " | ", " |")));
      }
    }
  }

  private static <T> List<T> named(T[] all, String[] arguments) {
    List<T> named =
        Arrays.stream(all).filter(each -> List.of(arguments).contains(each.toString())).toList();
    return named.isEmpty() ? List.of(all) : named;
  }

  private static List<ModelledJob.Result> run(
      JobShape shape, Trouble trouble, Rival rival, int seeds) {
    return LongStream.rangeClosed(1, seeds)
        .parallel()
        .mapToObj(seed -> new ModelledJob(shape, trouble, rival, seed).run())
        .toList();
  }

  private static String cell(List<ModelledJob.Result> results, List<ModelledJob.Result> calm) {
    double seconds = percentile(calm, ModelledJob.Result::seconds, 0.5);
    double bill = percentile(calm, ModelledJob.Result::billedSeconds, 0.5);
    return String.format(
        Locale.ROOT,
        "%+.1f (%+.1f) s, %+.1f%%, %.0f, %.1f GB",
        percentile(results, ModelledJob.Result::seconds, 0.5) - seconds,
        percentile(results, ModelledJob.Result::seconds, 0.95) - seconds,
        100 * (percentile(results, ModelledJob.Result::billedSeconds, 0.5) / bill - 1),
        percentile(results, each -> (double) each.attempts(), 0.5),
        percentile(results, each -> (double) each.bytesWritten() / 1e9, 0.5));
  }

  private static double percentile(
      List<ModelledJob.Result> results, Function<ModelledJob.Result, Double> value, double share) {
    return Report.percentile(results.stream().map(value).toList(), share);
  }
}
