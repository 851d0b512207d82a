package dev.mayfly.operators.planner.estimates;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Guesses the rows of each step. Conditions are taken to be independent, and a join to go from a
 * foreign key of the larger table to a key of the smaller.
 */
public final class Estimates {
  private final Function<Plan.Scan, Estimate> scans;
  private final IdentityHashMap<Plan, Long> measured = new IdentityHashMap<>();
  private final IdentityHashMap<Plan, Estimate> known = new IdentityHashMap<>();

  Estimates(Function<Plan.Scan, Estimate> scans) {
    this.scans = scans;
  }

  /** Replaces the guess for a step, and so for those above it. */
  public void settle(Plan plan, long rows) {
    measured.put(plan, rows);
    known.clear();
  }

  public Estimate of(Plan plan) {
    if (!known.containsKey(plan)) {
      // Inputs go first, or a long plan would overflow the stack.
      for (Plan step : Plans.steps(plan)) {
        if (!known.containsKey(step)) {
          Long rows = measured.get(step);
          known.put(step, rows == null ? guess(step) : guess(step).withRows((double) rows));
        }
      }
    }
    return Objects.requireNonNull(known.get(plan));
  }

  private Estimate guess(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> scans.apply(scan);
      case Plan.Values values ->
          Estimate.of(values.rows().size(), values.rows().size(), values.schema().size(), 0);
      case Plan.Shared shared -> {
        Estimate input = of(shared.input());
        yield new Estimate(input.rows(), input.unfiltered(), input.values(), 0);
      }
      case Plan.Filter filter -> {
        Estimate input = of(filter.input());
        yield isKnownToItsScan(filter)
            ? input
            : input.withRows(input.rows() * Selectivity.of(filter.condition()));
      }
      case Plan.Project project -> {
        Estimate input = of(project.input());
        yield new Estimate(
            input.rows(),
            input.unfiltered(),
            project.exprs().stream().map(input::valuesOf).toList(),
            input.grouped());
      }
      case Plan.Join join -> join(join);
      case Plan.Aggregate aggregate -> groups(aggregate);
      default -> other(plan);
    };
  }

  private static boolean isKnownToItsScan(Plan plan) {
    return plan instanceof Plan.Filter filter
        ? isKnownToItsScan(filter.input())
        : plan instanceof Plan.Scan;
  }

  private Estimate join(Plan.Join join) {
    Estimate left = of(join.left());
    Estimate right = of(join.right());
    double keys = 1;
    for (Plan.JoinKey key : join.keys()) {
      keys *= Math.min(left.valuesOf(key.left()), right.valuesOf(key.right()));
    }
    keys = Math.min(keys, Math.min(left.unfiltered(), right.unfiltered()));
    double leftMatched = left.rows() * Math.min(1, right.rows() / keys);
    double rightMatched = right.rows() * Math.min(1, left.rows() / keys);
    double pairs =
        join.keys().isEmpty() ? left.rows() * right.rows() : Math.max(leftMatched, rightMatched);
    double rows =
        switch (join.kind()) {
          case INNER -> pairs;
          case LEFT -> Math.max(pairs, left.rows());
          case SEMI -> leftMatched;
          case ANTI -> left.rows();
        };
    double grouped = Math.max(left.grouped(), right.grouped());
    return join.kind().yieldsRight()
        ? new Estimate(
            rows,
            Math.max(rows, Math.max(left.unfiltered(), right.unfiltered())),
            Plans.concat(left.values(), right.values()),
            grouped)
        : new Estimate(rows, left.unfiltered(), left.values(), left.grouped());
  }

  private Estimate groups(Plan.Aggregate aggregate) {
    Estimate input = of(aggregate.input());
    List<Double> keys = aggregate.keys().stream().map(input::valuesOf).toList();
    double all = Math.min(input.unfiltered(), keys.stream().reduce(1.0, (a, b) -> a * b));
    return new Estimate(
        input.rows(),
        all,
        Plans.concat(keys, Collections.nCopies(aggregate.aggregations().size(), all)),
        input.work());
  }

  private Estimate other(Plan plan) {
    List<Estimate> inputs = Plans.inputs(plan).stream().map(this::of).toList();
    double most = plan instanceof Plan.Sort sort ? (double) sort.limit() : Double.MAX_VALUE;
    return Estimate.of(
        Math.min(most, inputs.stream().mapToDouble(Estimate::rows).sum()),
        inputs.stream().mapToDouble(Estimate::unfiltered).sum(),
        plan.schema().size(),
        inputs.stream()
            .mapToDouble(plan instanceof Plan.Window ? Estimate::work : Estimate::grouped)
            .sum());
  }
}
