package dev.mayfly.sql.subquery;

import static dev.mayfly.sql.subquery.Relations.columns;
import static dev.mayfly.sql.subquery.Relations.concat;
import static dev.mayfly.sql.subquery.Relations.inline;
import static dev.mayfly.sql.subquery.Relations.shift;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.nested.Forms;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.rewrites.JsonTyping;
import dev.mayfly.operators.scalar.Scalars;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lifts whatever reads the outer row to the top of a subquery, where a join can evaluate it.
 *
 * <p>Where something cannot be lifted past an operator, the operator's input is joined with the
 * <i>domain</i>, the distinct values of the outer columns, and so computes its result for each of
 * them. That always works (Neumann and Kemper, "Unnesting Arbitrary Queries"), but it runs the
 * outer query once more.
 */
final class Decorrelation {
  /**
   * For any outer row, the subquery yields {@code outputs} of each row of {@code plan} that meets
   * the conditions. The plan itself does not read the outer row.
   *
   * @param padded whether at most one row meets them, and a row of nulls stands in if none does.
   *     This is how an aggregate of no rows still has a count of zero.
   */
  record Lifted(Plan plan, List<Expr> conditions, List<Expr> outputs, boolean padded) {
    int width() {
      return plan.schema().size();
    }
  }

  /** A projection of this one row may yield its values for the other outer rows as well. */
  static final Plan ANY_OUTER_ROW =
      new Plan.Values(Schema.parse("any_outer_row BOOLEAN"), List.of(Row.of(true)));

  private final Plan outerPlan;

  /** Whether what can fail must see only the rows that some outer row asks for. */
  private final boolean guarded;

  private final OuterColumns outer;
  private final List<Integer> read;

  /** The domain's columns, over the outer row. Those that are read come first. */
  private final List<Expr> domainKeys;

  private final Plan domain;

  Decorrelation(Plan outerPlan, OuterColumns outer, Plan subquery, boolean guarded) {
    this.outerPlan = outerPlan;
    this.guarded = guarded;
    this.outer = outer;
    this.read = outer.readBy(subquery);
    Plan selected = Plans.select(outerPlan, read);
    List<Expr> keys = concat(columns(selected), formsOf(columns(selected)));
    this.domain = inOwnForms(Relations.aggregate(selected, keys, List.of()), read.size());
    this.domainKeys = keys.stream().map(key -> Plans.renumber(key, read::get)).toList();
  }

  /** Keys that differ where equal values have other forms, as the subquery's result may. */
  private static List<Expr> formsOf(List<Expr> columns) {
    return columns.stream()
        .filter(column -> Canonical.hasSeveralForms(column.type()))
        .map(Forms::of)
        .toList();
  }

  /** A group's key may be shown in any form, so each is taken from its {@link #formsOf} key. */
  private static Plan inOwnForms(Plan groups, int width) {
    List<Expr> columns = new ArrayList<>(columns(groups));
    int form = width;
    for (int at = 0; at < width; at++) {
      Type type = columns.get(at).type();
      if (Canonical.hasSeveralForms(type)) {
        columns.set(at, Forms.valueIn(columns.get(form++), type));
      }
    }
    return form == width ? groups : Relations.project(groups, columns);
  }

  Lifted lift(Plan plan) {
    if (outer.readBy(plan).isEmpty()) {
      return new Lifted(plan, List.of(), columns(plan), false);
    }
    return switch (plan) {
      case Plan.Filter filter -> restrict(rows(filter.input()), filter.condition());
      case Plan.Project project when ANY_OUTER_ROW.equals(project.input()) ->
          lift(Relations.project(domain, fromDomain(project.exprs())));
      case Plan.Project project -> {
        Lifted input = readyFor(project.exprs(), lift(project.input()));
        yield new Lifted(
            input.plan(),
            input.conditions(),
            inline(project.exprs(), input.outputs()),
            input.padded());
      }
      case Plan.Aggregate aggregate -> aggregate(aggregate);
      case Plan.Join join -> join.kind() == Plan.JoinKind.INNER ? innerJoin(join) : otherJoin(join);
      case Plan.UnionAll union -> union(union);
      case Plan.Window window -> window(window);
      case Plan.Unnest unnest -> unnest(unnest);
      case Plan.Sort sort when sort.keepsAll() -> lift(sort.input());
      default ->
          throw new IllegalArgumentException(
              "LIMIT or OFFSET in a correlated subquery is not supported");
    };
  }

  /** Like {@link #lift}, but never padded. */
  Lifted rows(Plan plan) {
    Lifted lifted = lift(plan);
    return lifted.padded() ? withDomain(lifted) : lifted;
  }

