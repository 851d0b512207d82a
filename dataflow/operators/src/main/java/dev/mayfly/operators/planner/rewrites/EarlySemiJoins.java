package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Moves a semi join below inner joins, to the one input that it asks about. It stays if that input
 * is most of them, since the other joins may leave it far fewer rows.
 *
 * @param semi a join that has a condition, and no keys yet
 */
record EarlySemiJoins(Sizes sizes, Plan.Join semi) {
  /** The left side with the join inside it, or nothing if the join should stay. */
  Optional<Plan> move() {
    return semi.kind() == Plan.JoinKind.SEMI && Plans.cannotFail(semi.condition())
        ? into(semi.left(), column -> column)
        : Optional.empty();
  }

  /** Moves it into a step, given where each column that it asks about is in that step. */
  private Optional<Plan> into(Plan step, IntUnaryOperator place) {
    return switch (step) {
      case Plan.Filter filter -> into(filter.input(), place).map(with(step));
      case Plan.Project project
          when asked(place).allMatch(at -> project.exprs().get(at) instanceof Expr.Column) ->
          into(
                  project.input(),
                  place.andThen(at -> ((Expr.Column) project.exprs().get(at)).index()))
              .map(with(step));
      case Plan.Join join when join.kind() == Plan.JoinKind.INNER -> intoOneSide(join, place);
      default -> Optional.empty();
    };
  }

  private static Function<Plan, Plan> with(Plan step) {
    return input -> Plans.mapInputs(step, _ -> input);
  }

  private Optional<Plan> intoOneSide(Plan.Join join, IntUnaryOperator place) {
    int width = join.left().schema().size();
    if (asked(place).allMatch(at -> at < width)) {
      return intoOrOnto(join.left(), place).map(left -> between(join, left, join.right()));
    }
    return asked(place).allMatch(at -> at >= width)
        ? intoOrOnto(join.right(), place.andThen(at -> at - width))
            .map(right -> between(join, join.left(), right))
        : Optional.empty();
  }

  private static Plan between(Plan.Join join, Plan left, Plan right) {
    return new Plan.Join(left, right, join.kind(), join.keys(), join.condition(), join.strategy());
  }

  private Optional<Plan> intoOrOnto(Plan input, IntUnaryOperator place) {
    return into(input, place).or(() -> onto(input, place));
  }

  private Optional<Plan> onto(Plan input, IntUnaryOperator place) {
    if (2 * sizes.bytes(input) >= sizes.bytes(semi.left())) {
      return Optional.empty();
    }
    int before = semi.left().schema().size();
    int after = input.schema().size();
    Expr condition =
        Plans.renumber(
            semi.condition(), at -> at < before ? place.applyAsInt(at) : at - before + after);
    return Optional.of(
        new Plan.Join(input, semi.right(), semi.kind(), List.of(), condition, semi.strategy()));
  }

  private IntStream asked(IntUnaryOperator place) {
    int width = semi.left().schema().size();
    return Exprs.columns(List.of(semi.condition())).stream().filter(at -> at < width).map(place);
  }
}
