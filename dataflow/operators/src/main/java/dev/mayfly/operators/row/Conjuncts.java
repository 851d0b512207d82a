package dev.mayfly.operators.row;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Offers the parts of a filter's condition to its input, and knows which are left to evaluate. */
final class Conjuncts {
  private final List<Part> parts = new ArrayList<>();

  /** The parts that the input has not applied to its batch. */
  private final BitSet open = new BitSet();

  private BitSet compiled = new BitSet();
  private @Nullable Evaluator rest;

  /** A part ends where a conjunct needs another column. Plain comparisons go first, as in AND. */
  Conjuncts(Expr condition, Operator input) {
    List<Expr> ordered = new ArrayList<>();
    int plain = 0;
    for (Expr conjunct : Exprs.conjuncts(condition)) {
      ordered.add(Comparing.isPlain(conjunct) ? plain++ : ordered.size(), conjunct);
    }
    for (Expr conjunct : ordered) {
      List<Integer> columns = Exprs.columns(List.of(conjunct)).stream().boxed().toList();
      if (parts.isEmpty() || !parts.getLast().columns.containsAll(columns)) {
        parts.add(new Part(parts.size(), columns));
        input.offer(columns, parts.getLast());
      }
      parts.getLast().conjuncts.add(conjunct);
    }
  }

  /** Comes before the input is asked for a batch. */
  void startBatch() {
    open.set(0, parts.size());
  }

  /** What the batch's rows have yet to meet, if anything. */
  @Nullable Evaluator rest() {
    if (open.isEmpty()) {
      return null;
    }
    if (!open.equals(compiled)) {
      List<Expr> left = new ArrayList<>();
      for (Part part : parts) {
        left.addAll(open.get(part.number) ? part.conjuncts : List.of());
      }
      rest = Evaluator.of(inTurn(left));
      compiled = (BitSet) open.clone();
    }
    return rest;
  }

  /** As in a chain of filters, no conjunct may see a row for which an earlier one was null. */
  private static Expr inTurn(List<Expr> conjuncts) {
    List<Expr> strict = new ArrayList<>();
    for (Expr conjunct : conjuncts) {
      strict.add(new Expr.Compare(Expr.Comparison.NOT_DISTINCT, conjunct, Exprs.TRUE));
    }
    return conjuncts.size() == 1 ? conjuncts.getFirst() : Exprs.and(strict);
  }

  private final class Part implements RowTest {
    private final int number;
    private final List<Integer> columns;
    private final List<Expr> conjuncts = new ArrayList<>();
    private final Selection kept = new Selection();
    private @Nullable Evaluator condition;
    private @Nullable Interval interval;

    Part(int number, List<Integer> columns) {
      this.number = number;
      this.columns = columns;
    }

    @Override
    public boolean isCheap() {
      return interval != null || onlyCompares(conjuncts);
    }

    private static boolean onlyCompares(List<Expr> conditions) {
      for (Expr each : conditions) {
        if (!(each instanceof Expr.Logic logic
            ? onlyCompares(logic.operands())
            : Comparing.isPlain(each))) {
          return false;
        }
      }
      return true;
    }

    @Override
    public @Nullable Chosen choose(Batch rows) {
      if (condition == null) {
        condition = Evaluator.of(Attempts.narrowed(inTurn(conjuncts), columns));
        interval = columns.size() == 1 ? Interval.of(conjuncts) : null;
      }
      if (interval != null && rows.column(0).highs() == null) {
        kept.clear(rows.size());
        open.clear(number);
        return new Chosen(
            rows.size(), kept.rows(), interval.select(rows.column(0), rows.size(), kept.rows()));
      }
      try {
        kept.selectWhere(condition.evaluate(rows).longs(), 1, rows.size());
      } catch (ArithmeticException e) {
        // The filter fails on that row and names it, unless it is deleted or another part drops it.
        return null;
      }
      open.clear(number);
      return new Chosen(rows.size(), kept.rows(), kept.size());
    }
  }
}
