package dev.mayfly.sql.calcite;

import static dev.mayfly.sql.calcite.Refusals.refuseIf;

import dev.mayfly.api.plan.Exprs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Masks one FROM clause, and makes up for what Calcite lacks in joins. */
final class FromMask {
  /** Places among the operands of a join, which has no setters for them. */
  private static final int NATURAL = 1;

  private static final int TYPE = 2;
  private static final int CONDITION_TYPE = 4;
  static final int CONDITION = 5;

  private final ExpressionMask expressions;
  private final UnaryOperator<SqlNode> queries;
  private final UnaryOperator<SqlIdentifier> tableNames;

  private final List<SqlNode> conditions = new ArrayList<>();

  FromMask(
      ExpressionMask expressions,
      UnaryOperator<SqlNode> queries,
      UnaryOperator<SqlIdentifier> tableNames) {
    this.tableNames = tableNames;
    this.expressions = expressions;
    this.queries = queries;
  }

  /** Masks a query's FROM, and returns the tables that its other clauses can read. */
  TableNames.Scope maskTables(SqlSelect select) {
    TableNames.Scope tables = new TableNames.Scope();
    if (select.getFrom() != null) {
      select.setFrom(from(select.getFrom(), true, tables));
    }
    return tables;
  }

  /** Masks its WHERE. Semi and anti joins move there, as EXISTS. */
  void maskWhere(SqlSelect select) {
    if (select.getWhere() != null) {
      conditions.addFirst(condition(select.getWhere()));
    }
    if (!conditions.isEmpty()) {
      select.setWhere(
          conditions.size() == 1
              ? conditions.getFirst()
              : ExpressionMask.asCondition(ExpressionMask.apply("and", select, conditions)));
    }
  }

  private SqlNode condition(SqlNode node) {
    return ExpressionMask.asCondition(expressions.mask(node));
  }

  /**
   * Masks a table or a join, and adds its names to a scope. It is preserved if no outer join above
   * can replace it with nulls.
   */
  private SqlNode from(SqlNode node, boolean preserved, TableNames.Scope tables) {
    if (UnnestMask.callIn(node) != null) {
      return join(UnnestMask.afterOneRow(node), preserved, tables);
    }
    return node instanceof SqlJoin join
        ? join(join, preserved, tables)
        : expressions.tables().declare(table(node), tables);
  }

  private SqlNode table(SqlNode node) {
    return switch (node.getKind()) {
      case IDENTIFIER -> tableNames.apply((SqlIdentifier) node);
      case AS -> {
        // "a SEMI JOIN b" would parse as an inner join of a table with the alias SEMI.
        SqlIdentifier alias = ((SqlCall) node).operand(1);
        if (alias.getSimple().matches("(?i)semi|anti|positional") && !alias.isComponentQuoted(0)) {
          throw Refusals.at(
              alias.getParserPosition(),
              alias + " cannot be an alias; write LEFT SEMI JOIN or LEFT ANTI JOIN");
        }
        yield QueryMask.inside(node, this::table);
      }
      case JOIN -> join((SqlJoin) node, false, new TableNames.Scope());
      default -> queries.apply(node);
    };
  }

  private SqlNode join(SqlJoin join, boolean preserved, TableNames.Scope tables) {
    JoinType type = join.getJoinType();
    boolean hasOn = join.getConditionType() == JoinConditionType.ON;
    boolean keepsRight = type == JoinType.RIGHT || type == JoinType.FULL;
    boolean filters = type == JoinType.LEFT_SEMI_JOIN || type == JoinType.LEFT_ANTI_JOIN;
    refuseIf(type == JoinType.ASOF || type == JoinType.LEFT_ASOF, join, "ASOF JOIN");
    refuseIf(filters && (!hasOn || join.isNatural()), join, "A semi or anti JOIN without ON");
    refuseIf(
        filters && !preserved, join, "A semi or anti JOIN inside another join's optional side");
    // Calcite binds a comma as tightly as JOIN, which matters only here.
    for (SqlNode left = join.getLeft();
        keepsRight && left instanceof SqlJoin earlier;
        left = earlier.getLeft()) {
      refuseIf(earlier.getJoinType() == JoinType.COMMA, join, type + " JOIN after a comma");
    }
    TableNames.Scope sides = new TableNames.Scope();
    join.setLeft(from(join.getLeft(), preserved && !keepsRight, sides));
    tables.addAll(sides);
    if (UnnestMask.callIn(join.getRight()) != null) {
      join.setRight(expressions.tables().declare(UnnestMask.named(join.getRight()), sides));
      tables.addAll(sides);
      return expressions.tables().within(sides, () -> UnnestMask.mask(join, expressions));
    }
    join.setRight(from(join.getRight(), false, sides));
    if (hasOn) {
      SqlNode on = Objects.requireNonNull(join.getCondition());
      join.setOperand(CONDITION, expressions.tables().within(sides, () -> condition(on)));
    }
    if (filters) {
      conditions.add(asExists(join));
      return join.getLeft();
    }
    tables.addAll(sides);
    return join;
  }

  /** Makes a join one with ON and a masked condition. */
  static void setOn(SqlJoin join, JoinType type, SqlNode condition) {
    SqlParserPos place = join.getParserPosition();
    join.setOperand(NATURAL, SqlLiteral.createBoolean(false, place));
    join.setOperand(TYPE, type.symbol(place));
    join.setOperand(CONDITION_TYPE, JoinConditionType.ON.symbol(place));
    join.setOperand(CONDITION, condition);
  }

  private SqlNode asExists(SqlJoin join) {
    SqlParserPos place = join.getParserPosition();
    SqlNode exists =
        SqlStdOperatorTable.EXISTS.createCall(
            place, new SemiJoin(join, expressions.constant(Exprs.TRUE, join)));
    return ExpressionMask.asCondition(
        join.getJoinType() == JoinType.LEFT_SEMI_JOIN
            ? exists
            : ExpressionMask.apply("not", join, List.of(exists)));
  }
}
