package dev.mayfly.statements.local;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.TableReader;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.submit.StageCode;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.row.Closures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Runs a job's stages one task after another, on this thread and with no checkpoints. */
public final class LocalRun {
  private LocalRun() {}

  /** The rows of a plan that reads only constants. */
  public static List<Row> rows(Plan plan) throws IOException {
    MemoryFiles files = new MemoryFiles();
    List<TaskGraph.Stage> stages = new ArrayList<>(Planner.plan(asParquet(plan), files).stages());
    List<List<Segment>> written = new ArrayList<>();
    // A planning task adds to the stages.
    while (written.size() < stages.size()) {
      TaskGraph.Stage stage = stages.get(written.size());
      List<List<Segment>> inputs = stage.inputs().stream().map(written::get).toList();
      List<Segment> segments = new ArrayList<>();
      for (int origin = 0; origin < stage.tasks().size(); origin++) {
        LocalContext context =
            new LocalContext(files, files, stage.tasks().get(origin), origin, inputs);
        stages.addAll(run(stage, context));
        segments.addAll(context.segments());
      }
      written.add(segments);
    }
    files.publish(written.getLast());
    return read(files, "result", plan.schema());
  }

  /** Returns the stages that the task has planned. */
  private static List<TaskGraph.Stage> run(TaskGraph.Stage stage, TaskContext context)
      throws IOException {
    byte[] code = StageCode.serialize(stage, _ -> {});
    try {
      ResumableTask task =
          (ResumableTask)
              Objects.requireNonNull(Closures.deserialize(code, LocalRun.class.getClassLoader()));
      try {
        task.restore(context);
        for (boolean more = true; more; ) {
          more = task.step();
        }
        return task instanceof PlanningTask planning ? planning.stages() : List.of();
      } finally {
        task.close();
      }
    } catch (ArithmeticException e) {
      throw new BadInputException(String.valueOf(e.getMessage()), e);
    } catch (IOException | RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new IOException(e);
    }
  }

  /** Writes rows so that {@link #read} can read them. */
  public static Output asParquet(Plan rows) {
    Schema columns = numbered(rows.schema());
    return new Output(
        new Plan.Project(rows, Plans.identity(columns.types()), Plans.names(columns)), "parquet");
  }

  /** The same types, under the names {@code c0}, {@code c1} and so on. */
  public static Schema numbered(Schema columns) {
    return new Schema(
        IntStream.range(0, columns.size())
            .mapToObj(at -> new Schema.Column("c" + at, columns.type(at)))
            .toList());
  }

  /** Reads a whole result, in its order. */
  public static List<Row> read(Catalog storage, String location, Schema columns)
      throws IOException {
    TableReader reader = TableReader.of(location, numbered(columns), Map.of());
    List<Row> rows = new ArrayList<>();
    for (TaskGraph.Task task : reader.tasks(storage, 1L << 30)) {
      try (TableReader.Rows part =
          reader.open(new LocalContext(storage, new MemoryFiles(), task, 0, List.of()))) {
        for (Batch batch = part.next(); batch != null; batch = part.next()) {
          for (int row = 0; row < batch.size(); row++) {
            rows.add(batch.row(columns, row));
          }
        }
      }
    }
    return rows;
  }
}
