package dev.mayfly.operators.planner.joins;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Estimate;
import dev.mayfly.operators.planner.estimates.Estimates;
import dev.mayfly.operators.planner.estimates.Selectivity;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.rewrites.JoinRewrites;
import dev.mayfly.operators.planner.stages.Consumer;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.Stages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides which side of a join runs first, and lets its keys filter the other. That is usually the
 * right. The left goes first if the right is large and the left has been filtered.
 */
public final class Joins {
  /** A filter may well keep this many times fewer rows than its estimate. */
  private static final int DOUBT = 8;

  /** The left is stored if the right would take this many times as much. */
  private static final int WORTH_STORING = 2;

  /** But never if it would take this many times the right, were its filters to keep every row. */
  private static final int MOST_REGRET = 64;

  private static final int BYTES_PER_ROW = 16;
  private static final int BYTES_PER_TEXT = 32;

  private final Stages stages;
  private final Exchanges exchanges;
  private final Sizes sizes;
  private final Costs costs;
  private final JoinStrategies strategies;
  private final KeyFilters filters;

  /** These take in what is measured, unlike those of {@link #sizes}. */
  private final Estimates estimates;

  public Joins(
      Stages stages,
      Exchanges exchanges,
      HotKeys hotKeys,
      Sizes sizes,
      Costs costs,
      long taskMemory) {
    this.stages = stages;
    this.exchanges = exchanges;
    this.sizes = sizes;
    this.costs = costs;
    this.estimates = sizes.newEstimates();
    this.strategies =
        new JoinStrategies(stages, exchanges, hotKeys, sizes, estimates, costs, taskMemory);
    this.filters = new KeyFilters(stages, exchanges, sizes, estimates, costs, taskMemory);
  }

  public KeyFilters filters() {
    return filters;
  }

  public Flow compile(Plan.Join join, Consumer consumer, BiFunction<Plan, Consumer, Flow> inputs) {
    Sides sides = new Sides(join, consumer, filters.wantedOf(join), inputs);
    return leftGoesFirst(join) ? sides.leftFirst() : sides.rightFirst(sides.right(List.of()));
  }

  /** Every round must meet the scans in the same order, so nothing that is measured counts here. */
  private boolean leftGoesFirst(Plan.Join join) {
    if (join.strategy() != Plan.JoinStrategy.AUTO
        || join.keys().isEmpty()
        || !sizes.isWorthFiltering(join.right(), costs)) {
      return false;
    }
    Estimate left = sizes.estimate(join.left());
    Estimate right = sizes.estimate(join.right());
    return (left.kept() <= Selectivity.MOST_KEPT || sizes.isTrivial(join.left()))
        && left.rows() < DOUBT * right.work()
        && (left.grouped() < right.work() || right.kept() > Selectivity.MOST_KEPT);
  }

  private static double rowBytes(Plan plan) {
    return BYTES_PER_ROW
        + plan.schema().types().stream()
            .mapToInt(type -> type.variesInSize() ? BYTES_PER_TEXT : Long.BYTES)
            .sum();
  }

  /** One join, and what the steps above want of it. */
  private final class Sides {
    private final Plan.Join join;
    private final Consumer consumer;
    private final List<KeyFilter> wanted;
    private final BiFunction<Plan, Consumer, Flow> inputs;
    private final int width;

    Sides(
        Plan.Join join,
        Consumer consumer,
        List<KeyFilter> wanted,
        BiFunction<Plan, Consumer, Flow> inputs) {
      this.join = join;
      this.consumer = consumer;
      this.wanted = wanted;
      this.inputs = inputs;
      this.width = join.left().schema().size();
    }

    /** The right sides of a chain of such joins run at once, and are measured together. */
    Flow rightFirst(Flow right) {
      StoredSide side = store(right, false);
      return finish(
          left(
              dropsUnmatched()
                  ? side.filters(0).filter(each -> each.side().equals(side)).toList()
                  : List.of()),
          filters.passedBy(join.left()),
          side);
    }

    Flow leftFirst() {
      Flow left = left(List.of());
      List<KeyFilter> passed = filters.passedBy(join.left());
      if (!exchanges.measures(isLeftFarSmaller(passed))) {
        return finish(left, passed, rightAfter(passed, false));
      }
      if (join.kind() == Plan.JoinKind.INNER) {
        return withSidesChanged(left);
      }
      StoredSide first = new StoredSide(join.left(), strategies.sendLeft(join, left), passed);
      List<KeyFilter> all = first.filters(0).toList();
      first.measure(stages, estimates);
      Flow flow = strategies.joinStored(join, consumer, first.sent, rightAfter(all, true));
      filters.notePassed(join, all);
      return flow;
    }

