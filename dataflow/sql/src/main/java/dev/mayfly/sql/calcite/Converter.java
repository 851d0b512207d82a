package dev.mayfly.sql.calcite;

import com.google.common.collect.ImmutableList;
import dev.mayfly.api.plan.Expr;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.prepare.Prepare;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql2rel.SqlRexContext;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Calcite's conversion to algebra, except for subqueries. Each becomes an opaque call whose
 * operands are the outer values that it reads, so nothing depends on correlation variables.
 */
final class Converter extends SqlToRelConverter {
  /** A subquery that is being converted, and the outer values that it has read so far. */
  private record Frame(Blackboard outside, List<RexNode> arguments) {}

  private final Deque<Frame> frames = new ArrayDeque<>();
  private final Set<Blackboard> grouped = new HashSet<>();

  /** The WITH queries that have been met, and those of them that have been converted for good. */
  private final Set<SqlNode> named = Collections.newSetFromMap(new IdentityHashMap<>());

  private final IdentityHashMap<SqlNode, RelNode> converted = new IdentityHashMap<>();
  private int subqueries;

  Converter(SqlValidator validator, Prepare.CatalogReader catalog, RelOptCluster cluster) {
    super(
        (_, _, _, _) -> {
          throw new IllegalStateException("There are no views");
        },
        validator,
        catalog,
        cluster,
        _ -> Converter::convertCall,
        config()
            .withExpand(false)
            .withRemoveSortInSubQuery(false)
            .withTrimUnusedFields(false)
            .withRelBuilderConfigTransform(
                builder ->
                    builder
                        .withSimplify(false)
                        .withSimplifyValues(false)
                        .withBloat(-1)
                        .withPushJoinCondition(false)));
  }

  private static RexNode convertCall(SqlRexContext context, SqlCall call) {
    if (call.getKind() == SqlKind.AS) {
      return context.convertExpression(call.operand(0));
    }
    if (!(call.getOperator() instanceof Opaque)) {
      throw Refusals.unsupported(call, call.getOperator().getName() + " in this place");
    }
    return context
        .getRexBuilder()
        .makeCall(
            call.getOperator(),
            call.getOperandList().stream().map(context::convertExpression).toList());
  }

  @Override
  protected @Nullable RexNode convertExtendedExpression(SqlNode node, Blackboard board) {
    if (node instanceof SqlCall call && call.getOperator() instanceof OuterValue outer) {
      return outer.owner().equals(board.scope.getNode())
          ? board.convertExpression(outer.value())
          : parameter(node, List.of(), board);
    }
    return switch (node.getKind()) {
      case IDENTIFIER -> column((SqlIdentifier) node, board);
      case OTHER -> Names.isMerged(node) ? merged((SqlCall) node, board) : null;
      case SCALAR_QUERY -> subquery(Meaning.Form.SCALAR, SqlKind.EQUALS, (SqlCall) node, board);
      case EXISTS -> subquery(Meaning.Form.EXISTS, SqlKind.EQUALS, (SqlCall) node, board);
      case IN -> subquery(Meaning.Form.ANY, SqlKind.EQUALS, (SqlCall) node, board);
      case NOT_IN -> not(subquery(Meaning.Form.ANY, SqlKind.EQUALS, (SqlCall) node, board), node);
      case SOME -> subquery(Meaning.Form.ANY, comparisonOf(node), (SqlCall) node, board);
      case ALL ->
          not(
              subquery(
                  Meaning.Form.ANY, comparisonOf(node).negateNullSafe(), (SqlCall) node, board),
              node);
      default -> null;
    };
  }

  @Override
  protected RelRoot convertQueryRecursive(
      SqlNode query, boolean top, @Nullable RelDataType target) {
    if (query instanceof SqlWith with) {
      with.withList.forEach(item -> named.add(((SqlWithItem) item).query));
    }
    if (!named.contains(query)) {
      return super.convertQueryRecursive(query, top, target);
    }
    RelNode known = converted.get(query);
    if (known == null) {
      int before = outerReads();
      RelRoot root = super.convertQueryRecursive(query, top, target);
      if (outerReads() > before) {
        return root;
      }
      known = root.project();
      converted.put(query, known);
    }
    return RelRoot.of(new WithUse(known), query.getKind());
  }

  private int outerReads() {
    return frames.stream().mapToInt(frame -> frame.arguments().size()).sum();
  }

