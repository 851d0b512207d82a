package dev.mayfly.dataflow;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Folder;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import java.io.Serializable;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs a plan the slow and obvious way, on boxed rows, sharing no code with the operators. */
final class Reference {
  private final Map<String, List<Row>> tables;

  Reference(Map<String, List<Row>> tables) {
    this.tables = tables;
  }

  List<Row> run(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> tables.get(scan.location());
      case Plan.Values values -> values.rows();
      case Plan.Filter filter ->
          run(filter.input()).stream().filter(row -> holds(filter.condition(), row)).toList();
      case Plan.Project project ->
          run(project.input()).stream().map(row -> evaluateAll(project.exprs(), row)).toList();
      case Plan.UnionAll union ->
          union.inputs().stream().flatMap(input -> run(input).stream()).toList();
      case Plan.Sort sort ->
          run(sort.input()).stream()
              .sorted(order(sort.keys()))
              .skip(sort.offset())
              .limit(sort.limit())
              .toList();
      case Plan.Join join -> join(join);
      case Plan.Aggregate aggregate -> aggregate(aggregate);
      case Plan.FlatMap map -> flatMap(map);
      case Plan.Fold fold -> fold(fold, fold.folder());
      case Plan.Internal _ -> throw new IllegalArgumentException("only the planner adds those");
      case Plan.Window _, Plan.Unnest _, Plan.Shared _ ->
          throw new IllegalArgumentException("No dataflow has such a step");
    };
  }

  private List<Row> flatMap(Plan.FlatMap map) {
    List<Row> result = new ArrayList<>();
    try {
      for (Row row : run(map.input())) {
        map.function().apply(row, result::add);
      }
    } catch (Exception e) {
      throw new AssertionError(e);
    }
    return result;
  }

  private <S extends Serializable> List<Row> fold(Plan.Fold fold, Folder<S> folder) {
    Schema schema = fold.input().schema();
    List<Expr> keys = fold.keys().stream().map(key -> Exprs.column(schema, key)).toList();
    List<Row> result = new ArrayList<>();
    try {
      for (Map.Entry<Row, List<Row>> group : group(run(fold.input()), keys).entrySet()) {
        S state = folder.start(group.getKey());
        for (Row row : group.getValue().stream().sorted(order(fold.order())).toList()) {
          state = folder.add(state, row, result::add);
        }
        folder.finish(group.getKey(), state, result::add);
      }
    } catch (Exception e) {
      throw new AssertionError(e);
    }
    return result;
  }

  private List<Row> join(Plan.Join join) {
    Map<Row, List<Row>> byKey =
        group(run(join.right()), join.keys().stream().map(Plan.JoinKey::right).toList());
    Row padding = Row.of(new Object[join.right().schema().size()]);
    List<Row> result = new ArrayList<>();
    for (Row left : run(join.left())) {
      boolean joinable =
          join.keys().stream()
              .allMatch(key -> key.nullSafe() || evaluate(key.left(), left) != null);
      Row key = evaluateAll(join.keys().stream().map(Plan.JoinKey::left).toList(), left);
      List<Row> matches =
          byKey.getOrDefault(key, List.of()).stream()
              .map(right -> concat(left, right))
              .filter(pair -> joinable && holds(join.condition(), pair))
              .toList();
      result.addAll(
          switch (join.kind()) {
            case INNER -> matches;
            case LEFT -> matches.isEmpty() ? List.of(concat(left, padding)) : matches;
            case SEMI -> matches.isEmpty() ? List.of() : List.of(left);
            case ANTI -> matches.isEmpty() ? List.of(left) : List.of();
          });
    }
    return result;
  }

  private List<Row> aggregate(Plan.Aggregate aggregate) {
    Map<Row, List<Row>> groups = group(run(aggregate.input()), aggregate.keys());
    if (aggregate.keys().isEmpty()) {
      groups.putIfAbsent(Row.of(), List.of());
    }
    List<Row> result = new ArrayList<>();
    groups.forEach(
        (key, rows) ->
            result.add(
                concat(
                    key,
                    Row.of(
                        aggregate.aggregations().stream()
                            .map(each -> measure(each, rows))
                            .toArray()))));
    return result;
  }

  private static Object measure(Aggregation aggregation, List<Row> rows) {
    List<Object> values =
        rows.stream()
            .map(row -> evaluate(aggregation.argument(), row))
            .filter(Objects::nonNull)
            .toList();
    if (values.isEmpty() && aggregation.function() != Aggregation.Function.COUNT) {
      return null;
    }
    return switch (aggregation.function()) {
      case VAR_POP,
          VAR_SAMP,
          APPROX_COUNT_DISTINCT,
          COUNT_LOW_BITS,
          PERCENTILE,
          UNROUNDED_SUM,
          BITWISE_OR,
          GREATEST_FEW,
          LEAST_FEW ->
          throw new IllegalArgumentException("Only SQL has " + aggregation.function());
      case COUNT -> (long) values.size();
      case MIN -> Collections.min(values, Reference::compare);
      case MAX -> Collections.max(values, Reference::compare);
      case SUM -> convert(sum(values), aggregation.type());
      case AVG ->
          convert(
              sum(values)
                  .divide(
                      new BigDecimal(values.size()),
                      new MathContext(
                          aggregation.type().isExact() ? 100 : 34, RoundingMode.HALF_EVEN)),
              aggregation.type());
    };
  }

  private static BigDecimal sum(List<Object> values) {
    return values.stream().map(Reference::exact).reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static Map<Row, List<Row>> group(List<Row> rows, List<Expr> keys) {
    return rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> evaluateAll(keys, row), HashMap::new, Collectors.toList()));
  }

  private static Comparator<Row> order(List<SortKey> keys) {
    Comparator<Row> order = (_, _) -> 0;
    for (SortKey key : keys) {
      Comparator<Object> values = key.descending() ? (a, b) -> compare(b, a) : Reference::compare;
      order =
          order.thenComparing(
              row -> row.get(key.column()),
              key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
    }
    return order.thenComparing(
        row -> row.values().toArray(),
        (a, b) -> Arrays.compare(a, b, Comparator.nullsLast(Reference::compare)));
  }

  private static Row concat(Row left, Row right) {
    return Row.of(Stream.concat(left.values().stream(), right.values().stream()).toArray());
  }

  private static Row evaluateAll(List<Expr> exprs, Row row) {
    return Row.of(exprs.stream().map(expr -> evaluate(expr, row)).toArray());
  }

  private static boolean holds(Expr condition, Row row) {
    return Boolean.TRUE.equals(evaluate(condition, row));
  }

  private static Object evaluate(Expr expr, Row row) {
    return switch (expr) {
      case Expr.Column column -> row.get(column.index());
      case Expr.Literal literal -> literal.value();
      case Expr.IsNull test -> evaluate(test.operand(), row) == null;
      case Expr.Not not -> evaluate(not.operand(), row) instanceof Boolean value ? !value : null;
      case Expr.Case choice ->
          evaluate(holds(choice.condition(), row) ? choice.then() : choice.otherwise(), row);
      case Expr.Cast cast ->
          evaluate(cast.operand(), row) instanceof Number value
              ? convert(exact(value), cast.type())
              : null;
      case Expr.Logic logic -> {
        List<Object> values = evaluateAll(logic.operands(), row).values();
        Boolean decisive = logic.connective() == Expr.Connective.OR;
        yield values.contains(decisive)
            ? decisive
            : values.contains(null) ? null : (Object) !decisive;
      }
      case Expr.Compare test ->
          compare(test.comparison(), evaluate(test.left(), row), evaluate(test.right(), row));
      case Expr.Arithmetic math ->
          calculate(math, evaluate(math.left(), row), evaluate(math.right(), row));
      case Expr.Call _, Expr.Lambda _ -> throw new AssertionError(expr);
    };
  }

  private static Object calculate(Expr.Arithmetic math, Object first, Object second) {
    if (first == null || second == null) {
      return null;
    }
    BigDecimal left = exact(first);
    BigDecimal right = exact(second);
    return convert(
        switch (math.operator()) {
          case ADD -> left.add(right);
          case SUBTRACT -> left.subtract(right);
          case MULTIPLY -> left.multiply(right);
          case MODULO -> left.remainder(right);
          case DIVIDE ->
              math.type().isIntegral()
                  ? left.divideToIntegralValue(right)
                  : left.divide(right, new MathContext(100));
        },
        math.type());
  }

  private static Object compare(Expr.Comparison comparison, Object left, Object right) {
    if (left == null || right == null) {
      return comparison == Expr.Comparison.NOT_DISTINCT ? left == null && right == null : null;
    }
    int order = compare(left, right);
    return switch (comparison) {
      case EQUAL, NOT_DISTINCT -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }

  private static int compare(Object left, Object right) {
    return switch (left) {
      case String text ->
          Arrays.compare(text.codePoints().toArray(), ((String) right).codePoints().toArray());
      case Boolean flag -> flag.compareTo((Boolean) right);
      case Double number -> number.compareTo((Double) right);
      default -> exact(left).compareTo(exact(right));
    };
  }

  private static BigDecimal exact(Object number) {
    return switch (number) {
      case BigDecimal decimal -> decimal;
      case Double binary -> new BigDecimal(binary);
      default -> BigDecimal.valueOf(((Number) number).longValue());
    };
  }

  private static Object convert(BigDecimal value, Type type) {
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    return switch (type.kind()) {
      case DOUBLE -> Double.valueOf(value.doubleValue());
      case INTEGER -> Integer.valueOf(rounded.intValueExact());
      case BIGINT -> Long.valueOf(rounded.longValueExact());
      default -> {
        if (rounded.precision() > type.precision()) {
          throw new ArithmeticException("overflow");
        }
        yield rounded;
      }
    };
  }
}
