package dev.mayfly.operators.reuse;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.aggregate.WeightedStates;
import dev.mayfly.operators.aggregate.WeightedStates.Form;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.nested.Forms;
import dev.mayfly.operators.planner.PlanInputs;
import dev.mayfly.operators.planner.plans.PartStep;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An aggregate in two halves: partial states of its largest table, taken below all joins, and the
 * steps that finish it from those. Whatever those steps read of that table is a key of the states,
 * so all rows of a state are joined, filtered and grouped alike.
 */
final class SplitAggregate {
  private static final Expr ONCE = Exprs.literal(1L);
  private static final Expr NEVER = Exprs.literal(0L);

  /** What a joined row adds to an aggregate, and how often. */
  private record Term(List<Expr> columns, Form form, Expr times) {}

  private final Plan.Aggregate whole;
  private final JoinPath path;
  private final IntPredicate partitionColumns;
  private final int ownColumns;
  private final InnerGrouping inner = new InnerGrouping();
  private final List<JoinPath.Step> steps = new ArrayList<>();
  private final List<Expr> groupKeys;
  private final List<List<Term>> terms = new ArrayList<>();
  private final int keysOfTheResult;

  /**
   * Splits an aggregate whose input is this path.
   *
   * @param partitionColumns the columns of the path's table that have one value in each part
   * @throws NotCovered if there would be about as many states as rows
   */
  SplitAggregate(Plan.Aggregate whole, JoinPath path, IntPredicate partitionColumns) {
    this.whole = whole;
    this.path = path;
    this.partitionColumns = partitionColumns;
    ownColumns = path.rows().plan().schema().size();
    List<Expr> keys = path.inline(whole.keys());
    // The keys that are needed in any case come first, since other expressions may then read them.
    keys.stream().filter(this::isOwn).forEach(this::key);
    keysOfTheResult = inner.keys().size();
    path.steps().stream()
        .flatMap(step -> step.keys().stream())
        .filter(this::isOwn)
        .forEach(this::key);
    for (JoinPath.Step step : path.steps()) {
      steps.add(
          new JoinPath.Step(
              step.join(), step.keys().stream().map(this::lift).toList(), lift(step.condition())));
    }
    groupKeys = keys.stream().map(this::lift).map(Plans::asKey).toList();
    for (Aggregation each : whole.aggregations()) {
      terms.add(termsOf(each, path.inline(List.of(each.argument())).getFirst()));
    }
  }

  InnerGrouping inner() {
    return inner;
  }

  private boolean isOwn(Expr expr) {
    return Plans.readsOnly(expr, 0, ownColumns);
  }

  private boolean readsNothingOwn(Expr expr) {
    return Plans.readsOnly(expr, ownColumns, Integer.MAX_VALUE);
  }

  /** Below a join, an expression also sees rows that the join drops. It must not fail on those. */
  private boolean needsGuard(Expr own) {
    return !path.steps().isEmpty() && !Plans.cannotFail(own);
  }

  private Expr guarded(Expr own) {
    return needsGuard(own) ? new Expr.Call(Attempts.OR_NULL, List.of(own), own.type()) : own;
  }

  /** A value that fails, after the joins, where an expression of the table's rows did. */
  private Expr failingWith(Expr own, Expr value) {
    return needsGuard(own)
        ? Attempts.unless(
            inner.key(new Expr.Call(Attempts.FAILURE, List.of(own), Type.VARCHAR)), value)
        : value;
  }

  private Expr key(Expr own) {
    return failingWith(own, inner.key(guarded(own)));
  }

  /** The same value, from keys in the place of the table's columns. */
  private Expr lift(Expr expr) {
    if (isOwn(expr) && inner.keys().contains(guarded(expr))) {
      return key(expr);
    } else if (readsNothingOwn(expr)) {
      return expr;
    } else if (isOwn(expr) && makesAKey(expr)) {
      return key(expr);
    } else if (expr instanceof Expr.Column column) {
      throw new NotCovered(
          "each row's %s is needed after a join"
              .formatted(path.rows().plan().schema().name(column.index())));
    }
    return Exprs.mapChildren(expr, Forms.onlyCompares(expr) ? this::lift : this::liftWithZone);
  }

