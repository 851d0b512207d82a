package dev.mayfly.tables.write;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as data files, one at a time. The rows of a partition must follow one another. A
 * checkpoint has to end an open file, so each file's first rows are held back as state.
 */
public final class DataFileSink implements Sink {
  private static final long MOST_HELD_BYTES = 8 << 20;

  /** A scan makes a request or more for each row group. */
  private static final long GROUP_BYTES = 32 << 20;

  /**
   * What the planner ships.
   *
   * @param rows the table's types and any others, before they are arranged
   */
  public record Spec(FileLayout layout, List<Type> rows) implements Sink.Spec {
    @Override
    public Sink open(Setup setup) throws IOException {
      return new DataFileSink(this, setup);
    }
  }

  private final FileLayout layout;
  private final Setup setup;
  private final int[] keyColumns;

  /** Those from {@link #next} on have yet to be written. */
  private Batch held;

  private Batch spare;
  private int next;

  /** The open file's partition values. */
  private final Batch key;

  private @Nullable DataFileWriter file;

  private DataFileSink(Spec spec, Setup setup) throws IOException {
    this.layout = spec.layout();
    this.setup = setup;
    int first = spec.rows().size();
    keyColumns = IntStream.range(first, first + layout.partitioning().size()).toArray();
    held = setup.rows(layout.arranged(spec.rows()));
    spare = held.emptyCopy();
    key = held.select(keyColumns).emptyCopy();
  }

  @Override
  public void add(Batch rows) throws IOException {
    refuseNulls(rows);
    if (file != null && next == held.size() && hasKey(rows, rows.size() - 1)) {
      write(rows);
    } else {
      held.appendRange(rows, 0, rows.size());
    }
  }

  private void refuseNulls(Batch rows) {
    for (int column = 0; column < layout.fields().size(); column++) {
      boolean[] nulls = layout.fields().get(column).required() ? rows.column(column).nulls() : null;
      for (int row = 0; nulls != null && row < rows.size(); row++) {
        if (nulls[row]) {
          throw new BadInputException(
              Reason.CONSTRAINT_VIOLATION.because(
                  "Column %s of %s is NOT NULL, but a row has a null there."
                      .formatted(layout.columns().name(column), layout.table())));
        }
      }
    }
  }

  @Override
  public boolean prepare() throws IOException {
    return !writeSomeHeldRows(Math.min(MOST_HELD_BYTES, setup.memory() / 4));
  }

  @Override
  public boolean finish() throws IOException {
    if (writeSomeHeldRows(-1)) {
      return false;
    }
    endFile();
    return true;
  }

  /** Returns false if all that is left is up to so many bytes that would start one more file. */
  private boolean writeSomeHeldRows(long mayHold) throws IOException {
    if (next == held.size()) {
      held.clear();
      next = 0;
      return false;
    }
    if (file == null || !hasKey(held, next)) {
      endFile();
      key.clear();
      key.appendRange(held.select(keyColumns), next, next + 1);
      if (hasKey(held, held.size() - 1) && unwritten().usedBytes() <= mayHold) {
        return false;
      }
    }
    int end = next + 1;
    while (end < Math.min(held.size(), next + Batch.ROWS) && hasKey(held, end)) {
      end++;
    }
    spare.clear();
    spare.appendRange(held, next, end);
    next = end;
    write(spare);
    return true;
  }

  /** Drops the held rows that have been written. */
  private Batch unwritten() {
    if (next > 0) {
      Batch old = held;
      held = spare;
      held.clear();
      held.appendRange(old, next, old.size());
      spare = old;
      next = 0;
    }
    return held;
  }

  private boolean hasKey(Batch rows, int row) {
    for (int index = 0; index < keyColumns.length; index++) {
      Vector own = rows.column(keyColumns[index]);
      Vector wanted = key.column(index);
      if (own.isNull(row) != wanted.isNull(0) || Comparing.compare(own, row, wanted, 0) != 0) {
        return false;
      }
    }
    return true;
  }

  private void write(Batch rows) throws IOException {
    if (file == null) {
      file =
          new DataFileWriter(layout, key, setup.context(), Math.min(GROUP_BYTES, setup.heap() / 2));
    }
    file.write(rows);
    if (file.isFull()) {
      endFile();
    }
  }

  private void endFile() throws IOException {
    if (file != null) {
      file.finish();
      file = null;
    }
  }

  @Override
  public void save(StateWriter out) throws IOException {
    endFile();
    out.writeRows(held, next);
  }
}
