package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.nested.Forms;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves filters towards the scans. A condition that can fail, such as a division, never moves to
 * where it would see rows that the plan drops first.
 */
final class FilterPushdown {
  private FilterPushdown() {}

  static Plan apply(Plan plan) {
    return push(plan, List.of());
  }

  /** Returns the plan, filtered by the conditions in order. */
  private static Plan push(Plan plan, List<Expr> conditions) {
    return switch (plan) {
      case Plan.Filter filter -> {
        List<Expr> all = new ArrayList<>(Exprs.conjuncts(filter.condition()));
        all.addAll(conditions);
        yield push(filter.input(), all);
      }
      case Plan.Project project -> pushThrough(project, conditions);
      case Plan.UnionAll union -> Plans.mapInputs(union, input -> push(input, conditions));
      case Plan.Aggregate aggregate when !aggregate.keys().isEmpty() -> {
        List<Expr> staying = new ArrayList<>(conditions);
        // A condition that tells equal keys apart would keep only a part of their group.
        List<Expr> onKeys =
            take(staying, 0, aggregate.keys().size(), Forms::areAlikeTo).stream()
                .map(each -> Exprs.inline(each, aggregate.keys()))
                .toList();
        yield filter(Plans.mapInputs(aggregate, input -> push(input, onKeys)), staying);
      }
      case Plan.Unnest unnest -> {
        List<Expr> staying = new ArrayList<>(conditions);
        List<Expr> passed = take(staying, 1, unnest.input().schema().size());
        passed.addAll(
            guards(staying, 1, unnest.input().schema().size(), () -> mayFail(unnest, List.of())));
        yield filter(Plans.mapInputs(unnest, input -> push(input, passed)), staying);
      }
      case Plan.Join join -> pushIntoJoin(join, conditions);
      default -> filter(Plans.mapInputs(plan, FilterPushdown::apply), conditions);
    };
  }

  /** A condition stays above if it would repeat much of the projection. */
  private static Plan pushThrough(Plan.Project project, List<Expr> conditions) {
    List<Expr> inlined = new ArrayList<>();
    List<Expr> staying = new ArrayList<>();
    for (Expr condition : conditions) {
      if (Exprs.inlinesCheaply(List.of(condition), project.exprs())
          && (staying.isEmpty() || Plans.cannotFail(condition))) {
        inlined.add(Exprs.inline(condition, project.exprs()));
      } else {
        staying.add(condition);
      }
    }
    return filter(Plans.mapInputs(project, input -> push(input, inlined)), staying);
  }

  private static Plan pushIntoJoin(Plan.Join join, List<Expr> conditions) {
    int width = join.left().schema().size();
    List<Expr> above = new ArrayList<>(conditions);
    List<Expr> within = new ArrayList<>(Exprs.conjuncts(join.condition()));
    if (join.kind() == Plan.JoinKind.INNER) {
      within.addAll(take(above, 0, Integer.MAX_VALUE));
    }
    List<Expr> left = takeWithImplied(above, 0, width);
    List<Expr> droppingLeft = above;
    if (join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.SEMI) {
      left.addAll(takeWithImplied(within, 0, width));
      droppingLeft = Plans.concat(within, above);
    }
    List<Expr> right = takeWithImplied(within, width, Integer.MAX_VALUE);
    left.addAll(guards(droppingLeft, 0, width, () -> mayFail(join, above)));
    right.addAll(
        guards(
            join.kind() == Plan.JoinKind.INNER ? droppingLeft : within,
            width,
            Integer.MAX_VALUE,
            () -> mayFail(join, above)));
    right.replaceAll(each -> Plans.renumber(each, index -> index - width));
    return filter(
        new Plan.Join(
            push(join.left(), left),
            push(join.right(), right),
            join.kind(),
            join.keys(),
            Exprs.and(within),
            join.strategy()),
        above);
  }

