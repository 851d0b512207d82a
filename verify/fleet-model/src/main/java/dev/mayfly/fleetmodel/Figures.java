package dev.mayfly.fleetmodel;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.DoubleStream;

/** What one run came to, by name and in the order of printing. All of it is modelled. */
public record Figures(SequencedMap<String, Double> byName) {
  public static final String SECONDS = "Seconds from the launch to the result";
  public static final String DOLLARS = "Dollars";
  public static final String TAIL = "Seconds from the scan's 90% to the result";
  public static final String ATTEMPTS = "Attempts";
  public static final String GB_WRITTEN = "GB written";

  public double get(String name) {
    return Objects.requireNonNull(byName.get(name), name);
  }

  /** The value that this share of the runs stay within, of those that have the figure. */
  public static double percentile(List<Figures> runs, String name, double share) {
    return percentile(valuesOf(runs, name).toArray(), share);
  }

  /** Of the runs that have the figure. */
  public static double mean(List<Figures> runs, String name) {
    return valuesOf(runs, name).average().orElseThrow();
  }

  private static DoubleStream valuesOf(List<Figures> runs, String name) {
    return runs.stream()
        .filter(each -> each.byName.containsKey(name))
        .mapToDouble(each -> each.get(name));
  }

  static double percentile(double[] values, double share) {
    double[] sorted = values.clone();
    Arrays.sort(sorted);
    return sorted[Math.max(0, (int) Math.ceil(share * sorted.length) - 1)];
  }
}
