package dev.mayfly.operators.planner.estimates;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Guesses the seconds that a rewritten plan takes, well enough to tell whether to share a step. */
public final class Effort {
  /** A byte that is written and read back costs as much as this many bytes of a scan. */
  private static final int EXCHANGE = 3;

  /**
   * Sizes take all columns to be equally wide, though one text can be most of a row. Rows that
   * would otherwise never be stored are taken to be this many times as large.
   */
  private static final int DOUBT = 2;

  private final Sizes sizes;
  private final Predicate<Plan.Scan> isColumnar;
  private final Set<Plan> computed = new HashSet<>();
  private double bytes;
  private int stages;

  private Effort(Sizes sizes, Predicate<Plan.Scan> isColumnar) {
    this.sizes = sizes;
    this.isColumnar = isColumnar;
  }

  public static double of(Plan plan, Sizes sizes, Costs costs, Predicate<Plan.Scan> isColumnar) {
    Effort effort = new Effort(sizes, isColumnar);
    effort.add(plan);
    return effort.bytes * costs.perByte() / sizes.slots() + effort.stages * costs.perStage();
  }

  private void add(Plan plan) {
    if (plan instanceof Plan.Shared shared) {
      addShared(shared);
      return;
    }
    Plans.inputs(plan).forEach(this::add);
    switch (plan) {
      case Plan.Scan scan -> {
        List<Integer> all = IntStream.range(0, scan.table().size()).boxed().toList();
        bytes += (double) sizes.bytes(isColumnar.test(scan) ? scan : scan.withColumns(all));
      }
      case Plan.Join join -> {
        exchange(join.right());
        if (!sizes.broadcasts(join)) {
          exchange(join.left());
        }
      }
      case Plan.Aggregate _, Plan.Sort _ -> exchange(plan);
      case Plan.Window _, Plan.Fold _, Plan.UnionAll _ ->
          Plans.inputs(plan).forEach(this::exchange);
      default -> {}
    }
  }

  private void addShared(Plan.Shared shared) {
    if (computed.add(shared)) {
      add(shared.input());
      bytes += (EXCHANGE - 1) * storedBytes(shared);
      stages++;
    }
    bytes += storedBytes(shared);
  }

  private double storedBytes(Plan.Shared shared) {
    return (double) sizes.bytes(shared) * (hasShuffled(shared.input()) ? 1 : DOUBT);
  }

  /** Whether all of a step's rows have been stored before, by an exchange or a shared step. */
  private static boolean hasShuffled(Plan plan) {
    return plan instanceof Plan.Aggregate
        || plan instanceof Plan.Window
        || plan instanceof Plan.Fold
        || plan instanceof Plan.Sort
        || (!(plan instanceof Plan.Scan)
            && Plans.inputs(plan).stream().allMatch(Effort::hasShuffled));
  }

  private void exchange(Plan rows) {
    bytes += EXCHANGE * (double) sizes.bytes(rows);
    stages++;
  }
}
