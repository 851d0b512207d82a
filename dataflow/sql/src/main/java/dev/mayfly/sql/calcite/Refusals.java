package dev.mayfly.sql.calcite;

import dev.mayfly.sql.script.SqlException;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Errors at a place in the query. */
public final class Refusals {
  private Refusals() {}

  public static SqlException at(SqlParserPos place, String message) {
    return at(SqlException.Code.GENERIC_USER_ERROR, place, message);
  }

  static SqlException at(SqlException.Code code, SqlParserPos place, String message) {
    return new SqlException(
        code, place.getLineNum(), place.getColumnNum(), TableNames.withoutMarks(message));
  }

  /** Runs a step, and gives a place to the IllegalArgumentException that it may throw. */
  public static <T> T locating(SqlParserPos place, String prefix, Supplier<T> step) {
    try {
      return step.get();
    } catch (SqlException e) {
      throw e;
    } catch (IllegalArgumentException e) {
      throw at(place, prefix + e.getMessage());
    }
  }

  static SqlException unsupported(SqlNode node, String construct) {
    return at(
        SqlException.Code.NOT_SUPPORTED, node.getParserPosition(), construct + " is not supported");
  }

  static void refuseIf(boolean present, SqlNode node, String construct) {
    if (present) {
      throw unsupported(node, construct);
    }
  }
}