  /**
   * Copies of the conditions on these columns, which keep a row for which they fail. They spare a
   * step that can fail the rows that the conditions would drop after it.
   */
  private static List<Expr> guards(List<Expr> staying, int from, int to, BooleanSupplier needed) {
    return staying.stream()
        .filter(each -> Plans.readsOnly(each, from, to) && needed.getAsBoolean())
        .map(FilterPushdown::trueOrFailing)
        .toList();
  }

  private static Expr trueOrFailing(Expr condition) {
    Expr drops = new Expr.Not(isTrue(condition));
    return new Expr.Not(isTrue(new Expr.Call(Attempts.OR_NULL, List.of(drops), Type.BOOLEAN)));
  }

  private static Expr isTrue(Expr condition) {
    return new Expr.Compare(Expr.Comparison.NOT_DISTINCT, condition, Exprs.TRUE);
  }

  /**
   * Whether an array to unnest, or a link between a join's sides, can fail in these steps.
   *
   * @param filters the conditions just above them, which may become such links
   */
  private static boolean mayFail(Plan plan, List<Expr> filters) {
    return switch (plan) {
      case Plan.Filter filter ->
          mayFail(filter.input(), Plans.concat(filters, Exprs.conjuncts(filter.condition())));
      case Plan.Unnest(Plan.Project input, _) when !Plans.cannotFail(input.exprs().getFirst()) ->
          true;
      case Plan.Join join when !links(join, filters).allMatch(Plans::cannotFail) -> true;
      case Plan.Project _, Plan.Unnest _, Plan.Join _ ->
          Plans.inputs(plan).stream().anyMatch(input -> mayFail(input, List.of()));
      default -> false;
    };
  }

  private static Stream<Expr> links(Plan.Join join, List<Expr> filters) {
    int width = join.left().schema().size();
    return Stream.concat(
        join.keys().stream().flatMap(key -> Stream.of(key.left(), key.right())),
        Plans.concat(filters, Exprs.conjuncts(join.condition())).stream()
            .filter(
                each ->
                    !Plans.readsOnly(each, 0, width)
                        && !Plans.readsOnly(each, width, Integer.MAX_VALUE)));
  }

  /** Removes and returns the conditions that are safe to move and read only these columns. */
  private static List<Expr> take(List<Expr> conditions, int from, int to) {
    return take(conditions, from, to, _ -> true);
  }

  private static List<Expr> take(List<Expr> conditions, int from, int to, Predicate<Expr> allowed) {
    Predicate<Expr> movable =
        each -> Plans.cannotFail(each) && Plans.readsOnly(each, from, to) && allowed.test(each);
    List<Expr> taken = new ArrayList<>(conditions.stream().filter(movable).toList());
    conditions.removeIf(movable);
    return taken;
  }

  /** The same, and what the conditions that stay say of those columns. */
  private static List<Expr> takeWithImplied(List<Expr> conditions, int from, int to) {
    List<Expr> taken = take(conditions, from, to);
    for (Expr staying : conditions) {
      if (Plans.cannotFail(staying)) {
        taken.addAll(implied(staying, from, to));
      }
    }
    return taken;
  }

  /** Conditions on only these columns that are true wherever this one is. */
  private static List<Expr> implied(Expr condition, int from, int to) {
    if (Plans.readsOnly(condition, from, to)) {
      return List.of(condition);
    }
    if (!(condition instanceof Expr.Logic logic)) {
      return List.of();
    }
    List<List<Expr>> ofEach =
        logic.operands().stream().map(each -> implied(each, from, to)).toList();
    if (logic.connective() == Expr.Connective.AND) {
      return ofEach.stream().flatMap(List::stream).toList();
    }
    return ofEach.contains(List.of())
        ? List.of()
        : List.of(new Expr.Logic(Expr.Connective.OR, ofEach.stream().map(Exprs::and).toList()));
  }

  /** Plain comparisons go first, as in any other AND. */
  private static Plan filter(Plan plan, List<Expr> conditions) {
    List<Expr> inOrder = new ArrayList<>(conditions);
    inOrder.sort(Comparator.comparing(condition -> !Comparing.isPlain(condition)));
    return Plans.filter(plan, inOrder);
  }
}
