package dev.mayfly.client.columns;

import static dev.mayfly.protocol.Passage.COMBINED;
import static dev.mayfly.protocol.Passage.COMPUTED;
import static dev.mayfly.protocol.Passage.EXPIRED;
import static dev.mayfly.protocol.Passage.EXTREME;
import static dev.mayfly.protocol.Passage.FILTERED;
import static dev.mayfly.protocol.Passage.SUMMARY;
import static dev.mayfly.protocol.Passage.TESTED;
import static dev.mayfly.protocol.Passage.UNITED;
import static dev.mayfly.protocol.Passage.UNKNOWN;
import static dev.mayfly.protocol.Passage.UNTOUCHED;
import static java.util.stream.Collectors.toSet;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.planner.Plans;
import dev.mayfly.protocol.ColumnRecords;
import dev.mayfly.protocol.Passage;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows the columns of a plan's tables to its result. */
final class Origins {
  /** A column with more ways may come from any column of their tables, which bounds the work. */
  private static final int MOST_WAYS = 16;

  /** One way from a column of the table at a location. */
  record Origin(String location, int column, Passage passage) {
    Origin then(Passage next) {
      return new Origin(location, column, passage.then(next));
    }

    Origin blurred() {
      return new Origin(location, ColumnRecords.ANY, passage.then(COMPUTED));
    }
  }

  /**
   * A step's column.
   *
   * @param isRelative whether it depends on other rows, as a rank or a join's partner does
   */
  private record Column(Set<Origin> origins, boolean isRelative) {
    static Column of(List<Column> parts) {
      Set<Origin> all = parts.stream().flatMap(part -> part.origins.stream()).collect(toSet());
      return new Column(
          all.size() > MOST_WAYS ? all.stream().map(Origin::blurred).collect(toSet()) : all,
          parts.stream().anyMatch(Column::isRelative));
    }

    Column then(Passage next) {
      return new Column(origins.stream().map(way -> way.then(next)).collect(toSet()), isRelative);
    }

    Column relative() {
      return new Column(origins, true);
    }
  }

  private final Set<String> locations;
  private final IdentityHashMap<Plan, List<Column>> done = new IdentityHashMap<>();

  private Origins(Set<String> locations) {
    this.locations = locations;
  }

  /** For each of the result's columns, its ways from the tables at these locations. */
  static List<Set<Origin>> of(Plan plan, Set<String> locations) {
    Origins origins = new Origins(locations);
    Plans.steps(plan).forEach(step -> origins.done.put(step, origins.follow(step)));
    return origins.columnsOf(plan).stream().map(Column::origins).toList();
  }

  private List<Column> columnsOf(Plan step) {
    return Objects.requireNonNull(done.get(step));
  }

  private List<Column> follow(Plan step) {
    return switch (step) {
      case Plan.Scan scan -> Plans.names(scan.schema()).stream().map(n -> read(scan, n)).toList();
      case Plan.Shared shared -> columnsOf(shared.input());
      case Plan.Project project ->
          project.exprs().stream().map(expr -> compute(expr, project.input())).toList();
      case Plan.Filter filter -> all(filter.input(), dropsBy(filter));
      case Plan.Sort sort -> all(sort.input(), sort.keepsAll() ? UNTOUCHED : TESTED);
      case Plan.UnionAll union ->
          IntStream.range(0, union.schema().size())
              .mapToObj(at -> union.inputs().stream().map(in -> columnsOf(in).get(at)).toList())
              .map(parts -> Column.of(parts).then(UNITED))
              .toList();
      case Plan.Aggregate group ->
          Stream.concat(
                  group.keys().stream().map(key -> compute(key, group.input())),
                  group.aggregations().stream().map(each -> aggregate(each, group.input())))
              .toList();
      case Plan.Join join -> join(join);
      case Plan.Window window ->
          Stream.concat(
                  columnsOf(window.input()).stream(),
                  window.calls().stream()
                      .map(call -> Column.of(argument(call, window.input())))
                      .map(column -> column.then(COMPUTED).relative()))
              .toList();
      case Plan.Values _, Plan.FlatMap _, Plan.Fold _, Plan.Unnest _ ->
          Collections.nCopies(step.schema().size(), anythingOf(Plans.inputs(step)));
    };
  }

