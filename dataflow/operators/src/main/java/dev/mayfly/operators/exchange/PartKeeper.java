package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Passes rows on, and also writes them as the segments of an exchange that a later job will read.
 * It writes every row of its input, even if later steps stop asking for them.
 */
public final class PartKeeper implements Operator {
  /** How the key of an object ends if it only spares a later job some work. */
  public static final String SUFFIX = ".part";

  /** It takes no share of a task's memory, since its segments may as well be small. */
  private static final long MOST_MEMORY = 32 << 20;

  /** Its segments are those of the cut with this number. */
  public record Spec(int cut, ExchangeWriter.Spec writer) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      Setup own =
          new Setup(setup.context(), setup.saved(), Math.min(MOST_MEMORY, setup.memory() / 2));
      return new PartKeeper(input, new ExchangeWriter(writer, own, extension(cut)));
    }
  }

  private final Operator input;
  private final Sink writer;

  private PartKeeper(Operator input, Sink writer) {
    this.input = input;
    this.writer = writer;
  }

  /** How the keys of a cut's segments end. */
  public static String extension(int cut) {
    return "cut" + cut + SUFFIX;
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = input.next(wanted);
    if (batch == null) {
      return writer.finish() ? null : NOTHING;
    }
    if (batch.size() > 0) {
      writer.add(batch);
    }
    return batch;
  }

  @Override
  public boolean finishUnasked() throws Exception {
    return next(Batch.ROWS) != null;
  }

  @Override
  public long expectedGroups() {
    return input.expectedGroups();
  }

  @Override
  public String place(int row) {
    return input.place(row);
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
