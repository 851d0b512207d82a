package dev.mayfly.operators.row;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Drops the rows of a view's stored parts that no longer count. */
public final class WantedParts implements Operator {
  /** Keeps the rows whose number in a column is one of the wanted. */
  public record Spec(List<Type> types, int column, BitSet wanted) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) {
      return new WantedParts(this, input);
    }
  }

  private final Spec spec;
  private final Operator input;
  private final Selection chosen = new Selection();
  private final Batch kept;

  private WantedParts(Spec spec, Operator input) {
    this.spec = spec;
    this.input = input;
    this.kept = new Batch(spec.types());
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = input.next(wanted);
    if (batch == null || batch.size() == 0) {
      return batch;
    }
    long[] numbers = batch.column(spec.column()).longs();
    chosen.clear(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      if (spec.wanted().get((int) numbers[row])) {
        chosen.add(row);
      }
    }
    return chosen.size() == batch.size() ? batch : chosen.copy(batch, kept);
  }

  @Override
  public long expectedGroups() {
    return input.expectedGroups();
  }

  @Override
  public String place(int row) {
    return input.place(chosen.rows()[row]);
  }
}
