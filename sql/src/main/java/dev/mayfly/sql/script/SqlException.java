package dev.mayfly.sql.script;


/** SQL that is wrong or unsupported. Its message starts with the line and the column. */
public final class SqlException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public SqlException(int line, int column, String message) {
    super("line " + line + ", column " + column + ": " + message);
  }
}
