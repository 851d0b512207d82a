package dev.mayfly.sql.calcite;

import static dev.mayfly.sql.calcite.Refusals.refuseIf;

import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.scalar.Coercion;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUnnestOperator;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Masks {@code json_each} and UNNEST in a FROM clause. Calcite is shown an ordinary join with a
 * table of the right columns, so nothing depends on its correlation variables.
 */
final class UnnestMask {
  /** The alias of the one row that a FROM clause joins with if it starts with this function. */
  private static final String NO_TABLE = "no table";

  private static final String NAME = "json_each";

  private UnnestMask() {}

  static boolean isNoTable(String alias) {
    return TableNames.withoutMarks(alias).equals(NO_TABLE);
  }

  /** The call that an item of FROM is, or null. */
  static @Nullable SqlCall callIn(SqlNode item) {
    if (item.isA(Set.of(SqlKind.AS, SqlKind.LATERAL, SqlKind.COLLECTION_TABLE))) {
      return callIn(((SqlCall) item).operand(0));
    }
    return item instanceof SqlCall call
            && (call.getKind() == SqlKind.UNNEST
                || call.getOperator().getName().equalsIgnoreCase(NAME))
        ? call
        : null;
  }

  /** Joins a call that has no table before it with one row. */
  static SqlJoin afterOneRow(SqlNode item) {
    SqlParserPos place = item.getParserPosition();
    SqlNode unread = SqlValidatorUtil.addAlias(SqlLiteral.createNull(place), TableNames.MARK);
    return new SqlJoin(
        place,
        SqlValidatorUtil.addAlias(
            QueryMask.select(new SqlNodeList(List.of(unread), place), null, null), NO_TABLE),
        SqlLiteral.createBoolean(false, place),
        JoinType.CROSS.symbol(place),
        item,
        JoinConditionType.NONE.symbol(place),
        null);
  }

  /** Gives a call with no alias the function's name. */
  static SqlNode named(SqlNode item) {
    return item.getKind() == SqlKind.AS ? item : SqlValidatorUtil.addAlias(item, NAME);
  }

  /** Masks the right side and the condition of a join with a {@link #named} call. */
  static SqlJoin mask(SqlJoin join, ExpressionMask expressions) {
    SqlNode item = join.getRight();
    SqlCall call = Objects.requireNonNull(callIn(item));
    Meaning.Members meaning =
        call.getOperator() instanceof SqlUnnestOperator unnest
            ? new Meaning.Members(false, unnest.withOrdinality)
            : new Meaning.Members(true, false);
    SqlNode on = join.getCondition();
    boolean left = join.getJoinType() == JoinType.LEFT;
    boolean isTrue = on instanceof SqlLiteral flag && Objects.equals(flag.getValue(), true);
    refuseIf(
        join.isNatural()
            || on instanceof SqlNodeList
            || (left
                ? !isTrue
                : !Set.of(JoinType.COMMA, JoinType.CROSS, JoinType.INNER)
                    .contains(join.getJoinType())),
        join,
        meaning.function()
            + " other than after a comma, CROSS JOIN, JOIN ... ON or LEFT JOIN ... ON TRUE");
    refuseIf(
        call.operandCount() < 1 || (meaning.ofJson() && call.operandCount() > 2),
        call,
        meaning.function() + " of " + call.operandCount() + " arguments");
    List<SqlNode> arguments = expressions.mask(call.getOperandList());
    SqlNode json =
        ExpressionMask.apply(
            !meaning.ofJson() ? "row" : arguments.size() == 1 ? "as json text" : "json_extract",
            call,
            arguments);
    AggregateMask.refuseWindowIn(json, "FROM");
    SqlNode condition =
        ExpressionMask.asCondition(
            on == null ? expressions.constant(Exprs.TRUE, call) : expressions.mask(on));
    SqlNode table =
        row(
            meaning.ofJson() ? List.of("key", "value") : listedColumns((SqlCall) item),
            call,
            expressions);
    join.setRight(QueryMask.inside(item, _ -> table));
    FromMask.setOn(
        join,
        left ? JoinType.LEFT : JoinType.INNER,
        new Opaque(meaning.toString(), meaning, call.getParserPosition())
            .of(List.of(json, condition)));
    return join;
  }

  /** {@link TypedColumns} has listed them if the query does not. */
  private static List<String> listedColumns(SqlCall as) {

    return as.getOperandList().stream().skip(2).map(SqlNode::toString).toList();
  }

  private static SqlNode row(List<String> names, SqlNode at, ExpressionMask expressions) {
    List<SqlNode> items =
        names.stream()
            .map(name -> SqlValidatorUtil.addAlias(expressions.constant(Coercion.NULL, at), name))
            .toList();
    return QueryMask.select(new SqlNodeList(items, at.getParserPosition()), null, null);
  }

  /**
   * Changes the function's argument in a condition that {@link #mask} made, and leaves any other as
   * it is.
   */
  static SqlNode withJson(SqlNode condition, UnaryOperator<SqlNode> change) {
    return condition instanceof SqlCall call
            && call.getOperator() instanceof Opaque opaque
            && opaque.meaning() instanceof Meaning.Members
        ? QueryMask.inside(call, change)
        : condition;
  }
}
