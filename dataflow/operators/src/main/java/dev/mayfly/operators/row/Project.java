package dev.mayfly.operators.row;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Computes columns. One that is merely passed on is not copied. */
public final class Project implements Operator {
  /** What the planner ships. */
  public record Spec(List<Expr> exprs) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) {
      return new Project(input, exprs);
    }
  }

  private final Operator input;
  private final List<Evaluator> evaluators = new ArrayList<>();
  private final IntFunction<String> place;
  private final Attempts attempts;
  private final List<Expr> exprs;

  private Project(Operator input, List<Expr> exprs) {
    this.input = input;
    this.exprs = exprs;
    this.place = input::place;
    this.attempts = new Attempts(input::file);
    for (Expr expr : exprs) {
      evaluators.add(attempts.compile(expr));
    }
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = input.next(wanted);
    if (batch == null || batch.size() == 0) {
      return batch;
    }
    attempts.run(batch);
    Vector[] columns = new Vector[evaluators.size()];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = evaluators.get(column).evaluate(batch, place);
    }
    return new Batch(columns, batch.size());
  }

  /** Passes a test on only if it computes nothing, since a dropped row might hide a failure. */
  @Override
  public void offer(List<Integer> columns, RowTest test) {
    if (exprs.stream().allMatch(Expr.Column.class::isInstance)) {
      input.offer(
          columns.stream().map(each -> ((Expr.Column) exprs.get(each)).index()).toList(), test);
    }
  }

  @Override
  public String place(int row) {
    return input.place(row);
  }

  @Override
  public @Nullable String file() {
    return input.file();
  }
}