  /** Computes the outputs if these expressions would repeat much of them. */
  private Lifted readyFor(List<Expr> readers, Lifted input) {
    return Exprs.inlinesCheaply(readers, input.outputs()) ? input : computed(withDomain(input));
  }

  /** Reads the outer columns from the domain, which is at the start of the row. */
  private List<Expr> fromDomain(List<Expr> exprs) {
    return exprs.stream().map(each -> outer.bind(each, read::indexOf)).toList();
  }

  private List<Expr> matchingDomain() {
    return Relations.same(columns(domain), domainKeys.stream().map(outer::seenFromInside).toList());
  }

  private Lifted withDomain(Lifted input) {
    Plan.JoinKind kind = input.padded() ? Plan.JoinKind.LEFT : Plan.JoinKind.INNER;
    return new Lifted(
        Relations.join(
            domain, input.plan(), kind, fromDomain(shift(input.conditions(), domainKeys.size()))),
        matchingDomain(),
        fromDomain(shift(input.outputs(), domainKeys.size())),
        false);
  }

  private Lifted restrict(Lifted input, Expr condition) {
    List<Expr> all = Exprs.conjuncts(Exprs.inline(condition, input.outputs()));
    Predicate<Expr> rises = each -> outer.areIn(each) || (guarded && outer.mayFail(each));
    List<Expr> lifted = concat(input.conditions(), all.stream().filter(rises).toList());
    List<Expr> staying = concat(all.stream().filter(rises.negate()).toList(), implied(lifted));
    return new Lifted(Relations.filter(input.plan(), staying), lifted, input.outputs(), false);
  }

  /** Two values that equal one outer value equal each other, which may be a join's only key. */
  private List<Expr> implied(List<Expr> conditions) {
    Map<Expr, Expr> firstEqualTo = new HashMap<>();
    List<Expr> implied = new ArrayList<>();
    for (Expr condition : conditions) {
      Expr inner = innerSide(condition);
      if (inner != null && !mayCompareJson(condition)) {
        List<Expr> sides = Exprs.children(condition);
        Expr first = firstEqualTo.putIfAbsent(sides.get(1 - sides.indexOf(inner)), inner);
        if (first != null) {
          implied.add(new Expr.Compare(Expr.Comparison.NOT_DISTINCT, first, inner));
        }
      }
    }
    return implied;
  }

  private Lifted innerJoin(Plan.Join join) {
    Lifted left = rows(join.left());
    Lifted right = rows(join.right());
    return restrict(
        new Lifted(
            Relations.join(left.plan(), right.plan(), Plan.JoinKind.INNER, List.of()),
            concat(left.conditions(), shift(right.conditions(), left.width())),
            concat(left.outputs(), shift(right.outputs(), left.width())),
            false),
        join.condition());
  }

  /** Only the left side's conditions can be lifted past a left, semi or anti join. */
  private Lifted otherJoin(Plan.Join join) {
    Lifted left = rows(join.left());
    Lifted right = rows(join.right());
    if (join.kind().yieldsRight()) {
      right = computed(outer.areIn(right.outputs()) ? withDomain(right) : right);
    }
    if (outer.areIn(conditions(join, left, right))) {
      left = withDomain(left);
    }
    return new Lifted(
        Relations.join(
            left.plan(), right.plan(), join.kind(), fromDomain(conditions(join, left, right))),
        left.conditions(),
        join.kind().yieldsRight()
            ? concat(left.outputs(), shift(right.outputs(), left.width()))
            : left.outputs(),
        false);
  }

  private static List<Expr> conditions(Plan.Join join, Lifted left, Lifted right) {
    List<Expr> row = concat(left.outputs(), shift(right.outputs(), left.width()));
    return concat(
        shift(right.conditions(), left.width()),
        Exprs.conjuncts(Exprs.inline(join.condition(), row)));
  }

  /** Makes the outputs columns, so that a left join can make them null. */
  private static Lifted computed(Lifted input) {
    Plan plan = Relations.project(input.plan(), concat(columns(input.plan()), input.outputs()));
    return new Lifted(
        plan,
        input.conditions(),
        columns(plan).subList(input.width(), plan.schema().size()),
        false);
  }

  private Lifted union(Plan.UnionAll union) {
    Plan plan =
        new Plan.UnionAll(
            union.inputs().stream()
                .map(each -> withDomain(lift(each)))
                .map(
                    each -> Relations.project(each.plan(), concat(columns(domain), each.outputs())))
                .toList());
    return new Lifted(
        plan,
        matchingDomain(),
        columns(plan).subList(domainKeys.size(), plan.schema().size()),
        false);
  }

