package dev.mayfly.operators.pipeline;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.io.Serializable;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Counts the rows that an operator gives, and passes every call on to it. */
record Counted(Operator operator, LongConsumer counter) implements Operator {
  /** Names it by its place in the pipeline and by the class of its plan, as in "2 Filter". */
  static Operator of(Operator operator, Serializable spec, int place, TaskContext context) {
    String file = spec.getClass().getNestHost().getSimpleName();
    return new Counted(operator, context.rowsOf(place + " " + file.replace("Spec", "")));
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = operator.next(wanted);
    if (batch != null) {
      counter.accept(batch.size());
    }
    return batch;
  }

  @Override
  public boolean finishUnasked() throws Exception {
    return operator.finishUnasked();
  }

  @Override
  public void offer(List<Integer> columns, RowTest test) {
    operator.offer(columns, test);
  }

  @Override
  public String place(int row) {
    return operator.place(row);
  }

  @Override
  public String place(int row, BitSet columns) {
    return operator.place(row, columns);
  }

  @Override
  public @Nullable String file() {
    return operator.file();
  }

  @Override
  public Operator itself() {
    return operator;
  }

  @Override
  public long expectedGroups() {
    return operator.expectedGroups();
  }

  @Override
  public void save(StateWriter out) throws IOException {
    operator.save(out);
  }

  @Override
  public void close() throws IOException {
    operator.close();
  }
}
