package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import org.jspecify.annotations.Nullable;

/** Adds a column with the result of a partial state that each row has. */
public final class StateResult implements Operator {
  /** The state starts at this column. The aggregation's type must hold any result. */
  public record Spec(Aggregation aggregation, int column) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) {
      return new StateResult(this, input);
    }
  }

  private final Spec spec;
  private final Operator input;
  private final Selection all = new Selection();
  private final Vector results;

  private StateResult(Spec spec, Operator input) {
    this.spec = spec;
    this.input = input;
    this.results = new Vector(spec.aggregation().type());
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = input.next(wanted);
    if (batch == null || batch.size() == 0) {
      return batch;
    }
    all.selectRange(0, batch.size());
    Accumulator accumulator = Accumulator.of(spec.aggregation());
    accumulator.grow(batch.size());
    accumulator.merge(all.rows(), batch.size(), batch, spec.column());
    results.clear();
    accumulator.writePlainResults(all, results);
    for (int row = results.size(); row < batch.size(); row++) {
      accumulator.writeResult(row, results);
    }
    return batch.with(results);
  }

  @Override
  public long expectedGroups() {
    return input.expectedGroups();
  }

  @Override
  public String place(int row) {
    return input.place(row);
  }
}
