package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.operators.function.GenericFunctions;
import dev.mayfly.operators.function.JsonFunctions;
import dev.mayfly.operators.nested.LambdaCall;
import dev.mayfly.operators.nested.NestedFunction;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.plans.WindowColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the columns that a job reads only through fields and JSON paths, and tells their scans.
 * Parquet can then leave the rest of a nested value unread. A scan is given the path {@code $} if
 * the whole value is needed too, and no paths at all if some step may look at any part of it.
 */
final class JsonPaths {
  private static final String WHOLE = "$";

  /**
   * The use of a value that is needed whole, but that no JSON function can look into. It goes on
   * with a path's steps if that value is a member of another.
   */
  private static final String UNOPENED = JsonPath.CARRIED;

  /** A reader takes any index for all elements of a list, or all values of a map. */
  private static final String ANY_ELEMENT = "[0]";

  private static final Set<NestedFunction> REARRANGING =
      Set.of(
          NestedFunction.SLICE,
          NestedFunction.REVERSE,
          NestedFunction.CONCAT,
          NestedFunction.VALUES);

  /** The paths that are read, for each column of a plan. */
  private final List<Set<String>> uses = new ArrayList<>();

  /**
   * What the steps that have been visited use, which are those that come later.
   *
   * @param steps what all readers of each shared step use of it
   * @param unpacked the uses of the values of each type that come out of a pair, as of MAX_BY
   */
  private record Later(Map<Plan, JsonPaths> steps, Map<Type, Set<String>> unpacked) {}

  private final Later later;

  /** One operand can get several uses, and a chain of such calls would repeat them at each link. */
  private final IdentityHashMap<Expr, Set<String>> noted = new IdentityHashMap<>();

  private JsonPaths(Plan plan, Later later) {
    this(plan.schema().size(), later);
  }

  private JsonPaths(int columns, Later later) {
    this.later = later;
    while (uses.size() < columns) {
      uses.add(new TreeSet<>());
    }
  }

  static Plan apply(Plan plan) {
    JsonPaths root = new JsonPaths(plan, new Later(new HashMap<>(), new HashMap<>()));
    Plan top = root.apply(plan, UNOPENED);
    // Each comes after those that it reads.
    List<Plan> steps =
        Plans.steps(plan).stream().filter(Plan.Shared.class::isInstance).distinct().toList();
    Map<Plan, Plan> pieces = new HashMap<>();
    for (Plan step : steps.reversed()) {
      pieces.put(step, root.ofShared(step).applyTo(((Plan.Shared) step).input()));
    }
    for (Plan step : steps) {
      pieces.put(step, new Plan.Shared(relink(Objects.requireNonNull(pieces.get(step)), pieces)));
    }
    return relink(top, pieces);
  }

  private static Plan relink(Plan plan, Map<Plan, Plan> steps) {
    return plan instanceof Plan.Shared
        ? Objects.requireNonNull(steps.get(plan))
        : Plans.mapInputs(plan, input -> relink(input, steps));
  }

  private JsonPaths ofShared(Plan step) {
    return later.steps().computeIfAbsent(step, _ -> new JsonPaths(step, later));
  }

  private Plan apply(Plan plan, String use) {
    JsonPaths all = new JsonPaths(plan, later);
    Plans.identity(plan.schema().types()).forEach(column -> all.noteContents(column, use));
    return all.applyTo(plan);
  }

