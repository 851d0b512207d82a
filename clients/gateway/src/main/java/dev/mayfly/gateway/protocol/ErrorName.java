package dev.mayfly.gateway.protocol;

import java.util.List;
import java.util.stream.Stream;

/** Trino's names and numbers for errors. The number's range says whose fault one is. */
public enum ErrorName {
  GENERIC_USER_ERROR(0),
  SYNTAX_ERROR(1),
  ABANDONED_QUERY(2),
  USER_CANCELED(3),
  PERMISSION_DENIED(4),
  NOT_FOUND(5),
  FUNCTION_NOT_FOUND(6),
  INVALID_FUNCTION_ARGUMENT(7),
  DIVISION_BY_ZERO(8),
  INVALID_CAST_ARGUMENT(9),
  INVALID_VIEW(11),
  ALREADY_EXISTS(12),
  NOT_SUPPORTED(13),
  INVALID_SESSION_PROPERTY(14),
  CONSTRAINT_VIOLATION(16),
  TRANSACTION_CONFLICT(17),
  INVALID_TABLE_PROPERTY(18),
  NUMERIC_VALUE_OUT_OF_RANGE(19),
  NOT_IN_TRANSACTION(21),
  SUBQUERY_MULTIPLE_ROWS(28),
  QUERY_REJECTED(31),
  SCHEMA_NOT_EMPTY(34),
  QUERY_TEXT_TOO_LARGE(35),
  CATALOG_NOT_FOUND(44),
  SCHEMA_NOT_FOUND(45),
  TABLE_NOT_FOUND(46),
  COLUMN_NOT_FOUND(47),
  ROLE_NOT_FOUND(48),
  SCHEMA_ALREADY_EXISTS(49),
  TABLE_ALREADY_EXISTS(50),
  COLUMN_ALREADY_EXISTS(51),
  ROLE_ALREADY_EXISTS(52),
  DUPLICATE_COLUMN_NAME(54),
  MISSING_COLUMN_NAME(55),
  MISSING_SCHEMA_NAME(57),
  TYPE_MISMATCH(58),
  EXPRESSION_NOT_CONSTANT(75),
  INVALID_PARAMETER_USAGE(80),
  GENERIC_INTERNAL_ERROR(65_536),
  PAGE_TOO_LARGE(65_538),
  CORRUPT_PAGE(65_555),
  EXCEEDED_TIME_LIMIT(131_075),
  EXCEEDED_CPU_LIMIT(131_077),
  EXCEEDED_LOCAL_MEMORY_LIMIT(131_079);

  private final int code;

  ErrorName(int code) {
    this.code = code;
  }

  /** The one of this name, or else the user's error of no particular kind. */
  public static ErrorName named(String name) {
    return Stream.of(values())
        .filter(each -> each.name().equals(name))
        .findAny()
        .orElse(GENERIC_USER_ERROR);
  }

  /** An error of this name, to throw. */
  public StatementException because(String message) {
    return new StatementException(new StatementError(this, message));
  }

  int code() {
    return code;
  }

  String type() {
    return List.of("USER_ERROR", "INTERNAL_ERROR", "INSUFFICIENT_RESOURCES").get(code >> 16);
  }
}
