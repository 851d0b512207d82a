package dev.mayfly.sql.calcite;

import static dev.mayfly.sql.calcite.Refusals.refuseIf;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Masks one FROM clause, and makes up for what Calcite lacks in joins. */
final class FromMask {
  private final ExpressionMask expressions;
  private final UnaryOperator<SqlNode> queries;
  private final UnaryOperator<SqlIdentifier> tableNames;

  /**
   * For each column in a USING, a table that has its value. Calcite finds most uses of it
   * ambiguous.
   */
  private final Map<String, SqlIdentifier> shared = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final List<SqlNode> conditions = new ArrayList<>();

  FromMask(
      ExpressionMask expressions,
      UnaryOperator<SqlNode> queries,
      UnaryOperator<SqlIdentifier> tableNames) {
    this.tableNames = tableNames;
    this.expressions = expressions;
    this.queries = queries;
  }

  /** Masks a query's FROM and WHERE. Semi and anti joins move to WHERE, as EXISTS. */
  void apply(SqlSelect select) {
    if (select.getFrom() != null) {
      select.setFrom(from(select.getFrom(), true));
    }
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

  /** From here on, a name that the select list gives means that, as it does in ORDER BY. */
  void yieldTo(SqlNodeList items) {
    for (SqlNode item : items) {
      if (item instanceof SqlCall as && as.getKind() == SqlKind.AS) {
        String alias = as.<SqlIdentifier>operand(1).getSimple();
        if (!as.operand(0).toString().equalsIgnoreCase(shared.get(alias) + "." + alias)) {
          shared.remove(alias);
        }
      }
    }
  }

  /** A column of a USING that the query did not qualify itself. */
  static final class SharedColumn extends SqlIdentifier {
    SharedColumn(List<String> names, SqlParserPos place) {
      super(names, place);
    }
  }

  SqlNode condition(SqlNode node) {
    return ExpressionMask.asCondition(qualify(expressions.mask(node)));
  }

  /** Names a table for each column of a USING in a masked expression, outside its subqueries. */
  SqlNode qualify(SqlNode node) {
    if (node.getKind() == SqlKind.AS) {
      return QueryMask.inside(node, this::qualify);
    }
    if (node instanceof SqlIdentifier name
        && name.isSimple()
        && shared.containsKey(name.getSimple())) {
      SqlIdentifier table = shared.get(name.getSimple());
      return new SharedColumn(
          List.of(table.names.getLast(), name.getSimple()), name.getParserPosition());
    }
    return node instanceof SqlBasicCall call && !call.isA(SqlKind.QUERY)
        ? QueryMask.rebuild(call, this::qualify)
        : node;
  }

  /** Masks a table or a join. It is preserved if no outer join above can replace it with nulls. */
  private SqlNode from(SqlNode node, boolean preserved) {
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
        yield QueryMask.inside(node, table -> from(table, false));
      }
      case JOIN -> join((SqlJoin) node, preserved);
      default -> queries.apply(node);
    };
  }

  private SqlNode join(SqlJoin join, boolean preserved) {
    JoinType type = join.getJoinType();
    boolean hasOn = join.getConditionType() == JoinConditionType.ON;
    boolean keepsRight = type == JoinType.RIGHT || type == JoinType.FULL;
    boolean filters = type == JoinType.LEFT_SEMI_JOIN || type == JoinType.LEFT_ANTI_JOIN;
    refuseIf(type == JoinType.ASOF || type == JoinType.LEFT_ASOF, join, "ASOF JOIN");
    refuseIf(
        (keepsRight || filters) && (!hasOn || join.isNatural()),
        join,
        (filters ? "A semi or anti" : type) + " JOIN without ON");
    refuseIf(
        filters && !preserved, join, "A semi or anti JOIN inside another join's optional side");
    // Calcite binds a comma as tightly as JOIN, which matters only here.
    for (SqlNode left = join.getLeft();
        keepsRight && left instanceof SqlJoin earlier;
        left = earlier.getLeft()) {
      refuseIf(earlier.getJoinType() == JoinType.COMMA, join, type + " JOIN after a comma");
    }
    join.setLeft(from(join.getLeft(), preserved && !keepsRight));
    Set<String> sharedOnTheLeft = Set.copyOf(shared.keySet());
    join.setRight(from(join.getRight(), false));
    if (hasOn) {
      join.setOperand(5, condition(Objects.requireNonNull(join.getCondition())));
    } else if (join.getCondition() instanceof SqlNodeList using) {
      // The right side may have shared the same name, and a left join can make that column null.
      using.stream()
          .map(column -> ((SqlIdentifier) column).getSimple())
          .filter(name -> sharedOnTheLeft.stream().noneMatch(name::equalsIgnoreCase))
          .forEach(shared::remove);
      share(using, join);
    }
    if (filters) {
      conditions.add(asExists(join));
    }
    return filters ? join.getLeft() : join;
  }

  private void share(SqlNodeList using, SqlJoin join) {
    SqlNode side =
        join.getLeft() instanceof SqlJoin && join.getJoinType() == JoinType.INNER
            ? join.getRight()
            : join.getLeft();
    if ((side.getKind() == SqlKind.AS ? ((SqlCall) side).<SqlNode>operand(1) : side)
        instanceof SqlIdentifier table) {
      using.forEach(column -> shared.putIfAbsent(((SqlIdentifier) column).getSimple(), table));
    }
  }

  private static SqlNode asExists(SqlJoin join) {
    SqlParserPos place = join.getParserPosition();
    SqlNode exists =
        SqlStdOperatorTable.EXISTS.createCall(
            place, QueryMask.selectAll(join.getRight(), join.getCondition()));
    return ExpressionMask.asCondition(
        join.getJoinType() == JoinType.LEFT_SEMI_JOIN
            ? exists
            : ExpressionMask.apply("not", join, List.of(exists)));
  }
}
