package dev.mayfly.tables.write;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Adds each row's partition values, and then a number that rises with the input. Sorting by that
 * keeps neighbours together, and spares the sort from breaking ties by every column.
 */
final class PartitionKeys implements Operator {
  /** The lower bits of a number count the rows of one task. */
  private static final int ROW_BITS = 36;

  record Spec(FileLayout layout) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new PartitionKeys(layout, input, setup);
    }
  }

  private final FileLayout layout;
  private final Operator input;
  private final Batch keys;
  private long number;

  private PartitionKeys(FileLayout layout, Operator input, Setup setup) throws IOException {
    this.layout = layout;
    this.input = input;
    this.keys = new Batch(layout.keyTypes());
    this.number =
        setup.saved() == null
            ? (long) setup.context().origin() << ROW_BITS
            : setup.saved().readLong();
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch rows = input.next(wanted);
    if (rows == null || rows.size() == 0) {
      return rows;
    }
    keys.clear();
    int last = keys.width() - 1;
    for (int key = 0; key < last; key++) {
      compute(layout.partitioning().get(key), rows, keys.column(key));
    }
    for (int row = 0; row < rows.size(); row++) {
      keys.column(last).appendLong(number++);
    }
    Vector[] all = new Vector[rows.width() + keys.width()];
    Arrays.setAll(all, at -> at < rows.width() ? rows.column(at) : keys.column(at - rows.width()));
    return new Batch(all, rows.size());
  }

  private void compute(Transform transform, Batch rows, Vector out) {
    Vector values = rows.column(transform.column());
    for (int row = 0; row < rows.size(); row++) {
      try {
        transform.append(values, row, out);
      } catch (ArithmeticException e) {
        throw new BadInputException(
            "The value %s in column %s is beyond the range of the partitions of %s."
                .formatted(
                    values.get(row), layout.columns().name(transform.column()), layout.table()),
            e);
      }
    }
  }

  @Override
  public String place(int row) {
    return input.place(row);
  }

  @Override
  public void save(StateWriter out) throws IOException {
    out.writeLong(number);
  }
}
