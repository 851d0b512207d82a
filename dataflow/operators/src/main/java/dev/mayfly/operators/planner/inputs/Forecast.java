package dev.mayfly.operators.planner.inputs;

import dev.mayfly.api.task.TaskGraph;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** What the planner expects of a whole job, before any of it has been measured. */
public final class Forecast {
  private static final ScopedValue<Forecast> WANTED = ScopedValue.newInstance();

  /**
   * One scan's files, less those that its conditions rule out.
   *
   * @param work the bytes of plain text that would take as long to read
   */
  public record Input(String table, long files, long bytes, long work) {}

  private List<TaskGraph.Stage> stages = List.of();
  private List<Input> inputs = List.of();

  private Forecast() {}

  /** That of the last job which some code plans on this thread. It is empty if there is none. */
  public static Forecast of(ScopedValue.CallableOp<?, IOException> planning) throws IOException {
    var forecast = new Forecast();
    Object _ = ScopedValue.where(WANTED, forecast).call(planning);
    return forecast;
  }

  public static void note(List<TaskGraph.Stage> trial, Supplier<List<Input>> inputs) {
    if (WANTED.isBound()) {
      WANTED.get().stages = trial;
      WANTED.get().inputs = inputs.get();
    }
  }

  public List<TaskGraph.Stage> stages() {
    return stages;
  }

  public List<Input> inputs() {
    return inputs;
  }
}