    private StoredSide rightAfter(List<KeyFilter> ofLeft, boolean leftIsSent) {
      long expected = (long) estimates.of(join).rows();
      StoredSide right = store(right(ofLeft), leftIsSent);
      if (toRight(ofLeft.stream())
          .anyMatch(each -> right.passed.stream().anyMatch(each::saysTheSameAs))) {
        // Its few rows must not be taken to mean that few left rows have a match.
        estimates.settle(join, expected);
      }
      return right;
    }

    private boolean isLeftFarSmaller(List<KeyFilter> passed) {
      Estimate left = estimates.of(join.left());
      double right = estimates.of(join.right()).work() * rowBytes(join.right());
      double filtered = right * filters.keptBy(toRight(passed.stream()).toList(), join.right());
      return WORTH_STORING * left.rows() * rowBytes(join.left()) < filtered
          && left.unfiltered() * rowBytes(join.left()) < MOST_REGRET * right;
    }

    private Flow withSidesChanged(Flow left) {
      Plan.Join swapped = JoinRewrites.swap(join);
      List<Integer> places = JoinRewrites.swappedColumns(join);
      List<Expr> columns =
          places.stream().map(Plans.identity(swapped.schema().types())::get).toList();
      List<KeyFilter> moved =
          wanted.stream().map(each -> each.on(places.get(each.column()))).toList();
      Flow flow = new Sides(swapped, consumer.through(columns), moved, inputs).rightFirst(left);
      filters.notePassed(
          join,
          filters.passedBy(swapped).stream()
              .map(each -> each.on(places.indexOf(each.column())))
              .toList());
      return flow.project(columns);
    }

    /** Compiles the left side, given what the right rows have passed. */
    private Flow left(List<KeyFilter> ofRight) {
      List<KeyFilter> own =
          Stream.concat(
                  wantedOfLeft(),
                  acrossKeys(
                      Stream.concat(wantedOfRight(), ofRight.stream()),
                      Plan.JoinKey::right,
                      Plan.JoinKey::left))
              .distinct()
              .toList();
      filters.want(join.left(), own);
      Flow left = inputs.apply(join.left(), strategies.ofLeft(join, consumer));
      filters.wantNoLonger();
      return left;
    }

    /** Compiles the right side, given what the left rows have passed. */
    Flow right(List<KeyFilter> ofLeft) {
      // A left row that is unwanted may still come, and must not seem to have no match.
      Stream<KeyFilter> known =
          Stream.concat(dropsUnmatched() ? wantedOfLeft() : Stream.empty(), ofLeft.stream());
      List<KeyFilter> own =
          Stream.concat(wantedOfRight(), toRight(known))
              .map(each -> each.across(KeyFilter.Distance.AN_EXCHANGE))
              .distinct()
              .sorted(Comparator.comparingDouble(each -> estimates.of(each.side().plan).rows()))
              .toList();
      filters.want(join.right(), own);
      Flow right = inputs.apply(join.right(), Consumer.SENDS);
      filters.wantNoLonger();
      return right;
    }

    private StoredSide store(Flow right, boolean leftIsSent) {
      return new StoredSide(
          join.right(),
          strategies.sendRight(join, right, leftIsSent),
          filters.passedBy(join.right()));
    }

    private Flow finish(Flow left, List<KeyFilter> passedByLeft, StoredSide right) {
      Flow flow = strategies.join(join, consumer, left, right);
      List<KeyFilter> passed = new ArrayList<>(passedByLeft);
      if (dropsUnmatched()) {
        acrossKeys(right.filters(0), Plan.JoinKey::right, Plan.JoinKey::left).forEach(passed::add);
      }
      if (join.kind() == Plan.JoinKind.INNER) {
        right.filters(width).forEach(passed::add);
      }
      // It is too late to measure the others.
      passed.removeIf(each -> each.side().size() == null);
      filters.notePassed(join, passed.stream().distinct().toList());
      return flow;
    }

    private boolean dropsUnmatched() {
      return join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.SEMI;
    }

    private Stream<KeyFilter> wantedOfLeft() {
      return wanted.stream().filter(each -> each.column() < width);
    }

    private Stream<KeyFilter> wantedOfRight() {
      return wanted.stream()
          .filter(each -> each.column() >= width && dropsUnmatched())
          .map(each -> each.on(each.column() - width));
    }

    private Stream<KeyFilter> toRight(Stream<KeyFilter> ofLeft) {
      return acrossKeys(ofLeft, Plan.JoinKey::left, Plan.JoinKey::right);
    }

    /** What holds for one side's key holds for the other's, in the rows that match. */
    private Stream<KeyFilter> acrossKeys(
        Stream<KeyFilter> known,
        Function<Plan.JoinKey, Expr> from,
        Function<Plan.JoinKey, Expr> to) {
      return known.flatMap(
          filter ->
              join.keys().stream()
                  .filter(
                      key ->
                          !key.nullSafe()
                              && from.apply(key) instanceof Expr.Column column
                              && column.index() == filter.column())
                  .flatMap(key -> filter.onColumn(to.apply(key)).stream()));
    }
  }
}
