package dev.mayfly.sql.subquery;

import static dev.mayfly.sql.subquery.Relations.columns;
import static dev.mayfly.sql.subquery.Relations.concat;
import static dev.mayfly.sql.subquery.Relations.shift;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.rewrites.JoinKeys;
import dev.mayfly.operators.scalar.Scalars;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Rewrites a subquery so that it never fails, and each failure goes on as a note beside its row.
 * Only the branch that reads the result raises it. That takes the same joins and groupings, so it
 * adds no stage, but it can't follow a row into a window or a limit, or past a join key that
 * failed.
 */
final class Deferred {
  /**
   * A step's rows.
   *
   * @param plan cannot fail
   * @param values the step's columns, over the plan. Each fails if it depends on a failure.
   * @param doubts notes over the plan. If one is not null, a failure left it unknown whether the
   *     row exists. Such a row is kept wherever a row that it stands for would be.
   */
  record Rows(Plan plan, List<Expr> values, List<Expr> doubts) {
    int width() {
      return plan.schema().size();
    }
  }

  private static final Expr NO_NOTE = new Expr.Literal(null, Type.VARCHAR);

  private final OuterColumns outer;
  private final Deferral deferral;

  /** Notes of the join keys that read only the outer row. */
  private final List<Expr> outerFailures = new ArrayList<>();

  /** Whether some failure has no row to go with. */
  private boolean lost;

  private Deferred(OuterColumns outer) {
    this.outer = outer;
    this.deferral = new Deferral(outer);
  }

  /** Rewrites a subquery that has exactly one row, if every failure can reach that row. */
  static Optional<Rows> of(Plan subquery, OuterColumns outer) {
    Deferred rewrite = new Deferred(outer);
    return rewrite
        .rows(subquery)
        .map(row -> new Rows(row.plan(), unless(rewrite.outerFailures, row.values()), List.of()));
  }

  /** Moves the failures of a limit's values above it, and leaves below it only a filter's. */
  static Optional<Plan> aboveLimit(Plan.Sort limit, OuterColumns outer) {
    return new Deferred(outer)
        .rows(limit.input())
        .map(
            rows -> {
              List<Expr> exists =
                  rows.doubts().isEmpty() ? List.of() : unless(rows.doubts(), List.of(Exprs.TRUE));
              Plan kept = Relations.filter(rows.plan(), exists);
              return new Plan.Project(
                  new Plan.Sort(kept, List.of(), limit.offset(), limit.limit()),
                  rows.values(),
                  Plans.names(limit.schema()));
            });
  }

  private Optional<Rows> rows(Plan plan) {
    IdentityHashMap<Plan, Rows> done = new IdentityHashMap<>();
    for (Plan step : Plans.steps(plan)) {
      done.put(step, step(step, Plans.inputs(step).stream().map(done::get).toList()));
      if (lost) {
        return Optional.empty();
      }
    }
    return Optional.ofNullable(done.get(plan));
  }

  /** Reads an expression's columns from values that may now fail. */
  static Expr inline(Expr expr, List<Expr> values) {
    return Exprs.inline(plainFirst(expr), values);
  }

  private static List<Expr> inline(List<Expr> exprs, List<Expr> values) {
    return exprs.stream().map(each -> inline(each, values)).toList();
  }

  /** AND and OR try plain comparisons first, and a comparison of such a value is no longer one. */
  private static Expr plainFirst(Expr expr) {
    Expr inner = Exprs.mapChildren(expr, Deferred::plainFirst);
    return inner instanceof Expr.Logic logic
        ? new Expr.Logic(
            logic.connective(),
            logic.operands().stream()
                .sorted(Comparator.comparing(each -> !Comparing.isPlain(each)))
                .toList())
        : inner;
  }

