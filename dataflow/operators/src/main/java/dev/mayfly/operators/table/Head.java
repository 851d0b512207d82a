package dev.mayfly.operators.table;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes on a task's first rows, and then ends it. It adds columns that put the rows of all tasks
 * in the order of their input, however that was cut.
 */
public final class Head implements Operator {
  /** The added columns: the planned task, where this piece of it starts, and the row's number. */
  public static final List<Type> PLACE = List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT);

  /**
   * What the planner ships.
   *
   * @param wave puts the tasks of this stage after those of stages with lower numbers
   * @param ifFull what to report if there are that many rows
   */
  public record Spec(long rows, int wave, List<Finding.ColumnFound> ifFull)
      implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new Head(this, input, setup);
    }
  }

  private final Spec spec;
  private final Operator input;
  private final TaskContext context;
  private final Batch places = new Batch(PLACE);
  private long passed;

  private Head(Spec spec, Operator input, Setup setup) throws IOException {
    this.spec = spec;
    this.input = input;
    this.context = setup.context();
    StateReader saved = setup.saved();
    this.passed = saved == null ? 0 : saved.readLong();
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (passed == spec.rows()) {
      spec.ifFull().forEach(context::report);
      return null;
    }
    Batch batch = input.next(wanted);
    if (batch == null || batch.size() == 0) {
      return batch;
    }
    Batch rows = batch;
    if (batch.size() > spec.rows() - passed) {
      rows = batch.emptyCopy();
      rows.appendRange(batch, 0, (int) (spec.rows() - passed));
    }
    places.clear();
    for (int row = 0; row < rows.size(); row++) {
      places.column(0).appendLong((long) spec.wave() << Integer.SIZE | context.origin());
      places.column(1).appendLong(context.start());
      places.column(2).appendLong(passed++);
    }
    return beside(rows, places);
  }

  private static Batch beside(Batch left, Batch right) {
    Vector[] columns = new Vector[left.width() + right.width()];
    Arrays.setAll(
        columns, at -> at < left.width() ? left.column(at) : right.column(at - left.width()));
    return new Batch(columns, left.size());
  }

  @Override
  public String place(int row) {
    return input.place(row);
  }

  @Override
  public void save(StateWriter out) throws IOException {
    out.writeLong(passed);
  }
}
