package dev.mayfly.operators.row;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the rows for which a condition is true. */
public final class Filter implements Operator {
  /** What the planner ships. */
  public record Spec(Expr condition) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) {
      return new Filter(input, new Conjuncts(condition, input), Exprs.columns(List.of(condition)));
    }
  }

  private record Unfiltered(Vector text) implements Vector.Source {
    @Override
    public void appendTo(Vector out, int[] rows, int count) {
      out.appendRows(text, rows, 0, count);
    }

    @Override
    public boolean mayHaveNulls(int[] rows, int count) {
      return text.nulls() != null;
    }
  }

  private final Operator input;
  private final Conjuncts conjuncts;
  private final BitSet read;
  private final Selection kept = new Selection();
  private @Nullable Batch output;

  /** Whether the input applied the whole condition to the last batch. */
  private boolean keptAll;

  private Filter(Operator input, Conjuncts conjuncts, BitSet read) {
    this.read = read;
    this.input = input;
    this.conjuncts = conjuncts;
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    conjuncts.startBatch();
    Batch batch = input.next(wanted);
    if (batch == null || batch.size() == 0) {
      return batch;
    }
    Evaluator condition = conjuncts.rest();
    keptAll = condition == null;
    if (condition == null) {
      return batch;
    }
    kept.selectWhere(
        condition.evaluate(batch, row -> input.place(row, read)).longs(), 1, batch.size());
    if (kept.size() == batch.size()) {
      return batch;
    }
    if (output == null) {
      output = batch.emptyCopy();
    }
    for (int column = 0; column < batch.width(); column++) {
      keep(batch.column(column), output.column(column));
    }
    output.setSize(kept.size());
    return output;
  }

  /** Text is copied only once it is asked for, since the condition is often its only use. */
  private void keep(Vector given, Vector out) {
    if (given.isText() && given.source() == null) {
      out.pick(new Unfiltered(given), kept.rows(), kept.size());
    } else {
      out.pickRows(given, kept.rows(), kept.size());
    }
  }

  @Override
  public void offer(List<Integer> columns, RowTest test) {
    input.offer(columns, test);
  }

  @Override
  public String place(int row) {
    return input.place(keptAll ? row : kept.rows()[row]);
  }

  @Override
  public String place(int row, BitSet columns) {
    return input.place(keptAll ? row : kept.rows()[row], columns);
  }

  @Override
  public @Nullable String file() {
    return input.file();
  }
}