  /** Equal instants are one key, so a further key parts the states by zone. */
  private Expr liftWithZone(Expr operand) {
    Expr lifted = lift(operand);
    if (operand.type().isZoned() && isOwn(operand) && inner.keys().contains(guarded(operand))) {
      var _ = inner.key(Forms.of(guarded(operand)));
    }
    return lifted;
  }

  /**
   * What is computed from partition columns is left for later, since it often has a clock in it.
   */
  private boolean makesAKey(Expr own) {
    return path.rows().hasFewValues(own, partitionColumns)
        ? own instanceof Expr.Column
        : own.type().equals(Type.BOOLEAN) || own.type().equals(Type.DATE);
  }

  private List<Term> termsOf(Aggregation of, Expr argument) {
    Aggregation.Function function = of.function();
    if (argument instanceof Expr.Literal constant && constant.value() == null) {
      return List.of();
    } else if (function == Aggregation.Function.PERCENTILE) {
      // A stored state must be one row of a bounded size, so each value is a key, with its count.
      Expr value = isOwn(argument) ? key(argument) : lift(argument);
      return List.of(new Term(List.of(value), new Form.Value(), rows()));
    } else if (isOwn(argument)) {
      Expr own = guarded(argument);
      List<Expr> state =
          of.detail() == null ? inner.state(function, own) : inner.state(of.withArgument(own));
      return List.of(new Term(state, new Form.State(), failingWith(argument, ONCE)));
    } else if (argument instanceof Expr.Case(Expr condition, Expr then, Expr otherwise)) {
      Expr test = lift(condition);
      return Stream.concat(
              termsOf(of, then).stream()
                  .map(term -> only(term, (own, none) -> new Expr.Case(test, own, none))),
              termsOf(of, otherwise).stream()
                  .map(term -> only(term, (own, none) -> new Expr.Case(test, none, own))))
          .toList();
    } else if (function == Aggregation.Function.SUM && isMultipleOfOwn(argument)) {
      return List.of(sumOfMultiples(argument));
    }
    boolean countsRepeats =
        switch (function) {
          case MIN, MAX, APPROX_COUNT_DISTINCT, COUNT_LOW_BITS -> false;
          default -> true;
        };
    return List.of(
        new Term(List.of(lift(argument)), new Form.Value(), countsRepeats ? rows() : ONCE));
  }

  private Expr rows() {
    return inner.state(Aggregation.Function.COUNT, Exprs.TRUE).getFirst();
  }

  /** A term that adds nothing, and can't fail, where the choice falls on its second operand. */
  private static Term only(Term term, BinaryOperator<Expr> choice) {
    if (term.form() instanceof Form.State) {
      return new Term(term.columns(), term.form(), choice.apply(term.times(), NEVER));
    }
    return new Term(
        term.columns().stream()
            .map(value -> choice.apply(value, new Expr.Literal(null, value.type())))
            .toList(),
        term.form(),
        term.times());
  }

  private Term sumOfMultiples(Expr product) {
    List<Expr> factors = new ArrayList<>();
    Expr own = product;
    while (!isOwn(own) && own instanceof Expr.Arithmetic(_, Expr left, Expr right, _)) {
      factors.add(readsNothingOwn(right) ? right : left);
      own = readsNothingOwn(right) ? left : right;
    }
    List<Expr> columns = new ArrayList<>(inner.state(Aggregation.Function.SUM, guarded(own)));
    columns.set(0, ifEachFits(product, failingWith(own, columns.getFirst())));
    columns.addAll(factors);
    return new Term(columns, new Form.Multiple(own.type().scale(), factors.size()), ONCE);
  }

