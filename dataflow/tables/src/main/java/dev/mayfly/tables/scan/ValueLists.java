package dev.mayfly.tables.scan;

import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Comparing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns each long IN list of a condition into a tree of ranges with the same value. Iceberg's
 * library tries a filter on each file from left to right, which then amounts to a binary search.
 */
final class ValueLists {
  private static final int MOST_TRIED_IN_TURN = 32;

  private record Listed(Expr.Literal constant, Vector value) {
    static Listed of(Expr.Literal constant) {
      Vector value = new Vector(constant.type());
      value.append(constant.value());
      return new Listed(constant, value);
    }
  }

  private ValueLists() {}

  static Expr searched(Expr condition) {
    if (!(condition instanceof Expr.Logic logic) || logic.connective() != Expr.Connective.OR) {
      return Exprs.mapChildren(condition, ValueLists::searched);
    }
    Map<Expr, List<Listed>> lists = new LinkedHashMap<>();
    List<Expr> operands = new ArrayList<>();
    for (Expr operand : logic.operands()) {
      if (operand instanceof Expr.Compare(var kind, Expr term, Expr.Literal constant)
          && kind == Expr.Comparison.EQUAL
          && constant.value() != null
          && !term.type().isNested()) {
        lists.computeIfAbsent(term, _ -> new ArrayList<>()).add(Listed.of(constant));
      } else {
        operands.add(searched(operand));
      }
    }
    lists.forEach(
        (term, values) -> {
          values.sort((one, other) -> Comparing.compare(one.value(), 0, other.value(), 0));
          operands.add(among(term, values));
        });
    return any(operands);
  }

  private static Expr among(Expr term, List<Listed> sorted) {
    if (sorted.size() <= MOST_TRIED_IN_TURN) {
      return any(
          sorted.stream()
              .<Expr>map(each -> new Expr.Compare(Expr.Comparison.EQUAL, term, each.constant()))
              .toList());
    }
    int half = sorted.size() / 2;
    return Exprs.and(
        List.of(
            new Expr.Compare(Expr.Comparison.GREATER_OR_EQUAL, term, sorted.getFirst().constant()),
            new Expr.Compare(Expr.Comparison.LESS_OR_EQUAL, term, sorted.getLast().constant()),
            any(
                List.of(
                    among(term, sorted.subList(0, half)),
                    among(term, sorted.subList(half, sorted.size()))))));
  }

  private static Expr any(List<Expr> operands) {
    return operands.size() == 1
        ? operands.getFirst()
        : new Expr.Logic(Expr.Connective.OR, operands);
  }
}
