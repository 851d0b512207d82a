package dev.mayfly.sql.script;

import dev.mayfly.api.data.Type;
import java.util.List;
import java.util.Locale;

/** The spellings of types, in declarations and in casts. */
public final class TypeNames {
  private TypeNames() {}

  /**
   * Finds a type by its name and the numbers after it.
   *
   * @throws IllegalArgumentException if there is none
   */
  public static Type resolve(String name, List<Integer> sizes) {
    String word = name.toUpperCase(Locale.ROOT);
    if (word.equals("DECIMAL") || word.equals("NUMERIC")) {
      if (sizes.isEmpty() || sizes.size() > 2) {
        throw new IllegalArgumentException(word + " needs its digits, as in DECIMAL(18,2)");
      }
      return Type.decimal(sizes.getFirst(), sizes.size() == 2 ? sizes.getLast() : 0);
    }
    Type type =
        switch (word) {
          case "BOOL" -> Type.BOOLEAN;
          case "INT", "INT4" -> Type.INTEGER;
          case "INT8" -> Type.BIGINT;
          case "REAL", "FLOAT", "FLOAT4", "FLOAT8" -> Type.DOUBLE;
          case "TEXT", "STRING" -> Type.VARCHAR;
          case "DATETIME" -> Type.TIMESTAMP;
          default -> Type.parse(name);
        };
    if (type.kind().compareTo(Type.Kind.ROW) > 0 && !type.equals(Type.JSON)) {
      throw new IllegalArgumentException("Unknown type '" + name + "'");
    }
    if (!sizes.isEmpty() && !(type.equals(Type.TIMESTAMP) && sizes.equals(List.of(6)))) {
      throw new IllegalArgumentException(word + " with a size is not supported; write " + type);
    }
    return type;
  }
}
