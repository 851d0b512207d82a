package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Mayfly's types as Trino spells them. */
public final class TrinoTypeNames {
  /** The names of fields that are shown without quotes. */
  private static final Pattern ANY_CASE = Pattern.compile("[a-zA-Z_]\\w*");

  private static final Pattern LOWER_CASE = Pattern.compile("[a-z_][a-z_0-9]*");

  private TrinoTypeNames() {}

  public static String name(Type type) {
    return spell(type, ",", ANY_CASE);
  }

  /** The type of a result's column, where Trino puts a space before a decimal's scale. */
  public static String inResult(Type type) {
    return spell(type, ", ", ANY_CASE);
  }

  /** A spelling that reads as the same type again, for which capitals need quotes. */
  public static String inStatement(Type type) {
    return spell(type, ",", LOWER_CASE);
  }

  private static String spell(Type type, String beforeScale, Pattern bare) {
    return switch (type.kind()) {
      case DECIMAL -> "decimal(" + type.precision() + beforeScale + type.scale() + ")";
      case TIME, TIMESTAMP -> rawName(type) + "(" + type.precision() + ")";
      case TIMESTAMP_WITH_TIME_ZONE -> "timestamp(" + type.precision() + ") with time zone";
      case ARRAY, MAP, ROW ->
          type.fields().stream()
              .map(
                  field ->
                      (type.kind() == Type.Kind.ROW ? fieldName(field.name(), bare) : "")
                          + spell(field.type(), beforeScale, bare))
              .collect(Collectors.joining(", ", rawName(type) + "(", ")"));
      default -> rawName(type);
    };
  }

  private static String fieldName(String name, Pattern bare) {
    if (name.isEmpty()) {
      return "";
    }
    return (bare.matcher(name).matches() ? name : '"' + name.replace("\"", "\"\"") + '"') + " ";
  }

  public static String rawName(Type type) {
    return type.equals(Type.INTERVAL)
        ? "interval day to second"
        : type.kind().name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
