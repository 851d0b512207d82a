package dev.mayfly.statements.plan;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.SqlException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * The one table of plain files in a load's query. Each row of the query must come from one of its
 * rows, whatever the others are, so that loads of any parts of its files add up to one of them all.
 */
final class LoadSource {
  private final Place place;
  private final Plan.Scan source;
  private final IdentityHashMap<Plan, Boolean> reading = new IdentityHashMap<>();

  private LoadSource(Plan query, Place place) {
    this.place = place;
    List<Plan.Scan> tables = new ArrayList<>();
    for (Plan step : Plans.steps(query)) {
      boolean isFiles = step instanceof Plan.Scan scan && scan.index() == null && tables.add(scan);
      List<Plan> inputs =
          step instanceof Plan.Shared shared ? List.of(shared.input()) : Plans.inputs(step);
      if (inputs.stream().filter(this::reads).count() > 1) {
        throw refusal("can read one external table of files, and only once");
      }
      reading.put(step, isFiles || inputs.stream().anyMatch(this::reads));
    }
    if (tables.isEmpty()) {
      throw refusal("must read an external table of plain files. For any other table, use INSERT");
    }
    source = tables.getFirst();
  }

  /**
   * Its scan, with the conditions on its own columns that every row of the query meets.
   *
   * @throws SqlException if the query is none that a load may have
   */
  static Plan.Scan of(Plan query, Place place) {
    var found = new LoadSource(query, place);
    // The planner moves no condition that may fail below a join, but it knows what a join implies.
    Stream<Expr> implied =
        Planner.scansOf(query).stream()
            .filter(scan -> scan.index() == null)
            .limit(1)
            .flatMap(scan -> scan.conditions().stream());
    return found.source.withConditions(
        Stream.concat(found.conditionsBelow(query, List.of()).stream(), implied)
            .distinct()
            .toList());
  }

  private boolean reads(Plan step) {
    return reading.getOrDefault(step, false);
  }

  private List<Expr> conditionsBelow(Plan step, List<Expr> above) {
    return switch (step) {
      case Plan.Scan scan ->
          above.stream().map(each -> Plans.renumber(each, scan.columns()::get)).toList();
      case Plan.Filter filter ->
          conditionsBelow(filter.input(), Plans.concat(above, Exprs.conjuncts(filter.condition())));
      case Plan.Project project ->
          conditionsBelow(
              project.input(),
              above.stream()
                  .flatMap(each -> Exprs.conjuncts(Exprs.inline(each, project.exprs())).stream())
                  .toList());
      case Plan.Unnest unnest ->
          conditionsBelow(unnest.input(), onlyOf(above, 1, unnest.input().schema().size()));
      case Plan.Sort sort when sort.keepsAll() -> conditionsBelow(sort.input(), above);
      case Plan.Join join -> belowJoin(join, above);
      case Plan.Sort _ ->
          throw refusal("can't have a LIMIT or an OFFSET, since it takes its files whole");
      case Plan.Aggregate _ ->
          throw refusal("can't group its source's rows, since it sees only the new ones");
      case Plan.Window _ ->
          throw refusal(
              "can't have a window over its source's rows, since it sees only the new ones");
      default ->
          throw refusal(
              "may only filter and reshape its source's rows, and join them to stored tables");
    };
  }

  private List<Expr> belowJoin(Plan.Join join, List<Expr> above) {
    int width = join.left().schema().size();
    boolean filters = join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.SEMI;
    List<Expr> all = filters ? Plans.concat(above, Exprs.conjuncts(join.condition())) : above;
    if (reads(join.left())) {
      return conditionsBelow(join.left(), onlyOf(all, 0, width));
    } else if (join.kind() != Plan.JoinKind.INNER) {
      throw refusal(
          "can't have its source in a subquery, or on the optional side of an outer join");
    }
    return conditionsBelow(
        join.right(),
        onlyOf(all, width, Integer.MAX_VALUE).stream()
            .map(each -> Plans.renumber(each, at -> at - width))
            .toList());
  }

  private static List<Expr> onlyOf(List<Expr> conditions, int from, int to) {
    return conditions.stream().filter(each -> Plans.readsOnly(each, from, to)).toList();
  }

  private SqlException refusal(String rule) {
    return place.error(SqlException.Code.NOT_SUPPORTED, "COPY INTO " + rule);
  }
}
