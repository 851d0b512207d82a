package dev.mayfly.operators.planner.plans;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.expression.Functions;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.nested.NestedComparison;
import dev.mayfly.operators.nested.NestedFunction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Small tools for rewriting plans and expressions. */
public final class Plans {
  /** Each filter is a level of the stack, in planning and in a task. */
  private static final int MOST_FILTERS = 32;

  private Plans() {}

  /**
   * Replaces each direct input with one of the same schema. A shared step counts as having none, or
   * a walk would visit its input once for each path to it: see {@link #byPieces}.
   */
  public static Plan mapInputs(Plan plan, UnaryOperator<Plan> change) {
    return switch (plan) {
      case Plan.Scan _, Plan.Values _, Plan.Shared _ -> plan;
      case Plan.Filter p -> new Plan.Filter(change.apply(p.input()), p.condition());
      case Plan.Project p -> new Plan.Project(change.apply(p.input()), p.exprs(), p.names());
      case Plan.FlatMap p ->
          new Plan.FlatMap(change.apply(p.input()), p.function(), p.schema(), p.origin());
      case Plan.Join p ->
          new Plan.Join(
              change.apply(p.left()),
              change.apply(p.right()),
              p.kind(),
              p.keys(),
              p.condition(),
              p.strategy());
      case Plan.Aggregate p ->
          new Plan.Aggregate(change.apply(p.input()), p.keys(), p.aggregations(), p.names());
      case Plan.UnionAll p -> new Plan.UnionAll(p.inputs().stream().map(change).toList());
      case Plan.Sort p -> new Plan.Sort(change.apply(p.input()), p.keys(), p.offset(), p.limit());
      case Plan.Fold p ->
          new Plan.Fold(
              change.apply(p.input()), p.keys(), p.order(), p.folder(), p.schema(), p.origin());
      case Plan.Internal p -> new Plan.Internal(change.apply(p.input()), p.schema(), p.step());
      case Plan.Unnest p -> new Plan.Unnest(change.apply(p.input()), p.keepsEmpty());
      case Plan.Window p ->
          new Plan.Window(
              change.apply(p.input()), p.keys(), p.order(), p.ties(), p.calls(), p.origin());
    };
  }

  /** Applies a pass once to the input of each shared step, from the lowest up, and to the rest. */
  public static Plan byPieces(Plan plan, UnaryOperator<Plan> pass) {
    return pass.apply(relink(plan, pass, new HashMap<>()));
  }

  private static Plan relink(Plan plan, UnaryOperator<Plan> pass, Map<Plan, Plan> done) {
    if (!(plan instanceof Plan.Shared shared)) {
      return mapInputs(plan, input -> relink(input, pass, done));
    }
    Plan result = done.get(shared);
    if (result == null) {
      result = new Plan.Shared(pass.apply(relink(shared.input(), pass, done)));
      done.put(shared, result);
    }
    return result;
  }

  /**
   * Replaces steps from the lowest up, except where the change returns null. A step that has
   * several uses is still one step afterwards.
   */
  public static Plan rewriteSteps(Plan plan, Function<Plan, @Nullable Plan> change) {
    IdentityHashMap<Plan, Plan> changed = new IdentityHashMap<>();
    for (Plan step : steps(plan)) {
      if (inputs(step).stream().anyMatch(changed::containsKey)) {
        changed.put(step, mapInputs(step, input -> changed.getOrDefault(input, input)));
      }
      Plan rewritten = change.apply(changed.getOrDefault(step, step));
      if (rewritten != null) {
        changed.put(step, rewritten);
      }
    }
    return changed.getOrDefault(plan, plan);
  }

  /** Every step of a plan, after its inputs. One that is in several places is listed once. */
  public static List<Plan> steps(Plan plan) {
    List<Plan> steps = new ArrayList<>();
    addSteps(plan, Collections.newSetFromMap(new IdentityHashMap<>()), steps);
    return steps;
  }

  private static void addSteps(Plan plan, Set<Plan> met, List<Plan> steps) {
    if (met.add(plan)) {
      for (Plan input :
          plan instanceof Plan.Shared shared ? List.of(shared.input()) : inputs(plan)) {
        addSteps(input, met, steps);
      }
      steps.add(plan);
    }
  }

  /** The direct inputs, as {@link #mapInputs} sees them. */
  public static List<Plan> inputs(Plan plan) {
    List<Plan> inputs = new ArrayList<>();
    var _ =
        mapInputs(
            plan,
            input -> {
              inputs.add(input);
              return input;
            });
    return inputs;
  }

  /**
   * Whether a step must have the same columns wherever the plan repeats it. A window breaks ties by
   * its columns, and every use of a WITH query must pick the same rows.
   */
  public static boolean isSameInEveryUse(Plan plan) {
    return plan instanceof Plan.Window || plan instanceof Plan.Shared;
  }

  /** Equal for all uses of such a step. */
  public static Object uses(Plan plan) {
    return plan instanceof Plan.Window window && window.origin() != null ? window.origin() : plan;
  }

  /** Applies conditions in order, with a filter for each but the last of very many. */
  public static Plan filter(Plan plan, List<Expr> conditions) {
    int alone = Math.min(conditions.size(), MOST_FILTERS);
    Plan filtered = plan;
    for (Expr condition : conditions.subList(0, alone)) {
      filtered = new Plan.Filter(filtered, condition);
    }
    List<Expr> rest = conditions.subList(alone, conditions.size());
    return rest.isEmpty() ? filtered : new Plan.Filter(filtered, Exprs.and(rest));
  }

