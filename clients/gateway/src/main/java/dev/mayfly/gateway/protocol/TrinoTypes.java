package dev.mayfly.gateway.protocol;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Mayfly's types as Trino spells them. */
public final class TrinoTypes {

  private TrinoTypes() {}

  public static String name(Type type) {
    return switch (type.kind()) {
      case DECIMAL -> "decimal(" + type.precision() + "," + type.scale() + ")";
      case TIME, TIMESTAMP -> rawName(type) + "(" + type.precision() + ")";
      case TIMESTAMP_WITH_TIME_ZONE -> "timestamp(" + type.precision() + ") with time zone";
      case ARRAY, MAP, ROW ->
          type.fields().stream()
              .map(
                  field ->
                      (type.kind() == Type.Kind.ROW ? fieldName(field.name()) : "")
                          + name(field.type()))
              .collect(Collectors.joining(", ", rawName(type) + "(", ")"));
      default -> rawName(type);
    };
  }

  /** Writes the parsed form, by which clients decode values. */
  static void writeSignature(Type type, ObjectNode signature) {
    ArrayNode arguments = signature.put("rawType", rawName(type)).putArray("arguments");
    List<Integer> numbers =
        switch (type.kind()) {
          case DECIMAL -> List.of(type.precision(), type.scale());
          case TIME, TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE -> List.of(type.precision());
          case VARCHAR -> List.of(Integer.MAX_VALUE);
          default -> List.of();
        };
    numbers.forEach(number -> arguments.addObject().put("kind", "LONG").put("value", number));
    for (Schema.Column field : type.fields()) {
      boolean inRow = type.kind() == Type.Kind.ROW;
      ObjectNode value =
          arguments.addObject().put("kind", inRow ? "NAMED_TYPE" : "TYPE").putObject("value");
      if (inRow && !field.name().isEmpty()) {
        value.putObject("fieldName").put("name", field.name());
      }
      writeSignature(field.type(), inRow ? value.putObject("typeSignature") : value);
    }
  }

  private static String fieldName(String name) {
    if (name.isEmpty()) {
      return "";
    }
    return (name.matches("[a-zA-Z_]\\w*") ? name : '"' + name.replace("\"", "\"\"") + '"') + " ";
  }

  private static String rawName(Type type) {
    return type.kind().name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