  @Override
  protected RelNode createAggregate(
      Blackboard board,
      ImmutableBitSet keys,
      ImmutableList<ImmutableBitSet> keySets,
      List<AggregateCall> calls) {
    grouped.add(board);
    // Calcite's builder would first try to prove the keys unique, with code that it compiles then.
    return new Grouped(board.root(), keys, keySets, calls);
  }

  private static SqlKind comparisonOf(SqlNode node) {
    return ((SqlQuantifyOperator) ((SqlCall) node).getOperator()).comparisonKind;
  }

  private RexNode opaque(String name, Meaning meaning, SqlNode at, List<RexNode> operands) {
    return rexBuilder.makeCall(new Opaque(name, meaning, at.getParserPosition()), operands);
  }

  private RexNode not(RexNode operand, SqlNode at) {
    return opaque("not", new Meaning.Call("not"), at, List.of(operand));
  }

  private RexNode subquery(Meaning.Form form, SqlKind kind, SqlCall call, Blackboard board) {
    List<RexNode> operands = new ArrayList<>();
    if (form == Meaning.Form.ANY) {
      SqlNode left = call.operand(0);
      (left.getKind() == SqlKind.ROW ? ((SqlCall) left).getOperandList() : List.of(left))
          .forEach(each -> operands.add(board.convertExpression(each)));
    }
    int compared = operands.size();
    frames.push(new Frame(board, new ArrayList<>()));
    RelNode query = convertQueryRecursive(call.getOperandList().getLast(), false, null).project();
    operands.addAll(frames.pop().arguments());
    Expr.Comparison comparison =
        switch (kind) {
          case NOT_EQUALS -> Expr.Comparison.NOT_EQUAL;
          case LESS_THAN -> Expr.Comparison.LESS;
          case LESS_THAN_OR_EQUAL -> Expr.Comparison.LESS_OR_EQUAL;
          case GREATER_THAN -> Expr.Comparison.GREATER;
          case GREATER_THAN_OR_EQUAL -> Expr.Comparison.GREATER_OR_EQUAL;
          default -> Expr.Comparison.EQUAL;
        };
    return opaque(
        "subquery " + subqueries++,
        new Meaning.Subquery(form, comparison, compared, query),
        call,
        operands);
  }

  /** A column of an enclosing query as a parameter, or null for a column of this one. */
  private @Nullable RexNode column(SqlIdentifier name, Blackboard board) {
    if (isOuter(name, board)) {
      return parameter(board.scope.fullyQualify(name).identifier, List.of(name), board);
    }
    // Keys never get here. The validator misses a column that only a subquery reads.
    if (grouped.contains(board)) {
      throw Refusals.at(name.getParserPosition(), "Expression '" + name + "' is not being grouped");
    }
    return null;
  }

  /** Likewise. It is one parameter, since it may be a key where its parts are not. */
  private @Nullable RexNode merged(SqlCall column, Blackboard board) {
    List<SqlIdentifier> names = parts(column).toList();
    return names.stream().allMatch(name -> isOuter(name, board))
        ? parameter(column, names, board)
        : null;
  }

  private static Stream<SqlIdentifier> parts(SqlNode column) {
    return column instanceof SqlCall call
        ? call.getOperandList().stream().flatMap(Converter::parts)
        : Stream.of((SqlIdentifier) column);
  }

  private boolean isOuter(SqlIdentifier name, Blackboard board) {
    return !frames.isEmpty() && !Objects.equals(owner(name, board), board.scope);
  }

  /** Has the query around this one compute a value from these columns of an enclosing query. */
  private RexNode parameter(SqlNode value, List<SqlIdentifier> names, Blackboard board) {
    Frame frame = frames.pop();
    for (SqlIdentifier name : names) {
      SqlIdentifier qualified = board.scope.fullyQualify(name).identifier;
      Refusals.refuseIf(
          !Objects.equals(owner(qualified, frame.outside()), owner(name, board)),
          name,
          "Reading " + name + " where another table hides its own");
    }
    frame.arguments().add(frame.outside().convertExpression(value));
    frames.push(frame);
    int index = frame.arguments().size() - 1;
    return opaque("parameter " + index, new Meaning.Parameter(index), value, List.of());
  }

  private SqlValidatorScope owner(SqlIdentifier name, Blackboard board) {
    SqlValidatorScope.ResolvedImpl resolved = new SqlValidatorScope.ResolvedImpl();
    board.scope.resolve(
        board.scope.fullyQualify(name).prefix(), catalogReader.nameMatcher(), false, resolved);
    return resolved.only().scope;
  }
}
