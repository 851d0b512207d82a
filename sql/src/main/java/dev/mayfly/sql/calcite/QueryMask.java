package dev.mayfly.sql.calcite;

import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;
import static dev.mayfly.sql.calcite.Refusals.refuseIf;
import static dev.mayfly.sql.calcite.Refusals.unsupported;

/** Masks every expression of a parsed query, and refuses each clause that it does not know. */
final class QueryMask {
  private final ExpressionMask expressions = new ExpressionMask(this::query);

  SqlNode query(SqlNode node) {
    switch (node) {
      case SqlSelect select -> select(select);
      case SqlOrderBy order -> {
        requireCounts(order.offset, order.fetch);
        return new SqlOrderBy(order.getParserPosition(), query(order.query), map(order.orderList, this::orderItem), order.offset, order.fetch);
      }
      case SqlWith with -> {
        for (SqlNode each : with.withList) {
          SqlWithItem item = (SqlWithItem) each;
          refuseIf(item.recursive.booleanValue(), item, "WITH RECURSIVE");
          item.query = query(item.query);
        }
        with.body = query(with.body);
      }
      case SqlCall values when values.getKind() == SqlKind.VALUES -> {
        return rebuild(values, row -> expressions.row((SqlCall) row));
      }
      case SqlCall set when set.getOperator() instanceof SqlSetOperator operator -> {
        refuseIf(operator.isAll() && set.getKind() != SqlKind.UNION, set, operator.getName());
        return rebuild(set, this::query);
      }
      default -> throw unsupported(node, name(node));
    }
    return node;
  }

  private static String name(SqlNode node) {
    return node.getKind().name().replace('_', ' ');
  }

  private static SqlNode rebuild(SqlCall call, UnaryOperator<SqlNode> change) {
    return call.getOperator().createCall(call.getParserPosition(), call.getOperandList().stream().map(change).toList());
  }

  private static SqlNodeList map(SqlNodeList nodes, UnaryOperator<SqlNode> change) {
    return new SqlNodeList(nodes.stream().map(change).toList(), nodes.getParserPosition());
  }

  /** Changes the first operand, as of {@code AS} or {@code DESC}. */
  private static SqlNode inside(SqlNode node, UnaryOperator<SqlNode> change) {
    SqlCall call = (SqlCall) node;
    call.setOperand(0, change.apply(call.operand(0)));
    return call;
  }

  private void select(SqlSelect select) {
    refuseIf(!select.getWindowList().isEmpty(), select.getWindowList(), "WINDOW");
    refuseIf(select.getQualify() != null, select, "QUALIFY");
    refuseIf(select.isKeywordPresent(SqlSelectKeyword.STREAM), select, "STREAM");
    // Calcite parses a plain ORDER BY into a node of its own, and SELECT ... BY into this one.
    refuseIf(select.hasOrderBy(), select, "SELECT ... BY");
    requireCounts(select.getOffset(), select.getFetch());
    select.setSelectList(map(select.getSelectList(), item -> item.getKind() == SqlKind.AS ? inside(item, expressions::mask) : expressions.mask(item)));
    if (select.getFrom() != null) {
      select.setFrom(from(select.getFrom()));
    }
    if (select.getWhere() != null) {
      select.setWhere(expressions.condition(select.getWhere()));
    }
    if (select.getGroup() != null) {
      select.setGroupBy(map(select.getGroup(), this::positionOrExpression));
    }
    if (select.getHaving() != null) {
      select.setHaving(expressions.condition(select.getHaving()));
    }
  }

  private static void requireCounts(@Nullable SqlNode... counts) {
    for (SqlNode count : counts) {
      if (count != null && !count.toString().matches("[0-9]{1,18}")) {
        throw Refusals.at(count.getParserPosition(), "A LIMIT or an OFFSET must be a whole number");
      }
    }
  }

  private SqlNode positionOrExpression(SqlNode node) {
    if (node instanceof SqlNumericLiteral) {
      refuseIf(!node.toString().matches("[0-9]{1,9}"), node, "The position " + node);
      return node;
    }
    return expressions.mask(node);
  }

  private SqlNode orderItem(SqlNode node) {
    return switch (node.getKind()) {
      case DESCENDING, NULLS_FIRST, NULLS_LAST -> inside(node, this::orderItem);
      default -> positionOrExpression(node);
    };
  }

  private SqlNode from(SqlNode node) {
    return switch (node.getKind()) {
      case IDENTIFIER -> node;
      case AS -> {
        // "a SEMI JOIN b" would parse as an inner join of a table with the alias SEMI.
        SqlIdentifier alias = ((SqlCall) node).operand(1);
        if (alias.getSimple().matches("(?i)semi|anti|positional") && !alias.isComponentQuoted(0)) {
          throw Refusals.at(alias.getParserPosition(), alias + " cannot be an alias; write LEFT SEMI JOIN or LEFT ANTI JOIN");
        }
        yield inside(node, this::from);
      }
      case JOIN -> join((SqlJoin) node);
      default -> query(node);
    };
  }

  private SqlNode join(SqlJoin join) {
    JoinType type = join.getJoinType();
    refuseIf(type == JoinType.ASOF || type == JoinType.LEFT_ASOF, join, "ASOF JOIN");
    if (type == JoinType.RIGHT || type == JoinType.FULL) {
      refuseIf(join.isNatural() || join.getConditionType() == JoinConditionType.USING, join, type + " JOIN without ON");
      // Calcite binds a comma as tightly as JOIN, which matters only here.
      for (SqlNode left = join.getLeft(); left instanceof SqlJoin earlier; left = earlier.getLeft()) {
        refuseIf(earlier.getJoinType() == JoinType.COMMA, join, type + " JOIN after a comma");
      }
    }
    join.setLeft(from(join.getLeft()));
    join.setRight(from(join.getRight()));
    if (join.getConditionType() == JoinConditionType.ON) {
      join.setOperand(5, expressions.condition(Objects.requireNonNull(join.getCondition())));
    }
    return join;
  }
}
