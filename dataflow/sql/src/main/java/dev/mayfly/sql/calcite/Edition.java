package dev.mayfly.sql.calcite;

import dev.mayfly.sql.Dialect;

/** The rules that decide a query's columns. A stored view keeps the columns that it was given. */
public enum Edition {
  CURRENT,
  /** Those of Mayfly 0.5, which were the default dialect's in Trino's too. */
  EARLIER;

  /** Whether a cast puts the unquoted names of a row's fields in lower case. */
  boolean lowersFieldNames(Dialect dialect) {
    return this == CURRENT && dialect == Dialect.TRINO;
  }

  /** Whether {@code t.*} leaves out the columns that USING has merged. */
  boolean hidesUsingColumns(Dialect dialect) {
    return this == CURRENT && dialect == Dialect.TRINO;
  }

  /** Whether a bare {@code current_user} and its like are never columns. */
  boolean reservesWords(Dialect dialect) {
    return this == CURRENT && dialect == Dialect.TRINO;
  }
}