  private Rows step(Plan step, List<Rows> inputs) {
    Rows unchanged = new Rows(step, columns(step), List.of());
    if (!outer.mayFail(step)) {
      return unchanged;
    }
    return switch (step) {
      case Plan.Project project -> {
        Rows input = readyFor(project.exprs(), inputs.getFirst());
        yield new Rows(input.plan(), inline(project.exprs(), input.values()), input.doubts());
      }
      case Plan.Filter filter -> filter(inputs.getFirst(), filter.condition());
      case Plan.Aggregate aggregate -> aggregate(aggregate, inputs.getFirst());
      case Plan.Join join -> join(join, inputs.getFirst(), inputs.getLast());
      case Plan.UnionAll _ -> union(inputs);
      default -> {
        lost = true;
        yield unchanged;
      }
    };
  }

  private Rows filter(Rows given, Expr condition) {
    Rows input = readyFor(List.of(condition), given);
    List<Expr> kept = new ArrayList<>();
    List<Expr> doubts = new ArrayList<>(input.doubts());
    List<Expr> all = JoinKeys.conjuncts(inline(condition, input.values()));
    Expr outerRowPasses =
        Exprs.and(all.stream().filter(each -> !readsRow(each)).map(deferral::orFails).toList());
    for (Expr each : all) {
      if (mayBeAKey(each, input.plan())) {
        kept.add(Exprs.mapChildren(each, side -> key(side, outerRowPasses)));
      } else {
        kept.add(deferral.orFails(each));
        doubts.addAll(failures(List.of(each)));
      }
    }
    return new Rows(Relations.filter(input.plan(), kept), input.values(), doubts);
  }

  /** Such an equality must stay one, or a join would compare every pair of rows. */
  private static boolean mayBeAKey(Expr condition, Plan input) {
    return condition instanceof Expr.Compare(Expr.Comparison comparison, Expr left, Expr right)
        && (comparison == Expr.Comparison.EQUAL || comparison == Expr.Comparison.NOT_DISTINCT)
        && readsRow(condition)
        && (readsRow(left) || OuterColumns.anyIn(left))
        && (readsRow(right) || OuterColumns.anyIn(right))
        && (OuterColumns.anyIn(condition) || input.streamedScan().isEmpty());
  }

  private Expr key(Expr side, Expr outerRowPasses) {
    lost |= outer.mayFail(side) && readsRow(side);
    failures(List.of(side))
        .forEach(note -> outerFailures.add(new Expr.Case(outerRowPasses, note, NO_NOTE)));
    return deferral.orNull(side);
  }

  private static boolean readsRow(Expr expr) {
    return !Exprs.columns(List.of(expr)).isEmpty();
  }

  /** A row whose key failed could be of any group, so its own group's values all fail. */
  private Rows aggregate(Plan.Aggregate aggregate, Rows given) {
    Rows input = readyFor(OuterColumns.inputsOf(aggregate), given);
    List<Expr> read = inline(OuterColumns.inputsOf(aggregate), input.values());
    int keyCount = aggregate.keys().size();
    List<Expr> keys = read.subList(0, keyCount);
    List<Aggregation> all = new ArrayList<>();
    for (Aggregation each : aggregate.aggregations()) {
      all.add(each.withArgument(deferral.orNull(read.get(keyCount + all.size()))));
    }
    List<Expr> doubts = addFirst(concat(input.doubts(), failures(keys)), all, keyCount);
    List<Expr> values = new ArrayList<>();
    for (Expr column : columns(aggregate)) {
      List<Expr> own = failures(List.of(read.get(values.size())));
      List<Expr> notes =
          values.size() >= keyCount
              ? concat(doubts, addFirst(own, all, keyCount))
              : own.isEmpty() ? own : doubts;
      values.addAll(unless(notes, List.of(column)));
    }
    return new Rows(
        Relations.aggregate(input.plan(), keys.stream().map(deferral::orNull).toList(), all),
        values,
        keyCount == 0 ? List.of() : doubts);
  }

