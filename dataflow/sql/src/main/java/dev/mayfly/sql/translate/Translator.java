package dev.mayfly.sql.translate;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.aggregate.Ordering;
import dev.mayfly.sql.calcite.Analyzer;
import dev.mayfly.sql.calcite.Meaning;
import dev.mayfly.sql.calcite.Refusals;
import dev.mayfly.sql.calcite.WithUse;
import dev.mayfly.sql.subquery.Allowance;
import dev.mayfly.sql.subquery.OuterColumns;
import dev.mayfly.sql.subquery.Relations;
import dev.mayfly.sql.subquery.Subqueries;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.core.Values;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;

/** Translates the operators of one query or subquery. */
public final class Translator {
  private static final Schema UNREAD = Schema.parse("unread BOOLEAN");

  /** What a SELECT without FROM reads. */
  static final Plan ONE_ROW = new Plan.Values(UNREAD, List.of(Row.of(true)));

  private final List<Expr> arguments;
  private final int depth;

  /** The plans of the WITH queries and of the tables' uses, for the whole statement. */
  private final IdentityHashMap<RelNode, Plan> named;

  private final Allowance allowance;
  private final Dialect dialect;

  private Translator(
      List<Expr> arguments,
      int depth,
      IdentityHashMap<RelNode, Plan> named,
      Allowance allowance,
      Dialect dialect) {
    this.dialect = dialect;
    this.allowance = allowance;
    this.named = named;
    this.arguments = arguments;
    this.depth = depth;
  }

  /**
   * Translates a whole query.
   *
   * @param targets the columns of a table that take a row of so many values; none for a plain query
   */
  public static Plan translate(
      Analyzer.Analysis query, Allowance allowance, IntFunction<List<Schema.Column>> targets) {
    RelRoot root = query.root();
    Dialect dialect = query.settings().dialect();
    IdentityHashMap<RelNode, Plan> named = new IdentityHashMap<>();
    // Trino does round the rows of VALUES to their common type.
    Plan plan =
        new Translator(List.of(), 0, named, allowance, dialect)
            .toward(
                root.rel,
                dialect == Dialect.TRINO ? List.of() : targets.apply(root.fields.size()),
                false);
    List<Expr> columns = Untyped.columns(plan);
    return new Plan.Project(
        plan,
        root.fields.stream().map(field -> columns.get(field.getKey())).toList(),
        query.headings());
  }

  /** Translates rows for a table, which a UNION above them may have {@code compared}. */
  private Plan toward(RelNode node, List<Schema.Column> targets, boolean compared) {
    if (!(node instanceof SetOp set)
        || set.kind != SqlKind.UNION
        || targets.size() != set.getRowType().getFieldCount()) {
      return translate(node);
    }
    List<Plan> inputs =
        set.getInputs().stream()
            .map(input -> unordered(toward(input, targets, compared || !set.all)))
            .toList();
    return Untyped.restore(
        set, inputs, SetOperations.translate(set, inputs, targets, compared || !set.all));
  }

  /** The translator of a subquery that reads these outer values. */
  Translator inside(List<Expr> outerValues) {
    return new Translator(outerValues, depth + 1, named, allowance, dialect);
  }

  private Plan named(RelNode query) {
    Plan plan = named.get(query);
    if (plan == null) {
      plan = Relations.withOrigins(translate(query));
      named.put(query, plan);
    }
    return plan;
  }

  /** Translates a step whose order does not matter. */
  Plan unordered(RelNode node) {
    return unordered(translate(node));
  }

  private static Plan unordered(Plan plan) {
    return Untyped.like(plan, Orderings.unordered(plan));
  }

  private Plan translate(RelNode node) {
    boolean keepsOrder = node instanceof Filter || node instanceof Project || node instanceof Sort;
    List<Plan> inputs =
        node.getInputs().stream()
            .map(this::translate)
            .map(input -> keepsOrder ? input : unordered(input))
            .toList();
    return Untyped.restore(node, inputs, step(node, inputs));
  }

  private Plan step(RelNode node, List<Plan> inputs) {
    return switch (node) {
      case WithUse use -> named(use.query());
      case TableScan scan ->
          named.computeIfAbsent(
              scan, _ -> scan.getTable().unwrapOrThrow(Analyzer.Table.class).rows());
      case Values values
          when values.getTuples().size() == 1 && values.getRowType().getFieldCount() == 1 ->
          ONE_ROW;
      case Filter filter ->
          inOrder(
              inputs.getFirst(),
              List.of(filter.getCondition()),
              (input, _) -> over(input).filter(filter.getCondition()));
      case Project project ->
          inOrder(
              inputs.getFirst(),
              project.getProjects(),
              (input, order) -> over(input).project(project.getProjects(), order));
      case Join join
          when Expressions.meaning(join.getCondition()) instanceof Meaning.Members members ->
          Refusals.locating(
              Expressions.place(join.getCondition()),
              "In " + members.function() + ": ",
              () -> members(join, members, inputs.getFirst()));
      case Join join -> join(join, inputs.getFirst(), inputs.getLast());
      case Aggregate aggregate -> Groupings.translate(aggregate, inputs.getFirst(), dialect);
      case SetOp set -> SetOperations.translate(set, inputs, List.of(), true);
      case Sort sort -> Orderings.translate(sort, inputs.getFirst());
      default -> throw new IllegalArgumentException(node.getRelTypeName() + " is not supported");
    };
  }

