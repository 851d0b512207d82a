package dev.mayfly.operators.reuse;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Steps that make rows from each row of one scan by itself. So the rows of any of its parts can be
 * computed apart from the others'.
 */
record RowSteps(Plan plan, FilteredScan source) {
  /** Null if the plan has any other step. */
  static @Nullable RowSteps of(Plan plan) {
    return of(plan, join -> isConstant(join.right()));
  }

  /** The same, with any of these joins, whose left side has the scan. */
  static @Nullable RowSteps of(Plan plan, Predicate<Plan.Join> allowed) {
    FilteredScan source = FilteredScan.of(plan);
    if (source != null) {
      return new RowSteps(plan, source);
    }
    boolean byRow =
        switch (plan) {
          case Plan.Filter _, Plan.Project _, Plan.Unnest _ -> true;
          case Plan.Join join -> allowed.test(join);
          default -> false;
        };
    RowSteps rest = byRow ? of(below(plan), allowed) : null;
    return rest == null ? null : new RowSteps(plan, rest.source);
  }

  static boolean isConstant(Plan plan) {
    return Plans.steps(plan).stream()
        .allMatch(
            step ->
                step instanceof Plan.Values
                    || step instanceof Plan.Project
                    || step instanceof Plan.Filter);
  }

  private static Plan below(Plan step) {
    return Plans.inputs(step).getFirst();
  }

  /** The right sides of its joins that read tables. */
  List<Plan> otherSides() {
    List<Plan> sides = new ArrayList<>();
    for (Plan at = plan; !(at instanceof Plan.Scan); at = below(at)) {
      if (at instanceof Plan.Join join && !isConstant(join.right())) {
        sides.add(join.right());
      }
    }
    return sides;
  }

  /** The same steps on another scan, whose last column is also the last of theirs. */
  Plan carrying(Plan scan) {
    return carrying(scan, Plan.Join::right);
  }

  /** The same, with another right side for each join. */
  Plan carrying(Plan scan, Function<Plan.Join, Plan> right) {
    return carrying(plan, scan, right);
  }

  private static Plan carrying(Plan step, Plan scan, Function<Plan.Join, Plan> right) {
    if (step instanceof Plan.Scan) {
      return scan;
    }
    Plan input = carrying(below(step), scan, right);
    int carried = input.schema().size() - 1;
    return switch (step) {
      case Plan.Project project ->
          new Plan.Project(
              input,
              Plans.concat(project.exprs(), List.of(Exprs.column(input.schema(), carried))),
              Plans.concat(project.names(), List.of("part")));
      case Plan.Join join -> {
        Expr condition =
            Plans.renumber(join.condition(), index -> index < carried ? index : index + 1);
        yield withLast(
            new Plan.Join(
                input, right.apply(join), join.kind(), join.keys(), condition, join.strategy()),
            carried);
      }
      default -> withLast(Plans.mapInputs(step, _ -> input), carried);
    };
  }

  private static Plan withLast(Plan plan, int column) {
    List<Integer> others =
        IntStream.range(0, plan.schema().size()).filter(each -> each != column).boxed().toList();
    return Plans.select(plan, Plans.concat(others, List.of(column)));
  }

  /**
   * Whether an expression of its rows has few values in a part, given the table's columns that do.
   */
  boolean hasFewValues(Expr expr, IntPredicate ofTable) {
    BitSet read = Exprs.columns(List.of(expr));
    Plan at = plan;
    for (; !(at instanceof Plan.Scan); at = below(at)) {
      int width = below(at).schema().size();
      if (at instanceof Plan.Project project) {
        read = Exprs.columns(read.stream().mapToObj(project.exprs()::get).toList());
      } else if (at instanceof Plan.Unnest && (read.get(0) || read.get(width))) {
        return false;
      } else {
        read = read.get(0, width);
      }
    }
    return read.stream().map(((Plan.Scan) at).columns()::get).allMatch(ofTable);
  }
}
