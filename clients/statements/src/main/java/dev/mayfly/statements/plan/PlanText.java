package dev.mayfly.statements.plan;

import static java.lang.String.format;
import static java.util.Locale.ROOT;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.times.TimeTable;
import dev.mayfly.operators.planner.inputs.Forecast;
import dev.mayfly.scheduler.api.Prices;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The answer of an EXPLAIN, which has a row for each line. */
public final class PlanText {
  public static final Schema COLUMNS =
      new Schema(List.of(new Schema.Column("Query Plan", Type.VARCHAR)));

  private static final double WORKER_GB = 2;

  /** A task holds its worker this long besides its reading. */
  private static final double TASK_SECONDS = 0.3;

  private PlanText() {}

  /** Where the time of a job went, for EXPLAIN ANALYZE. */
  public static List<String> ofJob(SchedulerApi api, String job) throws IOException {
    return Stream.concat(Stream.of("Job " + job), TimeTable.of(api.times(job)).stream()).toList();
  }

  public static List<Row> rowsOf(List<String> lines) {
    return lines.stream().map(line -> Row.of(line)).toList();
  }

  static List<String> of(Forecast forecast, Speeds speeds) {
    if (forecast.stages().isEmpty()) {
      return List.of("It reads and writes no rows.");
    }
    List<String> lines = new ArrayList<>();
    long tasks = 0;
    for (TaskGraph.Stage stage : forecast.stages()) {
      String reads =
          stage.inputs().stream().map(String::valueOf).collect(Collectors.joining(" and "));
      lines.add(
          format(
              ROOT,
              "Stage %d, %s%s: %s",
              lines.size(),
              counted(stage.tasks().size(), "task"),
              reads.isEmpty() ? "" : ", after " + reads,
              stage.name()));
      tasks += stage.tasks().size();
    }
    long files = 0;
    double seconds = TASK_SECONDS * (double) tasks;
    for (Forecast.Input input : forecast.inputs()) {
      lines.add(
          format(
              ROOT,
              "It reads %s of %s, with %s.",
              counted(input.files(), "file"),
              input.table(),
              counted(input.bytes(), "byte")));
      files += input.files();
      seconds += (double) input.work() / speeds.linkBytesPerSecond();
    }
    double dollars =
        Prices.ofWorkers(WORKER_GB * seconds, tasks) + Prices.ofRequests(files + tasks, tasks);
    lines.add(
        format(
            ROOT,
            "To read all of their columns costs roughly $%s at AWS's list prices.",
            BigDecimal.valueOf(dollars).round(new MathContext(1)).toPlainString()));
    lines.add("The job plans its later stages again once it has measured their inputs.");
    return lines;
  }

  private static String counted(long count, String noun) {
    return format(ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }
}
