package dev.mayfly.sql.script;

import dev.mayfly.api.data.Type;
import dev.mayfly.sql.Dialect;
import java.util.List;
import java.util.Map;

/** The spellings of types, in declarations and in casts. */
public final class TypeNames {
  private TypeNames() {}

  /**
   * Reads the whole text of a cast's type.
   *
   * @param lowersNames whether fields' names with no quotes are put in lower case
   * @throws IllegalArgumentException if there is none
   */
  public static Type inCast(String text, Dialect dialect, boolean lowersNames) {
    try {
      Tokens tokens = new Tokens(text, Map.of());
      Type type = ColumnTypes.ofCast(tokens, dialect, lowersNames);
      if (!tokens.atEnd()) {
        throw tokens.expected("the end of the type");
      }
      return type;
    } catch (SqlException e) {
      throw new IllegalArgumentException(e.problem(), e);
    }
  }

  /** Finds a flat type by its upper-case name and the numbers after it. */
  static Type resolve(String word, List<Integer> sizes, Dialect dialect) {
    if (word.equals("DECIMAL") || word.equals("NUMERIC")) {
      if (sizes.isEmpty() || sizes.size() > 2) {
        throw new IllegalArgumentException(word + " needs its digits, as in DECIMAL(18,2)");
      }
      return Type.decimal(sizes.getFirst(), sizes.size() == 2 ? sizes.getLast() : 0);
    }
    Type type =
        switch (word) {
          case "BOOL" -> Type.BOOLEAN;
          case "INT2" -> Type.SMALLINT;
          case "INT", "INT4" -> Type.INTEGER;
          case "INT8" -> Type.BIGINT;
          case "REAL" -> dialect == Dialect.TRINO ? Type.REAL : Type.DOUBLE;
          case "FLOAT32" -> Type.REAL;
          case "FLOAT", "FLOAT4", "FLOAT8" -> Type.DOUBLE;
          case "TEXT", "STRING" -> Type.VARCHAR;
          case "BINARY", "BLOB", "BYTEA" -> Type.VARBINARY;
          case "DATETIME" -> Type.TIMESTAMP;
          case "TIMESTAMPTZ" -> Type.TIMESTAMP_WITH_TIME_ZONE;
          default -> Type.parse(word);
        };
    if (type.kind().hasSeconds() && sizes.size() <= 1) {
      return type.withPrecision(
          sizes.isEmpty()
              ? (dialect == Dialect.TRINO ? 3 : Type.MAX_TIME_PRECISION)
              : sizes.getFirst());
    } else if (!sizes.isEmpty()) {
      throw new IllegalArgumentException(word + " with a size is not supported; write " + type);
    }
    return type;
  }
}
