package dev.mayfly.sql.calcite;

import java.util.List;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;

/**
 * The right side and the ON of a semi or anti join, as the query of an EXISTS. In an ordinary one
 * an inner name hides an outer, but here the two sides are equals.
 */
final class SemiJoin extends SqlSelect {
  private final int leftJoins;

  SemiJoin(SqlJoin join, SqlNode constant) {
    super(
        join.getParserPosition(),
        null,
        new SqlNodeList(List.of(constant), join.getParserPosition()),
        join.getRight(),
        join.getCondition(),
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
    leftJoins = joinsDown(join.getLeft());
  }

  /** How many joins of the outer FROM clause come before it. */
  int leftJoins() {
    return leftJoins;
  }

  /** The number of joins from this one to the leftmost table. */
  private static int joinsDown(SqlNode from) {
    return from instanceof SqlJoin join ? 1 + joinsDown(join.getLeft()) : 0;
  }
}
