package dev.mayfly.operators.row;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.RowFunction;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.io.IOException;
import java.util.function.Consumer;

/** Runs a user's map, filter or flatMap. */
public final class FlatMap extends UserCode {
  /** What the planner ships. */
  public record Spec(RowFunction function, Schema from, Schema to) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new FlatMap(this, input, setup);
    }
  }

  private final RowFunction function;

  private FlatMap(Spec spec, Operator input, Setup setup) throws IOException {
    super(input, spec.from(), spec.to(), setup);
    this.function = spec.function();
  }

  @Override
  void accept(Row row, Consumer<Row> emit) throws Exception {
    function.apply(row, emit);
  }
}
