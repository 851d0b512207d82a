package dev.mayfly.gateway.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import java.io.ByteArrayOutputStream;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Collects a page of rows: turns the engine's JSON Lines into the arrays that Trino's clients read.
 */
public final class TrinoRows {
  private static final String NO_FRACTION = ".000000";

  private final List<Type> types;
  private final ByteArrayOutputStream page = new ByteArrayOutputStream();
  private final JsonGenerator out = Json.MAPPER.createGenerator(page);

  public TrinoRows(List<ResultColumn> columns) {
    types = columns.stream().map(column -> Type.parse(column.type())).toList();
    out.writeStartArray();
  }

  /** Adds whole lines, each of which has every column, in order. */
  public TrinoRows add(byte[] lines, int from, int to) {
    try (JsonParser in = Json.MAPPER.createParser(lines, from, to - from)) {
      while (in.nextToken() != null) {
        copyFields(in, types);
      }
    }
    return this;
  }

  /** Returns the page as JSON. */
  public String finish() {
    out.writeEndArray();
    out.close();
    return page.toString(UTF_8);
  }

  /** Gives a time as many digits of a second as its type has. The engine writes six or none. */
  private static String withFraction(String time, Type type) {
    int point = time.indexOf(':') + ":00:00".length();
    boolean written = time.startsWith(".", point);
    String fraction = written ? time.substring(point, point + NO_FRACTION.length()) : NO_FRACTION;
    return time.substring(0, point)
        + fraction.substring(0, type.precision() == 0 ? 0 : 1 + type.precision())
        + time.substring(written ? point + NO_FRACTION.length() : point);
  }

  private void copyFields(JsonParser in, List<Type> fields) {
    out.writeStartArray();
    for (Type field : fields) {
      in.nextValue();
      copy(in, field);
    }
    in.nextToken();
    out.writeEndArray();
  }

  private void copy(JsonParser in, Type type) {
    JsonToken token = in.currentToken();
    if (token == JsonToken.VALUE_NULL) {
      out.writeNull();
      return;
    }
    switch (type.kind()) {
      case ROW -> copyFields(in, type.fields().stream().map(Schema.Column::type).toList());
      case ARRAY -> {
        out.writeStartArray();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          copy(in, type.field(0));
        }
        out.writeEndArray();
      }
      case MAP -> {
        out.writeStartObject();
        while (in.nextToken() != JsonToken.END_OBJECT) {
          out.writeName(
              type.field(0).kind().hasSeconds()
                  ? withFraction(in.currentName(), type.field(0))
                  : in.currentName());
          in.nextToken();
          copy(in, type.field(1));
        }
        out.writeEndObject();
      }
      case DECIMAL -> out.writeString(in.getString());
      case TIME, TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE ->
          out.writeString(withFraction(in.getString(), type));
      default -> {
        if (token.isNumeric()) {
          out.writeNumber(in.getStringCharacters(), in.getStringOffset(), in.getStringLength());
        } else {
          out.copyCurrentEvent(in);
        }
      }
    }
  }
}