  /** Adds an aggregate for a group's first note, if there can be one, and returns its column. */
  private static List<Expr> addFirst(List<Expr> notes, List<Aggregation> all, int keyCount) {
    if (notes.isEmpty()) {
      return notes;
    }
    all.add(Aggregation.of(Aggregation.Function.MIN, first(notes)));
    return List.of(new Expr.Column(keyCount + all.size() - 1, Type.VARCHAR));
  }

  private Rows join(Plan.Join join, Rows left, Rows given) {
    boolean inner = join.kind() == Plan.JoinKind.INNER;
    Rows right = inner ? given : computed(given);
    List<Expr> rightValues = shift(right.values(), left.width());
    List<Expr> rightDoubts = shift(right.doubts(), left.width());
    List<Expr> doubts = concat(left.doubts(), rightDoubts);
    List<Expr> pair = concat(left.values(), rightValues);
    if (inner) {
      Plan pairs = Relations.join(left.plan(), right.plan(), join.kind(), List.of());
      return filter(new Rows(pairs, pair, doubts), join.condition());
    }
    Expr condition = inline(join.condition(), pair);
    lost |= outer.mayFail(condition) || (!join.kind().yieldsRight() && !rightDoubts.isEmpty());
    // Nulls may have to stand in for a right row that is in doubt.
    return new Rows(
        Relations.join(left.plan(), right.plan(), join.kind(), List.of(condition)),
        join.kind().yieldsRight()
            ? concat(left.values(), unless(rightDoubts, rightValues))
            : left.values(),
        doubts);
  }

  private Rows union(List<Rows> inputs) {
    IntPredicate mayFail =
        at -> inputs.stream().anyMatch(input -> outer.mayFail(input.values().get(at)));
    boolean inDoubt = inputs.stream().anyMatch(input -> !input.doubts().isEmpty());
    List<Rows> alike = inputs.stream().map(input -> computed(input, mayFail, inDoubt)).toList();
    return new Rows(
        new Plan.UnionAll(alike.stream().map(Rows::plan).toList()),
        alike.getFirst().values(),
        alike.getFirst().doubts());
  }

  /** Computes the values if these expressions would repeat much of them. */
  private Rows readyFor(List<Expr> readers, Rows input) {
    return Exprs.inlinesCheaply(readers, input.values()) ? input : computed(input);
  }

  private Rows computed(Rows input) {
    return computed(input, at -> outer.mayFail(input.values().get(at)), !input.doubts().isEmpty());
  }

  /** Makes columns of the values, then of the notes of some of them, and then of the doubts. */
  private Rows computed(Rows input, IntPredicate noted, boolean inDoubt) {
    List<Expr> row = new ArrayList<>(input.values().stream().map(deferral::orNull).toList());
    List<Expr> values = new ArrayList<>();
    for (int at = 0; at < input.values().size(); at++) {
      Expr value = input.values().get(at);
      Expr column = new Expr.Column(at, value.type());
      values.add(
          noted.test(at) ? Attempts.unless(add(failures(List.of(value)), row), column) : column);
    }
    List<Expr> doubts = inDoubt ? List.of(add(input.doubts(), row)) : List.of();
    return new Rows(Relations.project(input.plan(), row), values, doubts);
  }

  private static Expr add(List<Expr> notes, List<Expr> row) {
    row.add(first(notes));
    return new Expr.Column(row.size() - 1, Type.VARCHAR);
  }

  private List<Expr> failures(List<Expr> exprs) {
    return exprs.stream()
        .filter(outer::mayFail)
        .<Expr>map(each -> new Expr.Call(Attempts.FAILURE, List.of(each), Type.VARCHAR))
        .toList();
  }

  private static Expr first(List<Expr> notes) {
    return Scalars.apply("coalesce", concat(notes, List.of(NO_NOTE)));
  }

  private static List<Expr> unless(List<Expr> notes, List<Expr> values) {
    return notes.isEmpty()
        ? values
        : values.stream().map(value -> Attempts.unless(first(notes), value)).toList();
  }
}