  /** Whether it is a value of the table's, times others that are not, and is never rounded. */
  private boolean isMultipleOfOwn(Expr expr) {
    if (isOwn(expr)) {
      return expr.type().isExact();
    }
    return expr instanceof Expr.Arithmetic(Expr.Operator operator, Expr left, Expr right, Type type)
        && operator == Expr.Operator.MULTIPLY
        && type.isExact()
        && type.scale() >= left.type().scale() + right.type().scale()
        && (readsNothingOwn(right)
            ? isMultipleOfOwn(left)
            : readsNothingOwn(left) && isMultipleOfOwn(right));
  }

  /** The query fails if one row's product overflows, and the extreme values show that. */
  private Expr ifEachFits(Expr product, Expr sum) {
    if (Plans.cannotFail(product)) {
      return sum;
    }
    Expr least = atExtreme(product, Aggregation.Function.MIN);
    Expr greatest = atExtreme(product, Aggregation.Function.MAX);
    return new Expr.Case(
        new Expr.IsNull(new Expr.Compare(Expr.Comparison.EQUAL, least, greatest)),
        new Expr.Literal(null, sum.type()),
        sum);
  }

  /** A product with an extreme in the place of the table's value. */
  private Expr atExtreme(Expr expr, Aggregation.Function extreme) {
    return isOwn(expr)
        ? failingWith(expr, inner.extreme(extreme, guarded(expr)))
        : Exprs.mapChildren(expr, each -> readsNothingOwn(each) ? each : atExtreme(each, extreme));
  }

  /** The keys by which to bucket the states, so that they need not change tasks again. */
  List<Integer> bucketKeys(PlanInputs inputs) {
    if (inner.keys().size() == keysOfTheResult
        && !steps.isEmpty()
        && path.steps().getFirst() instanceof JoinPath.Step(Plan.Join join, List<Expr> keys, _)
        && join != null
        && !keys.isEmpty()
        && inner.keys().containsAll(keys)
        && !inputs.isTrivial(join.right())) {
      return keys.stream().map(inner.keys()::indexOf).toList();
    }
    return IntStream.range(0, inner.keys().size()).boxed().toList();
  }

  /** The aggregate's rows, from the states of all parts. */
  Plan finish(Plan states, Function<Plan.Join, Plan> rightSides) {
    Plan plan = inner.withResults(states);
    int shift = plan.schema().size() - ownColumns;
    UnaryOperator<Expr> placed =
        expr -> Plans.renumber(expr, index -> index < 0 ? inner.placeOf(index) : index + shift);
    for (JoinPath.Step step : steps) {
      Plan.Join join = step.join();
      Expr condition = placed.apply(step.condition());
      if (join == null) {
        plan = new Plan.Filter(plan, condition);
        continue;
      }
      List<Plan.JoinKey> keys = new ArrayList<>();
      for (Plan.JoinKey key : join.keys()) {
        keys.add(
            new Plan.JoinKey(
                placed.apply(step.keys().get(keys.size())), key.right(), key.nullSafe()));
      }
      plan =
          new Plan.Join(
              plan, rightSides.apply(join), join.kind(), keys, condition, join.strategy());
    }
    List<Expr> columns = new ArrayList<>(groupKeys);
    List<List<WeightedStates.Term>> laidOut = new ArrayList<>();
    for (List<Term> own : terms) {
      laidOut.add(new ArrayList<>());
      own.forEach(term -> laidOut.getLast().add(layOut(term, columns)));
    }
    Grouping grouping =
        new Grouping(groupKeys.stream().map(Expr::type).toList(), whole.aggregations(), true);
    return new Plan.Internal(
        Steps.project(plan, columns.stream().map(placed).toList()),
        whole.schema(),
        new PartStep.Finish(new WeightedStates.Spec(grouping, laidOut)));
  }

  private static WeightedStates.Term layOut(Term term, List<Expr> columns) {
    int first = columns.size();
    columns.addAll(term.columns());
    if (term.times().equals(ONCE)) {
      return new WeightedStates.Term(first, term.form(), WeightedStates.Term.ONCE);
    }
    columns.add(term.times());
    return new WeightedStates.Term(first, term.form(), columns.size() - 1);
  }
}
