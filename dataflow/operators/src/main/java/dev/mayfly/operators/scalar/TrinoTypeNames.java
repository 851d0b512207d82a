package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import java.util.Locale;
import java.util.stream.Collectors;

/** Mayfly's types as Trino spells them. */
public final class TrinoTypeNames {
  private TrinoTypeNames() {}

  public static String name(Type type) {
    return spell(type, ",");
  }

  /** The type of a result's column, where Trino puts a space before a decimal's scale. */
  public static String inResult(Type type) {
    return spell(type, ", ");
  }

  private static String spell(Type type, String beforeScale) {
    return switch (type.kind()) {
      case DECIMAL -> "decimal(" + type.precision() + beforeScale + type.scale() + ")";
      case TIME, TIMESTAMP -> rawName(type) + "(" + type.precision() + ")";
      case TIMESTAMP_WITH_TIME_ZONE -> "timestamp(" + type.precision() + ") with time zone";
      case ARRAY, MAP, ROW ->
          type.fields().stream()
              .map(
                  field ->
                      (type.kind() == Type.Kind.ROW ? fieldName(field.name()) : "")
                          + spell(field.type(), beforeScale))
              .collect(Collectors.joining(", ", rawName(type) + "(", ")"));
      default -> rawName(type);
    };
  }

  private static String fieldName(String name) {
    if (name.isEmpty()) {
      return "";
    }
    return (name.matches("[a-zA-Z_]\\w*") ? name : '"' + name.replace("\"", "\"\"") + '"') + " ";
  }

  public static String rawName(Type type) {
    return type.kind().name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
