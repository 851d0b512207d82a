package dev.mayfly.sql.calcite;

import dev.mayfly.sql.script.SqlException;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;

/**
 * Parses a user's text by itself, before it is pasted into a query. Only the parser of that query
 * can say where the text's quotes, comments and brackets end.
 */
public final class Fragments {
  private Fragments() {}

  /**
   * Parses one expression, or the left side of a join.
   *
   * @throws SqlException if it is less or more than that
   */
  public static SqlNode parse(String text, boolean isJoined) {
    String whole = isJoined ? "SELECT * FROM\n" + text + " JOIN t ON TRUE" : text;
    SqlNode parsed;
    try {
      parsed = Analyzer.parse(whole, !isJoined);
      // This fails if the text ends in a comment.
      var _ = Analyzer.parse("(" + whole + ")", !isJoined);
    } catch (SqlException e) {
      throw isJoined ? new SqlException(e.code(), e.line() - 1, e.column(), e.problem()) : e;
    }
    if (isJoined
        && !(parsed instanceof SqlSelect select
            && select.getFrom() instanceof SqlJoin join
            && join.getJoinType() == JoinType.INNER
            && !join.isNatural()
            && join.getRight() instanceof SqlIdentifier)) {
      throw new SqlException(
          SqlException.Code.SYNTAX_ERROR, 1, 1, "Expected a table, or a query in parentheses");
    }
    return parsed;
  }
}
