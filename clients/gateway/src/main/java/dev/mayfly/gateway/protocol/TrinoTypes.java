package dev.mayfly.gateway.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.scalar.TrinoTypeNames;
import java.io.ByteArrayOutputStream;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** Mayfly's types in Trino's protocol. */
public final class TrinoTypes {
  /** Every page repeats its columns, and a field of a nested type takes about 150 bytes there. */
  private static final int MOST_BYTES = 16 << 20;

  private TrinoTypes() {}

  /** Returns a result's columns as JSON, unless that is over the limit. */
  public static String describe(List<ResultColumn> columns) {
    var json = new ByteArrayOutputStream();
    try (JsonGenerator out = Json.MAPPER.createGenerator(json)) {
      out.writeStartArray();
      for (ResultColumn column : columns) {
        Type type = Type.parse(column.type());
        out.writeStartObject()
            .writeStringProperty("name", column.name())
            .writeStringProperty("type", TrinoTypeNames.inResult(type))
            .writeName("typeSignature");
        writeSignature(type, out);
        out.writeEndObject().flush();
        if (json.size() > MOST_BYTES) {
          throw ErrorName.PAGE_TOO_LARGE.because(
              "The names and types of a result's columns may take %s MiB, which is about 100,000 fields; select fewer"
                  .formatted(MOST_BYTES >> 20));
        }
      }
      out.writeEndArray();
    }
    return json.toString(UTF_8);
  }

  /** Writes the parsed form, by which clients decode values. */
  private static void writeSignature(Type type, JsonGenerator out) {
    out.writeStartObject()
        .writeStringProperty("rawType", TrinoTypeNames.rawName(type))
        .writeArrayPropertyStart("arguments");
    List<Integer> numbers =
        switch (type.kind()) {
          case DECIMAL -> List.of(type.precision(), type.scale());
          case TIME, TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE -> List.of(type.precision());
          case VARCHAR -> List.of(Integer.MAX_VALUE);
          default -> List.of();
        };
    for (int number : numbers) {
      out.writeStartObject()
          .writeStringProperty("kind", "LONG")
          .writeNumberProperty("value", number)
          .writeEndObject();
    }
    boolean inRow = type.kind() == Type.Kind.ROW;
    for (Schema.Column field : type.fields()) {
      out.writeStartObject()
          .writeStringProperty("kind", inRow ? "NAMED_TYPE" : "TYPE")
          .writeName("value");
      if (inRow) {
        writeField(field, out);
      } else {
        writeSignature(field.type(), out);
      }
      out.writeEndObject();
    }
    out.writeEndArray().writeEndObject();
  }

  private static void writeField(Schema.Column field, JsonGenerator out) {
    out.writeStartObject();
    if (!field.name().isEmpty()) {
      out.writeObjectPropertyStart("fieldName")
          .writeStringProperty("name", field.name())
          .writeEndObject();
    }
    writeSignature(field.type(), out.writeName("typeSignature"));
    out.writeEndObject();
  }
}
