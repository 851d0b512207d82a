package dev.mayfly.benchmarks.harness;

import com.google.errorprone.annotations.FormatMethod;
import dev.mayfly.scheduler.api.times.JobTimes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** A benchmark's figures and targets. The last figures added are printed last. */
public final class Report {
  private record Target(String name, String goal, double measured, boolean met) {}

  private final boolean json;
  private final String label;
  private final List<Target> targets;
  private final Map<String, Object> figures;
  private final Map<String, JobTimes> timesOfJobs;

  public Report(boolean json) {
    this(json, "", new ArrayList<>(), new LinkedHashMap<>(), new LinkedHashMap<>());
  }

  private Report(
      boolean json,
      String label,
      List<Target> targets,
      Map<String, Object> figures,
      Map<String, JobTimes> timesOfJobs) {
    this.timesOfJobs = timesOfJobs;
    this.json = json;
    this.label = label;
    this.targets = targets;
    this.figures = figures;
  }

  /** The same report, for one of several cases. Its figures' names start with this. */
  public Report labelled(String start) {
    return new Report(json, start, targets, figures, timesOfJobs);
  }

  /** Says what is going on, apart from the report. */
  @FormatMethod
  public static void progress(String format, Object... values) {
    System.err.println(String.format(Locale.ROOT, format, values));
  }

  public void figure(String name, Object value) {
    figures.put(label + name, value instanceof Double number ? (Object) round(number) : value);
  }

  /** Shows where a job's time went at once, since a later job may fail. JSON has the figures. */
  public void times(JobTimes times, List<String> table) {
    timesOfJobs.put(label + "times", times);
    String text = label + String.join("\n", table) + "\n";
    (json ? System.err : System.out).println(text);
  }

  public void atMost(String name, double limit, double measured) {
    targets.add(new Target(name, "at most " + limit, round(measured), measured <= limit));
  }

  public void atLeast(String name, double limit, double measured) {
    targets.add(new Target(name, "at least " + limit, round(measured), measured >= limit));
  }

  /** The value below which this share of the values lie, or zero if there are none. */
  public static double percentile(Collection<Double> values, double share) {
    double[] sorted = values.stream().mapToDouble(Double::doubleValue).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[Math.max(0, (int) Math.ceil(share * sorted.length) - 1)];
  }

  public void print() {
    if (json) {
      Map<String, Object> whole = new LinkedHashMap<>(Map.of("targets", targets));
      whole.putAll(timesOfJobs);
      whole.putAll(figures);
      System.out.println(JsonMapper.shared().writeValueAsString(whole));
      return;
    }
    for (Target target : targets) {
      System.out.println(
          (target.met() ? "met     " : "MISSED  ")
              + target.name()
              + ": "
              + target.measured()
              + " ("
              + target.goal()
              + ")");
    }
    figures.forEach((name, value) -> System.out.println(name + ": " + value));
  }

  private static double round(double value) {
    return Math.rint(value * 10_000) / 10_000;
  }
}