  /**
   * Rows that an operator can divide by further keys, one for each equality with the outer row.
   *
   * @param values what the operator reads, over the plan
   * @param keys the inner sides of the equalities, over the plan
   * @param conditions over the operator's result
   */
  private record Keyed(Plan plan, List<Expr> values, List<Expr> keys, List<Expr> conditions) {}

  /** The operator reads these expressions, and will yield the further keys from a column on. */
  private Keyed keyed(Plan plan, List<Expr> reads, int firstKey) {
    Lifted input = rows(plan);
    List<Expr> values = inline(reads, input.outputs());
    if (outer.areIn(values)
        || (guarded && concat(values, input.conditions()).stream().anyMatch(outer::mayFail))
        || !input.conditions().stream()
            .allMatch(
                each ->
                    readsNoColumn(each) || (innerSide(each) != null && !mayCompareJson(each)))) {
      input = withDomain(input);
    }
    List<Expr> keys = new ArrayList<>();
    List<Expr> conditions = new ArrayList<>();
    for (Expr condition : input.conditions()) {
      Expr inner = innerSide(condition);
      if (inner == null) {
        conditions.add(condition);
      } else {
        Expr key = new Expr.Column(firstKey + keys.size(), inner.type());
        keys.add(inner);
        conditions.add(Exprs.mapChildren(condition, side -> side.equals(inner) ? key : side));
      }
    }
    return new Keyed(input.plan(), fromDomain(inline(reads, input.outputs())), keys, conditions);
  }

  private Lifted window(Plan.Window window) {
    int width = window.input().schema().size();
    Keyed input = keyed(window.input(), columns(window.input()), width);
    int end = width + input.keys().size();
    Plan plan =
        new Plan.Window(
            Relations.project(input.plan(), concat(input.values(), input.keys())),
            concat(window.keys(), IntStream.range(width, end).boxed().toList()),
            window.order(),
            window.ties(),
            window.calls());
    List<Expr> outputs = new ArrayList<>(columns(plan));
    outputs.subList(width, end).clear();
    return new Lifted(plan, input.conditions(), outputs, false);
  }

  private Lifted unnest(Plan.Unnest unnest) {
    Lifted input = rows(unnest.input());
    if (outer.areIn(input.outputs().getFirst())) {
      input = withDomain(input);
    }
    Plan plan =
        new Plan.Unnest(
            Relations.project(
                input.plan(), concat(List.of(input.outputs().getFirst()), columns(input.plan()))),
            unnest.keepsEmpty());
    List<Expr> outputs = new ArrayList<>(shift(input.outputs(), 1));
    outputs.set(0, columns(plan).getFirst());
    outputs.add(columns(plan).getLast());
    return new Lifted(plan, shift(input.conditions(), 1), outputs, false);
  }

  private Lifted aggregate(Plan.Aggregate aggregate) {
    int keyCount = aggregate.keys().size();
    Keyed input = keyed(aggregate.input(), OuterColumns.inputsOf(aggregate), keyCount);
    List<Expr> values = input.values();
    List<Expr> keys = concat(values.subList(0, keyCount), input.keys());
    List<Aggregation> aggregations = new ArrayList<>();
    List<Expr> outputs = new ArrayList<>(columns(aggregate).subList(0, keyCount));
    for (Aggregation each : aggregate.aggregations()) {
      Expr result = new Expr.Column(keys.size() + aggregations.size(), each.type());
      boolean counts = keyCount == 0 && each.function().counts();
      outputs.add(counts ? Scalars.apply("coalesce", result, Exprs.literal(0L)) : result);
      aggregations.add(each.withArgument(values.get(keyCount + aggregations.size())));
    }
    return new Lifted(
        Relations.aggregate(input.plan(), keys, aggregations),
        input.conditions(),
        outputs,
        keyCount == 0);
  }

  /** Texts that differ can equal one JSON value, so they can't be grouped as its matches. */
  private boolean mayCompareJson(Expr equality) {
    return Exprs.children(equality).stream()
        .filter(Decorrelation::readsNoColumn)
        .anyMatch(side -> JsonTyping.mayBeJson(outer.bind(side, index -> index), outerPlan));
  }

  private static boolean readsNoColumn(Expr expr) {
    return Exprs.columns(List.of(expr)).isEmpty();
  }

  /** For an equality of an inner value with an outer one, the inner; otherwise null. */
  private @Nullable Expr innerSide(Expr condition) {
    if (condition instanceof Expr.Compare(Expr.Comparison comparison, Expr left, Expr right)
        && (comparison == Expr.Comparison.EQUAL || comparison == Expr.Comparison.NOT_DISTINCT)
        && readsNoColumn(left) != readsNoColumn(right)) {
      Expr inner = readsNoColumn(left) ? right : left;
      return outer.areIn(inner) ? null : inner;
    }
    return null;
  }
}