  private Plan applyTo(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> {
        Map<String, List<String>> paths = new HashMap<>();
        Schema schema = scan.schema();
        for (int column = 0; column < uses.size(); column++) {
          paths
              .computeIfAbsent(schema.name(column), _ -> new ArrayList<>())
              .addAll(uses.get(column));
        }
        paths.values().removeIf(used -> used.isEmpty() || used.contains(WHOLE));
        paths.values().forEach(used -> used.replaceAll(use -> use.equals(UNOPENED) ? WHOLE : use));
        yield scan.withJsonPaths(paths);
      }
      case Plan.Filter filter -> {
        note(filter.condition());
        yield Plans.mapInputs(filter, this::applyTo);
      }
      case Plan.UnionAll union -> Plans.mapInputs(union, input -> part(input, 0).applyTo(input));
      case Plan.Project project -> {
        JsonPaths below = new JsonPaths(project.input(), later);
        for (int index = 0; index < uses.size(); index++) {
          Expr expr = project.exprs().get(index);
          if (expr instanceof Expr.Column
              || (expr.type().isNested() && !uses.get(index).isEmpty())) {
            uses.get(index).forEach(use -> below.note(expr, use));
          } else {
            below.note(expr);
          }
        }
        yield Plans.mapInputs(project, below::applyTo);
      }
      case Plan.Aggregate aggregate -> {
        JsonPaths below = new JsonPaths(aggregate.input(), later);
        aggregate.keys().forEach(below::note);
        for (Aggregation each : aggregate.aggregations()) {
          if (each.function() == Aggregation.Function.COUNT) {
            below.note(new Expr.IsNull(each.argument()));
          } else {
            below.noteContents(each.argument(), each.function().counts() ? UNOPENED : WHOLE);
          }
        }
        yield Plans.mapInputs(aggregate, below::applyTo);
      }
      case Plan.Unnest unnest -> {
        JsonPaths below = part(unnest.input(), 0);
        Set<String> ofMembers = Set.copyOf(below.uses.getFirst());
        below.uses.getFirst().clear();
        if (unnest.input().schema().type(0).isNested() && !ofMembers.isEmpty()) {
          ofMembers.forEach(use -> below.uses.getFirst().add(through(ANY_ELEMENT, use)));
        } else {
          below.uses.getFirst().add(WHOLE);
        }
        yield Plans.mapInputs(unnest, below::applyTo);
      }
      case Plan.Join join -> join(join);
      case Plan.Shared step -> {
        for (int column = 0; column < uses.size(); column++) {
          ofShared(step).uses.get(column).addAll(uses.get(column));
        }
        yield step;
      }
      case Plan.Sort sort -> {
        uses.forEach(paths -> paths.add(UNOPENED));
        sort.keys().stream()
            .filter(key -> !key.breaksTies())
            .forEach(key -> noteContents(Exprs.column(sort.schema(), key.column()), UNOPENED));
        yield Plans.mapInputs(sort, this::applyTo);
      }
      case Plan.Window window -> {
        JsonPaths below = part(window.input(), 0);
        below.uses.forEach(paths -> paths.add(UNOPENED));
        var withoutTies =
            new Plan.Window(
                window.input(), window.keys(), window.order(), List.of(), window.calls());
        WindowColumns.readBy(withoutTies).stream().forEach(at -> below.uses.get(at).add(WHOLE));
        yield Plans.mapInputs(window, below::applyTo);
      }
      default -> Plans.mapInputs(plan, input -> apply(input, WHOLE));
    };
  }

  private Plan join(Plan.Join join) {
    int width = join.left().schema().size();
    while (uses.size() < width + join.right().schema().size()) {
      uses.add(new TreeSet<>());
    }
    note(join.condition());
    JsonPaths left = part(join.left(), 0);
    JsonPaths right = part(join.right(), width);
    for (Plan.JoinKey key : join.keys()) {
      left.note(key.left());
      right.note(key.right());
    }
    return new Plan.Join(
        left.applyTo(join.left()),
        right.applyTo(join.right()),
        join.kind(),
        join.keys(),
        join.condition(),
        join.strategy());
  }

  /** A copy of the uses of an input whose columns start at an index. */
  private JsonPaths part(Plan input, int from) {
    JsonPaths part = new JsonPaths(input, later);
    for (int column = 0; column < part.uses.size(); column++) {
      part.uses.get(column).addAll(uses.get(from + column));
    }
    return part;
  }

  /** The use of a value, given that of one of its members and the step to it. */
  private static String through(String step, String use) {
    if (use.startsWith(UNOPENED)) {
      return UNOPENED + step + use.substring(UNOPENED.length());
    }
    return WHOLE + step + (use.startsWith(WHOLE) ? use.substring(1) : "");
  }

  /** The use of each element, given that of their array or map. */
  private static String ofElements(String use) {
    String start = use.startsWith(UNOPENED) ? UNOPENED : WHOLE;
    return use.startsWith(start + ANY_ELEMENT)
        ? start + use.substring((start + ANY_ELEMENT).length())
        : use.equals(UNOPENED) ? use : WHOLE;
  }

  /** A nested value that is shown or compared has each of its fields looked at. */
  private void noteContents(Expr expr, String use) {
    note(expr, use.equals(UNOPENED) && expr.type().isNested() ? WHOLE : use);
  }

  private void note(Expr expr) {
    note(expr, WHOLE);
  }

  private void note(Expr expr, String useOfAColumn) {
    if (!noted.computeIfAbsent(expr, _ -> new HashSet<>()).add(useOfAColumn)) {
      return;
    }
    if (expr instanceof Expr.Column column) {
      uses.get(column.index()).add(useOfAColumn);
    } else if (expr instanceof Expr.IsNull test) {
      // An index leads to no field of a row, so this reads only enough to tell where it is null.
      note(
          test.operand(),
          test.operand().type().kind() == Type.Kind.ROW ? WHOLE + ANY_ELEMENT : UNOPENED);
    } else if (NestedFunction.FIELD.isCalledBy(expr)
        && Exprs.children(expr).getLast() instanceof Expr.Literal(Integer index, Type _)) {
      Expr row = Exprs.children(expr).getFirst();
      String name = row.type().storedName(index);
      note(row, name.contains("\"") ? WHOLE : through(".\"" + name + '"', useOfAColumn));
    } else if (NestedFunction.SUBSCRIPT.isCalledBy(expr)
        || NestedFunction.ELEMENT_AT.isCalledBy(expr)) {
      note(Exprs.children(expr).getFirst(), through(ANY_ELEMENT, useOfAColumn));
      note(Exprs.children(expr).getLast());
    } else if (NestedFunction.JSON_TEXT.isCalledBy(expr)
        && Exprs.children(expr).getFirst().type().isNested()) {
      noteContents(Exprs.children(expr).getFirst(), useOfAColumn);
    } else if (NestedFunction.CARDINALITY.isCalledBy(expr)) {
      note(Exprs.children(expr).getFirst(), UNOPENED);
    } else if (expr instanceof Expr.Call call
        && JsonFunctions.takesAPath(call)
        && call.arguments().getLast() instanceof Expr.Literal literal
        && literal.value() instanceof String path) {
      note(call.arguments().getFirst(), path);
    } else if (expr instanceof Expr.Call call && call.name().startsWith(LambdaCall.PREFIX)) {
      noteLambda(call, useOfAColumn);
    } else if (isCall(expr, "unpack pair") && expr.type().isNested()) {
      later.unpacked().computeIfAbsent(expr.type(), _ -> new TreeSet<>()).add(useOfAColumn);
      note(Exprs.children(expr).getFirst());
    } else if (isCall(expr, "pack pair")) {
      Expr value = Exprs.children(expr).getLast();
      note(Exprs.children(expr).getFirst());
      List.copyOf(later.unpacked().getOrDefault(value.type(), Set.of(WHOLE)))
          .forEach(use -> notePassed(value, use));
    } else if (passesMembersOn(expr)) {
      Exprs.children(expr).forEach(operand -> notePassed(operand, useOfAColumn));
    } else {
      Exprs.children(expr).forEach(this::note);
    }
  }

  private static boolean isCall(Expr expr, String name) {
    return expr instanceof Expr.Call call && call.name().equals(name);
  }

  /** Whether it makes a nested value of its nested operands' members, without looking at those. */
  private static boolean passesMembersOn(Expr expr) {
    return expr.type().isNested()
        && (expr instanceof Expr.Case
            || isCall(expr, GenericFunctions.COALESCE)
            || REARRANGING.stream().anyMatch(function -> function.isCalledBy(expr)));
  }

  private void notePassed(Expr operand, String use) {
    note(operand, operand.type().isNested() ? UNOPENED : WHOLE);
    if (operand.type().isNested()) {
      note(operand, use);
    }
  }

  /** What the body uses of its parameters is used of the elements, and of the captured values. */
  private void noteLambda(Expr.Call call, String use) {
    var kind = LambdaCall.Use.valueOf(call.name().substring(LambdaCall.PREFIX.length()));
    List<Expr> operands = call.arguments();
    Expr collection = operands.getFirst();
    boolean isMap = collection.type().kind() == Type.Kind.MAP;
    int place = kind == LambdaCall.Use.REDUCE ? 2 : 1;
    Expr.Lambda lambda = (Expr.Lambda) operands.get(place);
    int parameters = lambda.parameters().size();
    List<Expr> captured = operands.subList(place + 1, operands.size());

    JsonPaths inside = new JsonPaths(parameters + captured.size(), later);
    boolean makesElements =
        kind == LambdaCall.Use.TRANSFORM || kind == LambdaCall.Use.TRANSFORM_VALUES;
    inside.note(lambda.body(), makesElements ? ofElements(use) : WHOLE);

    note(collection, isMap && collection.type().field(0).isNested() ? WHOLE : UNOPENED);
    if (kind == LambdaCall.Use.REDUCE) {
      note(operands.get(1));
    } else if (!makesElements && kind != LambdaCall.Use.ANY_MATCH) {
      note(collection, use);
    }
    // A map's key, or the state, comes before the element.
    for (int at = isMap || kind == LambdaCall.Use.REDUCE ? 1 : 0; at < parameters; at++) {
      inside.uses.get(at).forEach(each -> note(collection, through(ANY_ELEMENT, each)));
    }
    for (int at = 0; at < captured.size(); at++) {
      Expr value = captured.get(at);
      note(value, UNOPENED);
      inside.uses.get(parameters + at).forEach(each -> note(value, each));
    }
  }
}
