package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the rows whose last column is true, and writes the others to an exchange of their own.
 * Those segments are committed with the task's others, and {@link Contents#isDiverted} tells them
 * apart.
 */
public final class Diversion implements Operator {
  /** The writer's columns are the first of the input's, and are also those that are passed on. */
  public record Spec(ExchangeWriter.Spec writer) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new Diversion(writer, input, setup);
    }

    @Override
    public boolean needsMemory() {
      return true;
    }
  }

  private final Operator input;
  private final Sink writer;
  private final int[] columns;
  private final Selection chosen = new Selection();
  private final Batch diverted;
  private final Batch passed;

  private Diversion(ExchangeWriter.Spec spec, Operator input, Setup setup) throws IOException {
    this.input = input;
    this.writer = new ExchangeWriter(spec, setup, Contents.DIVERTED);
    this.columns = IntStream.range(0, spec.types().size()).toArray();
    this.diverted = new Batch(spec.types());
    this.passed = new Batch(spec.types());
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = input.next(wanted);
    if (batch == null) {
      return writer.finish() ? null : NOTHING;
    }
    if (batch.size() == 0) {
      return batch;
    }
    long[] marks = batch.column(batch.width() - 1).longs();
    Batch rows = batch.select(columns);
    chosen.selectWhere(marks, 0, batch.size());
    if (chosen.size() > 0) {
      writer.add(chosen.copy(rows, diverted));
    }
    chosen.selectWhere(marks, 1, batch.size());
    return chosen.copy(rows, passed);
  }

  @Override
  public String place(int row) {
    return input.place(chosen.rows()[row]);
  }

  @Override
  public @Nullable String file() {
    return input.file();
  }

  @Override
  public void save(StateWriter out) throws IOException {
    writer.save(out);
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
