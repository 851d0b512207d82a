package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sort or a grouping anew on each few thousand rows of an input that is in the order of some
 * keys, and cuts only between keys. So that step stays in the processor's cache, and spills only
 * for a key that is itself too large.
 */
public final class Clusters implements Operator {
  private static final int LEAST_ROWS = 4 * Batch.ROWS;

  /** The step must never need two rows together that differ in the {@code keys}. */
  public record Spec(List<Type> types, List<SortKey> keys, Operator.Spec step)
      implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws Exception {
      return new Clusters(this, input, setup);
    }

    @Override
    public boolean needsMemory() {
      return step.needsMemory();
    }
  }

  /** The step's input, which ends at a cut. */
  private final class Piece implements Operator {
    @Override
    public @Nullable Batch next(int wanted) throws Exception {
      return take(wanted);
    }

    @Override
    public String place(int row) {
      return "a window's rows";
    }
  }

  private final Spec spec;
  private final Operator input;
  private final Setup afresh;
  private final RowOrder order;
  private final Batch front;
  private Operator step;

  /** The rows after the cut. The input has ended if the piece has and there are none. */
  private Batch rest;

  private boolean pieceEnded;
  private long rows;

  private Clusters(Spec spec, Operator input, Setup setup) throws Exception {
    this.spec = spec;
    this.input = input;
    this.afresh = new Setup(setup.context(), null, setup.heap(), setup.memory(), setup.reloaders());
    this.order = new RowOrder(spec.keys());
    this.front = new Batch(spec.types());
    this.rest = setup.rows(spec.types());
    this.pieceEnded = setup.saved() != null && setup.saved().readBoolean();
    this.rows = setup.saved() == null ? 0 : setup.saved().readLong();
    this.step = spec.step().open(new Piece(), setup);
  }

  @Override
  public void save(StateWriter out) throws IOException {
    out.writeRows(rest, 0);
    out.writeBoolean(pieceEnded);
    out.writeLong(rows);
    step.save(out);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = step.next(wanted);
    if (batch != null || rest.size() == 0) {
      return batch;
    }
    step.close();
    step = spec.step().open(new Piece(), afresh);
    pieceEnded = false;
    rows = 0;
    return NOTHING;
  }

  private @Nullable Batch take(int wanted) throws Exception {
    if (pieceEnded) {
      return null;
    }
    Batch batch = rest.size() > 0 ? rest : input.next(wanted);
    if (rest.size() > 0) {
      rest = new Batch(spec.types());
    }
    pieceEnded = batch == null;
    if (batch == null || batch.size() == 0) {
      return batch;
    }
    rows += batch.size();
    int cut = rows < LEAST_ROWS ? 0 : lastKeyStart(batch);
    if (cut == 0) {
      return batch;
    }
    pieceEnded = true;
    rest.appendRange(batch, cut, batch.size());
    front.clear();
    front.appendRange(batch, 0, cut);
    return front;
  }

  private int lastKeyStart(Batch batch) {
    int last = batch.size() - 1;
    int row = order.compareKeys(batch, 0, batch, last) == 0 ? 0 : last;
    while (row > 0 && order.compareKeys(batch, row - 1, batch, last) == 0) {
      row--;
    }
    return row;
  }

  @Override
  public String place(int row) {
    return step.place(row);
  }

  @Override
  public void close() throws IOException {
    step.close();
  }
}