  public static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Renumbers an expression's columns. */
  public static Expr renumber(Expr expr, IntUnaryOperator change) {
    return Exprs.mapColumns(
        expr, column -> new Expr.Column(change.applyAsInt(column.index()), column.type()));
  }

  public static List<SortKey> renumber(List<SortKey> keys, IntUnaryOperator change) {
    return keys.stream().map(key -> key.of(change.applyAsInt(key.column()))).toList();
  }

  /** Whether an expression reads only columns in {@code [from, to)}. */
  public static boolean readsOnly(Expr expr, int from, int to) {
    return Exprs.columns(List.of(expr)).stream().allMatch(index -> index >= from && index < to);
  }

  /** Each of the types' columns, as it is. */
  public static List<Expr> identity(List<Type> types) {
    return IntStream.range(0, types.size())
        .<Expr>mapToObj(index -> new Expr.Column(index, types.get(index)))
        .toList();
  }

  /** Keys are hashed by their bits, and adding zero gives equal doubles equal bits. */
  public static Expr asKey(Expr key) {
    return key.type().isFloating()
        ? Exprs.cast(Exprs.arithmetic(Expr.Operator.ADD, key, Exprs.literal(0.0)), key.type())
        : Canonical.of(key);
  }

  /** The same for one side of a join's key. A nested value with a null in it equals nothing. */
  public static Expr asKey(Expr side, boolean nullSafe) {
    return side.type().isNested() && !nullSafe
        ? NestedFunction.UNLESS_IT_HAS_NULL.call(side.type(), asKey(side))
        : asKey(side);
  }

  /** The columns that the expressions are, or none unless all are plain columns. */
  public static List<Integer> plainColumns(List<Expr> exprs) {
    return exprs.stream().allMatch(Expr.Column.class::isInstance)
        ? exprs.stream().map(expr -> ((Expr.Column) expr).index()).toList()
        : List.of();
  }

  public static int[] toArray(List<Integer> columns) {
    return columns.stream().mapToInt(Integer::intValue).toArray();
  }

  public static List<String> names(Schema schema) {
    return schema.columns().stream().map(Schema.Column::name).toList();
  }

  /** Some columns of a plan, in the given order. */
  public static Plan select(Plan plan, List<Integer> columns) {
    Schema schema = plan.schema();
    List<Expr> exprs = columns.stream().map(index -> Exprs.column(schema, index)).toList();
    return exprs.equals(identity(schema.types()))
        ? plan
        : new Plan.Project(plan, exprs, names(schema.select(columns)));
  }

  /**
   * Whether no row can make an expression fail, so it may be run on rows that it was not meant for.
   */
  public static boolean cannotFail(Expr expr) {
    if (Attempts.catches(expr)) {
      return true;
    }
    boolean itself =
        switch (expr) {
          case Expr.Arithmetic arithmetic -> arithmeticCannotFail(arithmetic);
          case Expr.Cast cast -> widens(cast.operand().type(), cast.type());
          case Expr.Compare compare -> !NestedComparison.mayFail(compare);
          case Expr.Call call -> Functions.cannotFail(call);
          default -> true;
        };
    return itself && Exprs.children(expr).stream().allMatch(Plans::cannotFail);
  }

  private static boolean arithmeticCannotFail(Expr.Arithmetic expr) {
    Type left = expr.left().type();
    return switch (expr.operator()) {
      case DIVIDE, MODULO ->
          (!left.isExact() || widens(left, expr.type()))
              && expr.right() instanceof Expr.Literal divisor
              && divisor.value() instanceof Number number
              && number.doubleValue() >= 1;
      case ADD, SUBTRACT, MULTIPLY -> !left.isExact() || isWideEnough(expr);
    };
  }

  /** Whether a decimal result has every digit that its operands' types could need. */
  public static boolean isWideEnough(Expr.Arithmetic expr) {
    Type left = expr.left().type();
    Type right = expr.right().type();
    boolean product = expr.operator() == Expr.Operator.MULTIPLY;
    int scale = product ? left.scale() + right.scale() : Math.max(left.scale(), right.scale());
    int whole =
        product
            ? left.wholeDigits() + right.wholeDigits()
            : Math.max(left.wholeDigits(), right.wholeDigits()) + 1;
    return expr.type().kind() == Type.Kind.DECIMAL
        && expr.type().scale() >= scale
        && expr.type().wholeDigits() >= whole;
  }

  private static boolean widens(Type from, Type to) {
    if (from.equals(to) || to.equals(Type.VARCHAR) || (from.isExact() && to.equals(Type.DOUBLE))) {
      return true;
    }
    if (from.isExact() && to.kind() == Type.Kind.DECIMAL) {
      return to.scale() >= from.scale() && to.wholeDigits() >= from.wholeDigits();
    }
    return (from.isIntegral() && to.isIntegral() && to.wholeDigits() > from.wholeDigits())
        || (from.isFloating() && to.isFloating())
        || (from.kind().hasSeconds() && to.hasDate());
  }

  public static List<Plan.Scan> scans(Plan plan) {
    return Plans.steps(plan).stream()
        .filter(Plan.Scan.class::isInstance)
        .map(Plan.Scan.class::cast)
        .distinct()
        .toList();
  }
}