  private Column read(Plan.Scan scan, String name) {
    Origin origin = new Origin(scan.location(), ColumnRecords.name(name), UNTOUCHED);
    return new Column(locations.contains(scan.location()) ? Set.of(origin) : Set.of(), false);
  }

  private List<Column> all(Plan input, Passage next) {
    return columnsOf(input).stream().map(column -> column.then(next)).toList();
  }

  private Column compute(Expr expr, Plan input) {
    return Column.of(
        Operands.of(expr).entrySet().stream()
            .map(operand -> columnsOf(input).get(operand.getKey()).then(operand.getValue()))
            .toList());
  }

  private Passage dropsBy(Plan.Filter filter) {
    if (compute(filter.condition(), filter.input()).isRelative()) {
      return TESTED;
    }
    return Exprs.conjuncts(filter.condition()).stream()
            .allMatch(each -> isLowerBound(each, filter.input()))
        ? EXPIRED
        : FILTERED;
  }

  private boolean isLowerBound(Expr condition, Plan input) {
    return condition instanceof Expr.Compare(Expr.Comparison how, Expr left, Expr right)
        && switch (how) {
          case GREATER, GREATER_OR_EQUAL -> isSameForAllRows(right, input);
          case LESS, LESS_OR_EQUAL -> isSameForAllRows(left, input);
          default -> false;
        };
  }

  private boolean isSameForAllRows(Expr expr, Plan input) {
    return compute(expr, input).origins().stream().allMatch(way -> way.passage().hasAny(SUMMARY));
  }

  private Column aggregate(Aggregation aggregation, Plan input) {
    Passage passage =
        switch (aggregation.function()) {
          case SUM -> COMBINED;
          case MIN, MAX -> EXTREME;
          default -> COMPUTED;
        };
    return compute(aggregation.argument(), input)
        .then(input.streamedScan().isPresent() ? passage.then(SUMMARY) : passage);
  }

  private List<Column> argument(WindowCall call, Plan input) {
    return switch (call) {
      case WindowCall.Pick pick -> List.of(columnsOf(input).get(pick.column()));
      case WindowCall.PickNotNull pick -> List.of(columnsOf(input).get(pick.column()));
      case WindowCall.Aggregate each -> List.of(compute(each.aggregation().argument(), input));
      default -> List.of();
    };
  }

  private List<Column> join(Plan.Join join) {
    // Such a join only sets a subquery's value beside each row.
    boolean isScalar =
        join.keys().isEmpty() && join.condition().equals(Exprs.TRUE) && isOneRow(join.right());
    boolean keepsLeft = isScalar || join.kind() == Plan.JoinKind.LEFT;
    List<Column> right = join.kind().yieldsRight() ? all(join.right(), TESTED) : List.of();
    return Stream.concat(
            all(join.left(), keepsLeft ? UNTOUCHED : TESTED).stream(),
            right.stream().map(column -> isScalar ? column : column.relative()))
        .toList();
  }

  private static boolean isOneRow(Plan plan) {
    return switch (plan) {
      case Plan.Aggregate group -> group.keys().isEmpty();
      case Plan.Project project -> isOneRow(project.input());
      case Plan.Shared shared -> isOneRow(shared.input());
      default -> false;
    };
  }

  private Column anythingOf(List<Plan> inputs) {
    return new Column(
        inputs.stream()
            .flatMap(input -> columnsOf(input).stream())
            .flatMap(column -> column.origins().stream())
            .map(way -> new Origin(way.location(), ColumnRecords.ANY, UNKNOWN))
            .collect(toSet()),
        false);
  }
}