  private static Plan inOrder(
      Plan input, List<RexNode> nodes, BiFunction<Plan, List<Ordering>, Plan> step) {
    return nodes.stream().anyMatch(Expressions::losesOrder)
        ? Orderings.through(input, step)
        : step.apply(input, List.of());
  }

  private Expressions over(Plan input) {
    return new Expressions(
        new Subqueries(input, new OuterColumns(depth), allowance),
        arguments,
        this::inside,
        dialect);
  }

  /** Yields the left columns, and then those of each member. */
  private Plan members(Join join, Meaning.Members members, Plan left) {
    List<RexNode> operands = ((RexCall) join.getCondition()).getOperands();
    int width = left.schema().size();
    if (RelOptUtil.InputFinder.bits(operands.getFirst()).length() > width) {
      throw new IllegalArgumentException("It can read only the tables before it");
    }
    List<RexNode> row =
        new ArrayList<>(
            members.ofJson()
                ? operands.subList(0, 1)
                : ((RexCall) operands.getFirst()).getOperands());
    row.addAll(join.getCluster().getRexBuilder().identityProjects(join.getLeft().getRowType()));
    Plan input = over(left).project(row, List.of());
    boolean keepsEmpty = join.getJoinType() == JoinRelType.LEFT;
    if (!members.ofJson()) {
      int named = join.getRight().getRowType().getFieldCount();
      return over(new Unnesting(row.size() - width, members.numbered(), named, keepsEmpty)
              .of(input))
          .filter(operands.getLast());
    }
    Plan unnested = new Plan.Unnest(input, keepsEmpty);
    List<Expr> columns = Relations.columns(unnested);
    return over(Relations.project(
            unnested, Relations.concat(columns.subList(1, width + 2), columns.subList(0, 1))))
        .filter(operands.getLast());
  }

  private Plan join(Join join, Plan left, Plan right) {
    if (join.getJoinType() == JoinRelType.INNER) {
      return pairsOf(left, right).filter(join.getCondition());
    } else if (Expressions.findSubquery(join.getCondition()) == null) {
      return outerJoin(join.getJoinType(), left, right, join.getCondition());
    }
    var values = new SideValues(join);
    Plan joined =
        outerJoin(
            join.getJoinType(),
            over(left).project(values.left(), List.of()),
            over(right).project(values.right(), List.of()),
            values.condition());
    List<Expr> all = Untyped.columns(joined);
    List<Expr> kept = new ArrayList<>(all.subList(0, left.schema().size()));
    all.stream().skip(values.left().size()).limit(right.schema().size()).forEach(kept::add);
    return Relations.project(joined, kept);
  }

  private Expressions pairsOf(Plan left, Plan right) {
    return over(Relations.join(left, right, Plan.JoinKind.INNER, List.of()));
  }

  private Plan outerJoin(JoinRelType type, Plan left, Plan right, RexNode condition) {
    List<Expr> on = List.of(pairsOf(left, right).translate(condition));
    return switch (type) {
      case LEFT -> Relations.join(left, right, Plan.JoinKind.LEFT, on);
      case SEMI -> Relations.join(left, right, Plan.JoinKind.SEMI, on);
      case ANTI -> Relations.join(left, right, Plan.JoinKind.ANTI, on);
      case RIGHT -> fromTheRight(left, right, Plan.JoinKind.LEFT, on.getFirst());
      case FULL ->
          new Plan.UnionAll(
              List.of(
                  Relations.join(left, right, Plan.JoinKind.LEFT, on),
                  fromTheRight(left, right, Plan.JoinKind.ANTI, on.getFirst())));
      default -> throw new IllegalArgumentException(type + " join is not supported");
    };
  }

  /** Joins the right side to the left, and yields the left columns first, as nulls if need be. */
  private static Plan fromTheRight(Plan left, Plan right, Plan.JoinKind kind, Expr on) {
    List<Expr> second = Relations.columns(right);
    List<Expr> first = Relations.shift(Relations.columns(left), second.size());
    Plan joined =
        Relations.join(
            /* left= */ right,
            /* right= */ left,
            kind,
            List.of(Exprs.inline(on, Relations.concat(first, second))));
    List<Expr> nulls =
        first.stream().<Expr>map(each -> new Expr.Literal(null, each.type())).toList();
    return Relations.project(joined, Relations.concat(kind.yieldsRight() ? first : nulls, second));
  }
}
