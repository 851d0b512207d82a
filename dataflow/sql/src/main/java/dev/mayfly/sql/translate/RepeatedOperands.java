package dev.mayfly.sql.translate;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.scalar.Lambdas;
import dev.mayfly.operators.scalar.Scalars;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Many functions are expanded to expressions that have an operand more than once, and later steps
 * walk those as trees. So that nested calls don't double in size, large operands are computed once.
 */
final class RepeatedOperands {
  /** A smaller one is left repeated, where the planner can see keys and ranges in it. */
  private static final int LARGE_PARTS = 500;

  /** These compute their later operands only in some rows. */
  private static final Set<String> CHOOSING =
      Set.of("case", "if", "coalesce", "ifnull", "nvl", "and", "or");

  private RepeatedOperands() {}

  /**
   * The expansion of a call, as a lambda of its operands if it repeats a large one.
   *
   * @param lambdas builds calls at the place of this one
   */
  static Expr computeOnce(String function, List<Expr> given, Expr expansion, Lambdas lambdas) {
    List<Expr> eager = CHOOSING.contains(function) ? given.subList(0, 1) : given;
    if (eager.stream().noneMatch(RepeatedOperands::isLarge)) {
      return expansion;
    }
    List<Expr> operands =
        eager.stream().filter(each -> !Exprs.children(each).isEmpty()).distinct().toList();
    int[] uses = new int[operands.size()];
    var _ =
        replace(
            expansion,
            operands,
            at -> {
              uses[at]++;
              return operands.get(at);
            });
    if (IntStream.range(0, uses.length)
        .noneMatch(at -> uses[at] > 1 && isLarge(operands.get(at)))) {
      return expansion;
    }
    List<Expr> used =
        IntStream.range(0, uses.length).filter(at -> uses[at] > 0).mapToObj(operands::get).toList();
    var body =
        new Lambdas.Written(1, row -> replace(expansion, used, at -> member(row.getFirst(), at)));
    Expr rows = Scalars.apply("array of", Scalars.apply("row", used));
    return member(lambdas.apply("transform", List.of(rows), List.of(body)), 0);
  }

  private static Expr member(Expr whole, int index) {
    return Scalars.apply("[]", whole, Exprs.literal(index + 1));
  }

  private static Expr replace(Expr expr, List<Expr> operands, IntFunction<Expr> replacement) {
    int at = operands.indexOf(expr);
    return at >= 0
        ? replacement.apply(at)
        : Exprs.mapChildren(expr, child -> replace(child, operands, replacement));
  }

  private static boolean isLarge(Expr operand) {
    return parts(operand) >= LARGE_PARTS;
  }

  private static long parts(Expr expr) {
    long parts = expr instanceof Expr.Lambda lambda ? parts(lambda.body()) : 1;
    for (Expr child : Exprs.children(expr)) {
      parts += parts(child);
    }
    return parts;
  }
}
