package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings the rows of each key together, with the keys in any order. Those of the first key that it
 * meets go straight on, and only the others are sorted. A large task mostly has just one key.
 */
public final class Gathering implements Operator {
  /** The sort's keys start with these. */
  public record Spec(List<SortKey> keys, Sort.Spec sort) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new Gathering(this, input, setup);
    }

    @Override
    public boolean needsMemory() {
      return true;
    }
  }

  /** The sort's input, which sets the first key's rows aside. */
  private final class Others implements Operator {
    @Override
    public @Nullable Batch next(int wanted) throws Exception {
      Batch batch = input.next(wanted);
      return batch == null || batch.size() == 0 ? batch : divide(batch);
    }

    @Override
    public String place(int row) {
      return input.place(others.rows()[row]);
    }
  }

  private final Operator input;
  private final RowOrder order;
  private final Operator sort;
  private final Selection passed = new Selection();
  private final Selection others = new Selection();
  private final Batch passedRows;
  private final Batch otherRows;

  /** One row of the first key, once there is any. */
  private final Batch first;

  /** The sort yields nothing in a step in which it takes rows, so these go on in that same step. */
  private @Nullable Batch aside;

  private Gathering(Spec spec, Operator input, Setup setup) throws IOException {
    this.input = input;
    this.order = new RowOrder(spec.keys());
    this.first = setup.rows(spec.sort().types());
    this.passedRows = first.emptyCopy();
    this.otherRows = first.emptyCopy();
    this.sort = spec.sort().open(new Others(), setup);
  }

  @Override
  public void save(StateWriter out) throws IOException {
    out.writeRows(first, 0);
    sort.save(out);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    aside = null;
    Batch sorted = sort.next(wanted);
    return aside == null ? sorted : aside;
  }

  private Batch divide(Batch batch) {
    if (first.size() == 0) {
      first.appendRange(batch, 0, 1);
    }
    passed.clear(batch.size());
    others.clear(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      (order.compareKeys(batch, row, first, 0) == 0 ? passed : others).add(row);
    }
    aside = others.size() == 0 ? batch : passed.copy(batch, passedRows);
    return passed.size() == 0 ? batch : others.copy(batch, otherRows);
  }

  @Override
  public String place(int row) {
    return aside == null ? sort.place(row) : input.place(passed.rows()[row]);
  }

  @Override
  public void close() throws IOException {
    sort.close();
  }
}
