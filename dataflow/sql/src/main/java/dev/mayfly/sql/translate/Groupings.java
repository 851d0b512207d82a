package dev.mayfly.sql.translate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.aggregate.Aggregates;
import dev.mayfly.sql.aggregate.GroupingPlan;
import dev.mayfly.sql.aggregate.GroupingSets;
import dev.mayfly.sql.aggregate.Ordering;
import dev.mayfly.sql.aggregate.SqlAggregate;
import dev.mayfly.sql.aggregate.TrinoAggregates;
import dev.mayfly.sql.calcite.Grouped;
import dev.mayfly.sql.calcite.OpaqueAggregate;
import dev.mayfly.sql.calcite.Refusals;
import dev.mayfly.sql.subquery.OuterColumns;
import dev.mayfly.sql.subquery.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.jspecify.annotations.Nullable;

/** Translates GROUP BY. */
final class Groupings {

  private Groupings() {}

  static Plan translate(Aggregate node, Plan projected, Dialect dialect) {
    Plan input = Relations.source(projected);
    List<Expr> columns = Relations.row(projected);
    List<Integer> keyColumns = node.getGroupSet().asList();
    List<Expr> keys = keyColumns.stream().map(columns::get).toList();
    List<Aggregates.Call> calls =
        node.getAggCallList().stream()
            .filter(call -> !isGrouping(call))
            .map(call -> aggregate(call, columns, dialect))
            .toList();
    List<SqlAggregate> measures =
        calls.stream().flatMap(call -> call.measures().stream()).distinct().toList();
    List<Set<Integer>> sets =
        (node instanceof Grouped grouped ? grouped.sets() : node.getGroupSets())
            .stream()
                .map(
                    set ->
                        set.asList().stream().map(keyColumns::indexOf).collect(Collectors.toSet()))
                .toList();
    List<SqlAggregate> planned = measures.stream().map(SqlAggregate::plainIfPossible).toList();
    GroupingSets several = sets.size() > 1 ? new GroupingSets(input, keys, sets, planned) : null;
    Plan plan = several == null ? GroupingPlan.of(input, keys, planned) : several.plan();
    List<Expr> results = Relations.columns(plan);
    List<Expr> outputs = new ArrayList<>(results.subList(0, keys.size()));
    int next = 0;
    for (AggregateCall call : node.getAggCallList()) {
      outputs.add(
          isGrouping(call)
              ? grouping(call, keyColumns, several, dialect)
              : calls
                  .get(next++)
                  .result(
                      measure ->
                          results.get(
                              results.size() - measures.size() + measures.indexOf(measure))));
    }
    return Relations.project(plan, outputs);
  }

  private static boolean isGrouping(AggregateCall call) {
    return ((OpaqueAggregate) call.getAggregation()).function().equals("grouping");
  }

  /** One bit for each argument, which is set if the row's group has no such key. */
  private static Expr grouping(
      AggregateCall call, List<Integer> keyColumns, @Nullable GroupingSets sets, Dialect dialect) {
    Expr bits = Exprs.literal(0L);
    for (int column : call.getArgList()) {
      if (!keyColumns.contains(column)) {
        throw Refusals.at(call.getParserPosition(), "GROUPING takes only keys of the GROUP BY");
      }
      Expr isKey = sets == null ? Exprs.TRUE : sets.hasKey(keyColumns.indexOf(column));
      bits =
          Scalars.apply(
              "+",
              Scalars.apply("*", bits, Exprs.literal(2)),
              Exprs.cast(new Expr.Not(isKey), Type.INTEGER));
    }
    return dialect == Dialect.TRINO && call.getArgList().size() < Integer.SIZE
        ? Exprs.cast(bits, Type.INTEGER)
        : bits;
  }

  private static Aggregates.Call aggregate(
      AggregateCall call, List<Expr> columns, Dialect dialect) {
    OpaqueAggregate function = (OpaqueAggregate) call.getAggregation();
    List<Expr> operands = call.getArgList().stream().map(columns::get).toList();
    if (operands.stream().anyMatch(OuterColumns::anyIn) && Exprs.columns(operands).isEmpty()) {
      throw Refusals.at(
          call.getParserPosition(),
          "An aggregate of only the outer query's columns is not supported");
    }
    int count = operands.size() - function.order().size();
    return Refusals.locating(
        call.getParserPosition(),
        "In " + function.function().toUpperCase(Locale.ROOT) + ": ",
        () ->
            Aggregates.apply(
                dialect == Dialect.TRINO
                    ? TrinoAggregates.meaningOf(function.function())
                    : function.function(),
                operands.subList(0, count),
                Ordering.of(operands.subList(count, operands.size()), function.order()),
                call.isDistinct()));
  }
}
