package dev.mayfly.sql.script;

/** SQL that is wrong or unsupported. Its message starts with the line and the column. */
public final class SqlException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  /** The kinds of error, under Trino's names. */
  public enum Code {
    GENERIC_USER_ERROR,
    SYNTAX_ERROR,
    NOT_SUPPORTED,
    PERMISSION_DENIED,
    TYPE_MISMATCH,
    CATALOG_NOT_FOUND,
    SCHEMA_NOT_FOUND,
    TABLE_NOT_FOUND,
    COLUMN_NOT_FOUND,
    MISSING_SCHEMA_NAME,
    MISSING_COLUMN_NAME,
    DUPLICATE_COLUMN_NAME,
    ALREADY_EXISTS,
    SCHEMA_ALREADY_EXISTS,
    TABLE_ALREADY_EXISTS,
    COLUMN_ALREADY_EXISTS,
    ROLE_NOT_FOUND,
    ROLE_ALREADY_EXISTS,
    SCHEMA_NOT_EMPTY,
    INVALID_TABLE_PROPERTY,
    CONSTRAINT_VIOLATION,
    INVALID_VIEW,
    TRANSACTION_CONFLICT
  }

  private final Code code;
  private final int line;
  private final int column;
  private final String problem;

  public SqlException(int line, int column, String problem) {
    this(Code.GENERIC_USER_ERROR, line, column, problem);
  }

  public SqlException(Code code, int line, int column, String problem) {
    super("line " + line + ", column " + column + ": " + problem);
    this.code = code;
    this.line = line;
    this.column = column;
    this.problem = problem;
  }

  public Code code() {
    return code;
  }

  public int line() {
    return line;
  }

  public int column() {
    return column;
  }

  /** The message without its place. */
  public String problem() {
    return problem;
  }
}
