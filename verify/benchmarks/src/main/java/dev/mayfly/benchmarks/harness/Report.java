package dev.mayfly.benchmarks.harness;

import com.google.errorprone.annotations.FormatMethod;
import dev.mayfly.scheduler.api.times.JobTimes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A benchmark's figures and targets. The last figures added are printed last. */
public final class Report {
  private record Target(String name, String goal, double measured, boolean met) {}

  /** What a report shares with those that are labelled. */
  private record Content(
      boolean json,
      @Nullable Path file,
      List<Target> targets,
      Map<String, JobTimes> times,
      Map<String, Object> figures) {}

  private final Content content;
  private final String label;

  public Report(boolean json) {
    this(json, null);
  }

  /** One that is also kept in a file, which is replaced with each addition. */
  public Report(boolean json, @Nullable Path file) {
    this(
        new Content(json, file, new ArrayList<>(), new LinkedHashMap<>(), new LinkedHashMap<>()),
        "");
  }

  private Report(Content content, String label) {
    this.content = content;
    this.label = label;
  }

  /** The same report, for one of several cases. Its figures' names start with this. */
  public Report labelled(String start) {
    return new Report(content, start);
  }

  /** Says what is going on, apart from the report. */
  @FormatMethod
  public static void progress(String format, Object... values) {
    System.err.println(String.format(Locale.ROOT, format, values));
  }

  public void figure(String name, Object value) {
    content
        .figures()
        .put(label + name, value instanceof Double number ? (Object) round(number) : value);
    save();
  }

  /** Shows where a job's time went at once, since a later job may fail. JSON has the figures. */
  public void times(JobTimes times, List<String> table) {
    content.times().put(label + "times", times);
    save();
    String text = label + String.join("\n", table) + "\n";
    (content.json() ? System.err : System.out).println(text);
  }

  public void atMost(String name, double limit, double measured) {
    content.targets().add(new Target(name, "at most " + limit, round(measured), measured <= limit));
    save();
  }

  public void atLeast(String name, double limit, double measured) {
    content
        .targets()
        .add(new Target(name, "at least " + limit, round(measured), measured >= limit));
    save();
  }

  /** The value below which this share of the values lie, or zero if there are none. */
  public static double percentile(Collection<Double> values, double share) {
    double[] sorted = values.stream().mapToDouble(Double::doubleValue).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[Math.max(0, (int) Math.ceil(share * sorted.length) - 1)];
  }

  public void print() {
    if (content.json()) {
      System.out.println(asJson());
      return;
    }
    for (Target target : content.targets()) {
      System.out.println(
          (target.met() ? "met     " : "MISSED  ")
              + target.name()
              + ": "
              + target.measured()
              + " ("
              + target.goal()
              + ")");
    }
    content.figures().forEach((name, value) -> System.out.println(name + ": " + value));
  }

  private String asJson() {
    Map<String, Object> whole = new LinkedHashMap<>(Map.of("targets", content.targets()));
    whole.putAll(content.times());
    whole.putAll(content.figures());
    return JsonMapper.shared().writeValueAsString(whole);
  }

  private void save() {
    Path file = content.file();
    if (file != null) {
      try {
        Path next = Files.writeString(Path.of(file + ".next"), asJson() + "\n");
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot save the report in " + file, e);
      }
    }
  }

  private static double round(double value) {
    return Math.rint(value * 10_000) / 10_000;
  }
}
