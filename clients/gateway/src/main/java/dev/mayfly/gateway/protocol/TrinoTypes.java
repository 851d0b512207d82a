package dev.mayfly.gateway.protocol;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.scalar.TrinoTypeNames;
import java.util.List;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Mayfly's types in Trino's protocol. */
final class TrinoTypes {

  private TrinoTypes() {}

  /** Writes the parsed form, by which clients decode values. */
  static void writeSignature(Type type, ObjectNode signature) {
    ArrayNode arguments =
        signature.put("rawType", TrinoTypeNames.rawName(type)).putArray("arguments");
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
}
