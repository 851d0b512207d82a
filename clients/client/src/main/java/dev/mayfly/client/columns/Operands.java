package dev.mayfly.client.columns;

import static dev.mayfly.protocol.Passage.COMBINED;
import static dev.mayfly.protocol.Passage.COMPUTED;
import static dev.mayfly.protocol.Passage.EXTREME;
import static dev.mayfly.protocol.Passage.UNTOUCHED;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.protocol.Passage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** What an expression does with each column that it reads. */
final class Operands {
  /** A value that always counts in one place does so in the whole. */
  private static final BinaryOperator<Passage> SUREST =
      BinaryOperator.minBy(Comparator.comparingInt(Passage::bits));

  private Operands() {}

  /** By the column's index. */
  static Map<Integer, Passage> of(Expr expr) {
    List<Map<Integer, Passage>> parts = Exprs.children(expr).stream().map(Operands::of).toList();
    return switch (expr) {
      case Expr.Column column -> Map.of(column.index(), UNTOUCHED);
      case Expr.Cast _ -> parts.getFirst();
      case Expr.Arithmetic _ -> all(parts, COMBINED);
      case Expr.Logic _ -> all(parts, EXTREME);
      case Expr.Case _ -> ofCase(parts);
      case Expr.Call call -> ofCall(call.name(), parts);
      default -> all(parts, COMPUTED);
    };
  }

  /** The parts are the condition and the two branches. */
  private static Map<Integer, Passage> ofCase(List<Map<Integer, Passage>> parts) {
    Map<Integer, Passage> columns = all(parts, COMPUTED);
    parts
        .get(1)
        .forEach(
            (column, one) ->
                columns.put(column, one.then(parts.get(2).getOrDefault(column, COMPUTED))));
    return columns;
  }

  private static Map<Integer, Passage> ofCall(String name, List<Map<Integer, Passage>> parts) {
    boolean hasOneOperand = parts.stream().filter(part -> !part.isEmpty()).count() == 1;
    return switch (name) {
      case "greatest", "least" -> all(parts, EXTREME);
      case "||" -> all(parts, COMBINED);
      case "coalesce" -> {
        Map<Integer, Passage> columns = all(parts, COMPUTED);
        columns.putAll(all(parts.subList(0, 1), hasOneOperand ? UNTOUCHED : COMBINED));
        yield columns;
      }
      default -> all(parts, hasOneOperand ? COMBINED : COMPUTED);
    };
  }

  private static Map<Integer, Passage> all(List<Map<Integer, Passage>> parts, Passage step) {
    Map<Integer, Passage> columns = new HashMap<>();
    parts.forEach(
        part -> part.forEach((column, way) -> columns.merge(column, way.then(step), SUREST)));
    return columns;
  }
}
