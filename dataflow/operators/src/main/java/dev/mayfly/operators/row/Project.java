package dev.mayfly.operators.row;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes columns. One that is merely passed on is not copied. Once a batch's results have proved
 * too long, it takes its input a few rows at a time.
 */
public final class Project implements Operator {
  /** What the planner ships. The types are the input's. */
  public record Spec(List<Type> types, List<Expr> exprs) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new Project(input, exprs, setup.rows(types));
    }
  }

  private static final int ALL = Integer.MAX_VALUE;

  private final Operator input;
  private final List<Evaluator> evaluators = new ArrayList<>();

  /** The column that is being computed. */
  private int computing;

  private final IntFunction<String> place = this::placeOfFailure;
  private final Attempts attempts = new Attempts(this::file);
  private final List<Expr> exprs;

  private Batch pending;

  /** Whether the pending rows are still the input's last batch, so that it can place them. */
  private boolean placeable;

  /** The last batch came from the pending rows in this range. */
  private int from;

  private int to;
  private int rowsAtOnce;

  private Project(Operator input, List<Expr> exprs, Batch saved) {
    this.input = input;
    this.exprs = exprs;
    this.pending = saved;
    this.rowsAtOnce = saved.size() == 0 ? ALL : 1;
    for (Expr expr : exprs) {
      evaluators.add(attempts.compile(expr));
    }
  }

  @Override
  public void save(StateWriter out) throws IOException {
    out.writeRows(pending, to);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (to == pending.size()) {
      pending = NOTHING;
      to = 0;
      Batch batch = input.next(wanted);
      if (batch == null || batch.size() == 0) {
        return batch;
      }
      pending = batch;
      placeable = true;
    }
    from = to;
    Batch rows = nextRows();
    try {
      Batch results = compute(rows);
      to += rows.size();
      if (rowsAtOnce != ALL) {
        rowsAtOnce = Math.min(2 * rowsAtOnce, Batch.rowsThatFit(results.usedBytes(), rows.size()));
      }
      return results;
    } catch (ArithmeticException tooLongTogether) {
      if (rows.size() == 1) {
        throw tooLongTogether;
      }
      rowsAtOnce = 1;
      return NOTHING;
    }
  }

  private Batch nextRows() {
    if (from == 0 && pending.size() <= rowsAtOnce) {
      return pending;
    }
    Batch some = pending.emptyCopy();
    some.appendRange(pending, from, from + Math.min(rowsAtOnce, pending.size() - from));
    return some;
  }

  private Batch compute(Batch rows) {
    attempts.run(rows);
    Vector[] columns = new Vector[evaluators.size()];
    for (int column = 0; column < columns.length; column++) {
      computing = column;
      columns[column] = evaluators.get(column).evaluate(rows, place);
    }
    return new Batch(columns, rows.size());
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
    return placeable ? input.place(from + row) : "the row " + pending.row(Schema.of(), from + row);
  }

  @Override
  public String place(int row, BitSet columns) {
    return placeable
        ? input.place(from + row, Exprs.columns(columns.stream().mapToObj(exprs::get).toList()))
        : place(row);
  }

  private String placeOfFailure(int row) {
    BitSet column = new BitSet();
    column.set(computing);
    return place(row, column);
  }

  @Override
  public @Nullable String file() {
    return placeable ? input.file() : null;
  }
}
