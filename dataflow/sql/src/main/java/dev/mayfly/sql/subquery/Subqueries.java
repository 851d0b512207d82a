package dev.mayfly.sql.subquery;

import static dev.mayfly.sql.subquery.Relations.columns;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.expression.AnyValue;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.Scalars;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A plan to which subqueries are joined, one after another. It keeps its columns and gains more.
 * Subqueries, and the operands that they are compared with, read it through {@link #outer}.
 */
public final class Subqueries {
  private static final Aggregation ROWS = Aggregation.of(Aggregation.Function.COUNT, Exprs.TRUE);
  private static final Expr ZERO = Exprs.literal(0L);

  private final OuterColumns outer;
  private final Allowance allowance;
  private Plan plan;

  /** The plan before its first subquery, or null while it has none. */
  private @Nullable Plan bare;

  /** The plan after it last dropped rows. A guarded subquery must see no others. */
  private Plan kept;

  /** True in the rows that need the subqueries that are being joined. */
  private Expr needed = Exprs.TRUE;

  public Subqueries(Plan plan, OuterColumns outer, Allowance allowance) {
    this.allowance = allowance;
    this.plan = plan;
    this.kept = plan;
    this.outer = outer;
  }

  public Plan plan() {
    return plan;
  }

  public OuterColumns outer() {
    return outer;
  }

  /** Starts again on a plan that has this one's rows. */
  public Subqueries over(Plan wider) {
    return new Subqueries(wider, outer, allowance);
  }

  public void keep(Expr condition) {
    plan = new Plan.Filter(plan, condition);
    kept = plan;
  }

  /** Builds a value that is used only where a condition is true, as a CASE's branch is. */
  public Expr onlyWhere(Expr condition, Supplier<Expr> value) {
    Expr before = needed;
    needed =
        before.equals(Exprs.TRUE)
            ? condition
            : new Expr.Case(before, condition, Exprs.literal(false));
    Expr built = value.get();
    needed = before;
    return built;
  }

  /** Keeps the rows for which the subquery has a row, or those for which it has none. */
  public void keepIfExists(Plan subquery, boolean wanted) {
    Plan rows = withoutLimit(subquery);
    if (outer.readBy(rows).isEmpty()) {
      keep(wanted ? exists(rows) : new Expr.Not(exists(rows)));
    } else {
      join(decorrelation(rows).rows(rows), wanted ? Plan.JoinKind.SEMI : Plan.JoinKind.ANTI);
      kept = plan;
    }
  }

  /** Keeps the rows for which {@code operands IN subquery} is true, or those where it is false. */
  public void keepIfIn(List<Expr> operands, Plan subquery, boolean wanted) {
    keepIfExists(new Plan.Filter(subquery, equal(operands, subquery)), wanted);
    if (!wanted && dividesDoubts(operands)) {
      NullMatches.of(operands, subquery, outer).forEach(doubt -> keepIfExists(doubt, false));
    } else if (!wanted) {
      keep(new Expr.Not(isInDoubt(operands, subquery)));
    }
  }

  public Expr exists(Plan subquery) {
    return isPositive(aggregates(withoutLimit(subquery), List.of(ROWS)).getFirst());
  }

  /** The subquery's one value, or null. Using it fails the job if there are more. */
  public Expr scalar(Plan subquery) {
    if (hasOneRow(subquery)) {
      return attach(subquery).getFirst();
    }
    List<Expr> found =
        aggregates(
            subquery,
            List.of(
                Aggregation.of(
                    Aggregation.Function.MIN, AnyValue.candidate(columns(subquery).getFirst())),
                ROWS));
    return new Expr.Call("only value", found, found.getFirst().type());
  }

  /** Fails in the rows that need a subquery of nulls, if it has several. It drops no row. */
  public void requireScalarNull(Plan subquery) {
    Expr isNull = new Expr.IsNull(scalar(subquery));
    plan = new Plan.Filter(plan, new Expr.Case(needed, isNull, Exprs.TRUE));
  }

  /** The three-valued {@code operands IN subquery}. */
  public Expr in(List<Expr> operands, Plan subquery) {
    Plan rows = needed.equals(Exprs.TRUE) ? subquery : Relations.withOrigins(subquery);
    return threeValued(
        exists(new Plan.Filter(rows, equal(operands, rows))), isInDoubt(operands, rows));
  }

  /** The three-valued ANY of an inequality, which only the extremes decide. */
  public Expr any(Expr.Comparison comparison, Expr operand, Plan subquery) {
    if (subquery.schema().type(0).isNested()) {
      throw new IllegalArgumentException(
          "ANY or ALL of arrays, maps or rows is not supported, except for = ANY");
    }
    List<Expr> found =
        aggregates(
            subquery,
            List.of(
                ROWS,
                of(Aggregation.Function.COUNT, subquery),
                of(Aggregation.Function.MIN, subquery),
                of(Aggregation.Function.MAX, subquery)));
    Expr value = outer.bind(operand, index -> index);
    return threeValued(
        Scalars.apply(
            "or",
            Coercion.compare(comparison, value, found.get(2)),
            Coercion.compare(comparison, value, found.get(3))),
        meetsNull(value, found.get(0), found.get(1)));
  }

  private static Expr threeValued(Expr matches, Expr inDoubt) {
    return Scalars.apply("case", matches, inDoubt, Exprs.TRUE, Coercion.NULL, Exprs.literal(false));
  }

  /** Whether comparing the operands with some row of the subquery gives null. */
  private Expr isInDoubt(List<Expr> operands, Plan subquery) {
    if (dividesDoubts(operands)) {
      return NullMatches.of(operands, subquery, outer).stream()
          .map(this::exists)
          .reduce((first, second) -> Scalars.apply("or", first, second))
          .orElseThrow();
    } else if (operands.size() == 1 && operands.getFirst().type().isNested()) {
      return nestedIsInDoubt(operands.getFirst(), subquery);
    } else if (operands.size() > 1) {
      return exists(new Plan.Filter(subquery, new Expr.IsNull(equal(operands, subquery))));
    }
    List<Expr> counts =
        aggregates(subquery, List.of(ROWS, of(Aggregation.Function.COUNT, subquery)));
    return meetsNull(outer.bind(operands.getFirst(), index -> index), counts.get(0), counts.get(1));
  }

  /**
   * Only pairs with a null somewhere need to be compared. Either side's rows that have one find
   * their partners by a key, so those that have none cost no comparisons.
   */
  private Expr nestedIsInDoubt(Expr operand, Plan subquery) {
    Plan values = Relations.distinct(subquery);
    Expr value = columns(values).getFirst();
    Expr unknown = new Expr.IsNull(Scalars.apply("=", operand, value));
    Plan marked =
        Relations.aggregate(
            values, List.of(value), List.of(Aggregation.of(Aggregation.Function.MAX, Exprs.TRUE)));
    return Scalars.apply(
        "or",
        exists(Relations.filter(values, List.of(hasNull(value), unknown))),
        exists(
            Relations.filter(
                marked,
                List.of(
                    Scalars.apply("=", hasNull(operand), columns(marked).getLast()), unknown))));
  }

  private static Expr hasNull(Expr nested) {
    return new Expr.IsNull(Scalars.apply("=", nested, nested));
  }

  /** Comparing every pair of rows is slower, but takes fewer stages. */
  private boolean dividesDoubts(List<Expr> operands) {
    return operands.size() > 1
        && operands.stream().noneMatch(each -> each.type().isNested())
        && allowance.takeRewrite();
  }

  private static Expr meetsNull(Expr operand, Expr rows, Expr values) {
    return Scalars.apply(
        "and",
        isPositive(rows),
        Scalars.apply("or", new Expr.IsNull(operand), Scalars.apply("<", values, rows)));
  }

  private static Expr isPositive(Expr count) {
    return Scalars.apply(">", count, ZERO);
  }

  private static Expr equal(List<Expr> operands, Plan subquery) {
    List<Expr> columns = columns(subquery);
    return Exprs.and(
        IntStream.range(0, operands.size())
            .mapToObj(index -> Scalars.apply("=", operands.get(index), columns.get(index)))
            .toList());
  }

  private static Aggregation of(Aggregation.Function function, Plan subquery) {
    return Aggregation.of(function, columns(subquery).getFirst());
  }

  private List<Expr> aggregates(Plan subquery, List<Aggregation> aggregations) {
    return attach(Relations.aggregate(subquery, List.of(), aggregations));
  }

  /** Joins a subquery that has exactly one row, and returns that row. */
  private List<Expr> attach(Plan subquery) {
    return needed.equals(Exprs.TRUE)
        ? attach(subquery, false)
        : attach(WideSums.in(subquery), !outer.mayFail(subquery));
  }

  /** A subquery in which only a sum can fail is common, and hardly ever worth a guard's stages. */
  private List<Expr> attach(Plan subquery, boolean onlySumsMayFail) {
    if (!needed.equals(Exprs.TRUE) && subquery instanceof Plan.Project last) {
      // Computed in the CASE's own branch, these need no other guard.
      List<Expr> row = attach(last.input(), onlySumsMayFail);
      if (Exprs.inlinesCheaply(last.exprs(), row)) {
        return over(row, last.exprs());
      }
    }
    boolean exposed = !needed.equals(Exprs.TRUE) && outer.mayFail(subquery);
    Optional<Deferred.Rows> deferred = exposed ? Deferred.of(subquery, outer) : Optional.empty();
    if (deferred.isPresent()
        && (onlySumsMayFail || allowance.isScarce())
        && allowance.takeRewrite()) {
      return over(attach(deferred.get().plan(), false), deferred.get().values());
    }
    Decorrelation.Lifted lifted =
        exposed && allowance.takeGuard()
            ? new Guard(needed, outer, deferred.isEmpty()).lift(outerRows(kept, subquery), subquery)
            : decorrelation(subquery).lift(subquery);
    return join(lifted, Plan.JoinKind.LEFT);
  }

  /** Reads expressions over a subquery's row from the columns that hold it after its join. */
  private List<Expr> over(List<Expr> row, List<Expr> exprs) {
    return exprs.stream()
        .map(each -> outer.bind(Deferred.inline(each, row), index -> index))
        .toList();
  }

  private Decorrelation decorrelation(Plan subquery) {
    bare = bare == null ? plan : bare;
    return new Decorrelation(outerRows(bare, subquery), outer, subquery, false);
  }

  /** A domain may have values to spare, so it need not repeat the subqueries before this one. */
  private Plan outerRows(Plan earlier, Plan subquery) {
    BitSet read = Exprs.columns(List.of(needed));
    outer.readBy(subquery).forEach(read::set);
    return read.length() <= earlier.schema().size() ? earlier : plan;
  }

  private List<Expr> join(Decorrelation.Lifted subquery, Plan.JoinKind kind) {
    int width = plan.schema().size();
    plan = Relations.join(plan, subquery.plan(), kind, joined(subquery.conditions(), width));
    return joined(subquery.outputs(), width);
  }

  private List<Expr> joined(List<Expr> exprs, int width) {
    return Relations.shift(exprs, width).stream()
        .map(each -> outer.bind(each, index -> index))
        .toList();
  }

  private static boolean hasOneRow(Plan plan) {
    return plan instanceof Plan.Project project
        ? hasOneRow(project.input())
        : plan instanceof Plan.Aggregate aggregate && aggregate.keys().isEmpty();
  }

  /** Drops what cannot change whether there is a row. */
  private static Plan withoutLimit(Plan plan) {
    if (plan instanceof Plan.Sort sort && sort.offset() == 0 && sort.limit() > 0) {
      return withoutLimit(sort.input());
    }
    return plan instanceof Plan.Project project ? withoutLimit(project.input()) : plan;
  }
}
