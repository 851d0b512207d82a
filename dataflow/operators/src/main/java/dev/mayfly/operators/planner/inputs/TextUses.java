package dev.mayfly.operators.planner.inputs;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.formats.TextUse;
import dev.mayfly.operators.expression.AnyValue;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.function.GenericFunctions;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Follows each VARCHAR column through a plan, and tells its table's scans of any {@link TextUse}.
 */
public final class TextUses {

  /**
   * A stored column.
   *
   * @param isBeingPicked whether its order here only serves to choose one of its values
   */
  private record Origin(String location, String column, boolean isBeingPicked) {}

  /** For each column of a step, the stored columns whose values it may have. */
  private final IdentityHashMap<Plan, List<Set<Origin>>> known = new IdentityHashMap<>();

  /** By location. */
  private final Map<String, Map<String, String>> options = new HashMap<>();

  private TextUses() {}

  public static Plan apply(Plan plan) {
    TextUses uses = new TextUses();
    Plans.steps(plan).forEach(step -> uses.known.put(step, uses.follow(step)));
    return uses.options.isEmpty() ? plan : Plans.byPieces(plan, uses::tellScans);
  }

  private Plan tellScans(Plan plan) {
    if (!(plan instanceof Plan.Scan scan) || ScanOptions.fieldIds(scan) != null) {
      return Plans.mapInputs(plan, this::tellScans);
    }
    Map<String, String> all = new HashMap<>(scan.options());
    all.putAll(options.getOrDefault(scan.location(), Map.of()));
    return new Plan.Scan(
        scan.location(),
        scan.table(),
        all,
        scan.columns(),
        scan.conditions(),
        scan.jsonPaths(),
        scan.index());
  }

  private List<Set<Origin>> follow(Plan step) {
    List<List<Set<Origin>>> inputs =
        (step instanceof Plan.Shared shared ? List.of(shared.input()) : Plans.inputs(step))
            .stream().map(input -> Objects.requireNonNull(known.get(input))).toList();
    List<Set<Origin>> in = inputs.stream().flatMap(List::stream).toList();
    return switch (step) {
      case Plan.Scan scan ->
          scan.schema().columns().stream()
              .map(
                  column ->
                      column.type().equals(Type.VARCHAR)
                          ? Set.of(new Origin(scan.location(), column.name(), false))
                          : Set.<Origin>of())
              .toList();
      case Plan.Values _, Plan.FlatMap _, Plan.Fold _, Plan.Internal _ ->
          Collections.nCopies(step.schema().size(), Set.of());
      case Plan.Shared _ -> in;
      case Plan.Project project -> follow(project.exprs(), in);
      case Plan.Filter filter -> {
        follow(filter.condition(), in);
        yield in;
      }
      case Plan.Join join -> {
        follow(join.condition(), in);
        for (Plan.JoinKey key : join.keys()) {
          follow(key.left(), inputs.getFirst());
          follow(key.right(), inputs.getLast());
        }
        yield join.kind().yieldsRight() ? in : inputs.getFirst();
      }
      case Plan.UnionAll _ ->
          IntStream.range(0, inputs.getFirst().size())
              .mapToObj(at -> union(inputs.stream().map(input -> input.get(at)).toList()))
              .toList();
      case Plan.Aggregate aggregate ->
          Plans.concat(
              follow(aggregate.keys(), in),
              aggregate.aggregations().stream().map(each -> follow(each, in)).toList());
      case Plan.Sort sort -> {
        noteOrder(sort.keys(), in);
        yield in;
      }
      case Plan.Window window -> {
        noteOrder(window.order(), in);
        yield Plans.concat(in, window.calls().stream().map(call -> follow(call, in)).toList());
      }
      case Plan.Unnest _ ->
          IntStream.rangeClosed(0, in.size())
              .mapToObj(at -> at == 0 || at == in.size() ? Set.<Origin>of() : in.get(at))
              .toList();
    };
  }

  private Set<Origin> follow(WindowCall call, List<Set<Origin>> in) {
    return switch (call) {
      case WindowCall.Pick pick -> in.get(pick.column());
      case WindowCall.PickNotNull pick -> in.get(pick.column());
      case WindowCall.Aggregate aggregate -> follow(aggregate.aggregation(), in);
      default -> Set.of();
    };
  }

  private Set<Origin> follow(Aggregation aggregation, List<Set<Origin>> in) {
    Set<Origin> values = follow(aggregation.argument(), in);
    if (!aggregation.type().equals(Type.VARCHAR)) {
      return Set.of();
    }
    note(TextUse.ORDER, aggregation.function().name(), values);
    return values;
  }

  private List<Set<Origin>> follow(List<Expr> exprs, List<Set<Origin>> in) {
    return exprs.stream().map(expr -> follow(expr, in)).toList();
  }

  private Set<Origin> follow(Expr expr, List<Set<Origin>> in) {
    List<Set<Origin>> operands = follow(Exprs.children(expr), in);
    Set<Origin> all = union(operands);
    if (expr instanceof Expr.Column column) {
      return in.get(column.index());
    } else if (expr instanceof Expr.Compare compare && Comparing.orders(compare.comparison())) {
      note(TextUse.ORDER, "a comparison", all);
    } else if (expr instanceof Expr.Call call) {
      for (int at = 0; at < operands.size(); at++) {
        if (call.arguments().get(at) instanceof Expr.Lambda(List<Type> parameters, Expr body)) {
          follow(
              body,
              Plans.concat(
                  Collections.nCopies(parameters.size(), Set.of()),
                  operands.subList(at + 1, operands.size())));
        }
      }
      String shown = call.name().toUpperCase(Locale.ROOT);
      switch (call.name()) {
        case "contains", "length", "reverse", "||" -> note(TextUse.PARTS, shown, all);
        case "greatest", "least" -> note(TextUse.ORDER, shown, all);
        case "pack pair" -> note(TextUse.ORDER, "MIN_BY or MAX_BY", operands.getFirst());
        default -> {}
      }
      return switch (call.name()) {
        case GenericFunctions.COALESCE -> all;
        case AnyValue.CANDIDATE, "pack pair" -> picked(operands.getLast(), true);
        case "only value", "unpack pair", AnyValue.CHOSEN -> picked(operands.getFirst(), false);
        case GenericFunctions.NULL_IF, Attempts.OR_NULL, Attempts.RESULT -> operands.getFirst();
        default -> Set.of();
      };
    }
    return expr instanceof Expr.Case ? all : Set.of();
  }

  private static Set<Origin> picked(Set<Origin> origins, boolean isBeingPicked) {
    return origins.stream()
        .map(each -> new Origin(each.location(), each.column(), isBeingPicked))
        .collect(Collectors.toSet());
  }

  private static Set<Origin> union(List<Set<Origin>> sets) {
    return sets.stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  private void noteOrder(List<SortKey> keys, List<Set<Origin>> in) {
    keys.stream()
        .filter(key -> !key.breaksTies())
        .forEach(key -> note(TextUse.ORDER, "ORDER BY", in.get(key.column())));
  }

  private void note(TextUse use, String user, Set<Origin> origins) {
    for (Origin origin : origins) {
      if (!origin.isBeingPicked()) {
        options
            .computeIfAbsent(origin.location(), _ -> new HashMap<>())
            .put(use.option(origin.column()), user);
      }
    }
  }
}
