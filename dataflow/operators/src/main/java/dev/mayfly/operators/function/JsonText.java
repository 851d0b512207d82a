package dev.mayfly.operators.function;

import dev.mayfly.api.data.UnsupportedValueException;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.operators.expression.ScalarFunction;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;

/** Reads JSON, and spells the values of the type JSON as Trino does. */
final class JsonText {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_PROPERTY_NAMES)
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .disable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .disable(JsonWriteFeature.ESCAPE_FORWARD_SLASHES)
          .build();

  /** Appends one value, from a parser that is at its first token. */
  interface Reading {
    void read(JsonParser json, Vector[] in, int row, Vector out);
  }

  private JsonText() {}

  /** A function of JSON that gives null if the part that it reads is not sound. */
  static ScalarFunction.OfRow orNull(Reading reading) {
    return (in, row, out) -> {
      if (!read(reading, in, row, out)) {
        out.appendNull();
      }
    };
  }

  /** One that fails then. */
  static ScalarFunction.OfRow orFailure(Reading reading) {
    return (in, row, out) -> {
      if (!read(reading, in, row, out)) {
        throw new ArithmeticException(ColumnNames.quote(in[0].getString(row)) + " is not JSON");
      }
    };
  }

  /** Returns whether the part that it has read was sound. */
  static boolean read(Reading reading, Vector[] in, int row, Vector out) {
    try (JsonParser json =
        FACTORY.createParser(
            ObjectReadContext.empty(),
            in[0].bytes(),
            CodePoints.start(in[0], row),
            CodePoints.size(in[0], row))) {
      if (json.nextToken() == null) {
        return false;
      }
      reading.read(json, in, row, out);
      return true;
    } catch (StreamReadException e) {
      return false;
    } catch (StreamConstraintsException e) {
      throw new UnsupportedValueException(
          "JSON is too deep or too long: " + e.getOriginalMessage());
    }
  }

  static void write(Vector out, Consumer<JsonGenerator> writing) {
    var bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), bytes)) {
      writing.accept(json);
    }
    out.appendUtf8(bytes.toByteArray(), 0, bytes.size());
  }

  /** Appends the value that a parser is at, with its keys as they come. */
  static void copy(JsonParser from, Vector out) {
    copy(from, false, out);
  }

  /** The same, but it may leave each number all its digits, where JSON has only a double's. */
  static void copy(JsonParser from, boolean allDigits, Vector out) {
    write(
        out,
        to -> {
          for (int depth = 0; ; from.nextToken()) {
            JsonToken token = from.currentToken();
            if (allDigits && token.isNumeric()) {
              to.writeNumber(from.getString());
            } else if (token.isScalarValue()) {
              writeTree(scalar(from), to);
            } else {
              to.copyCurrentEvent(from);
            }
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (depth == 0) {
              return;
            }
          }
        });
  }

  /** Appends a whole text's value, with its keys in order. Of equal keys, the last counts. */
  static void sort(JsonParser from, Vector out) {
    Object tree = tree(from, TreeMap::new);
    requireEnd(from);
    write(out, to -> writeTree(tree, to));
  }

  static void requireEnd(JsonParser json) {
    if (json.nextToken() != null) {
      throw new ArithmeticException("A text has more than one JSON value");
    }
  }

  /** A value as lists, maps of one kind and scalars. Of equal keys, the last counts. */
  static @Nullable Object tree(JsonParser json, Supplier<Map<String, @Nullable Object>> maps) {
    if (json.currentToken() == JsonToken.START_ARRAY) {
      List<@Nullable Object> elements = new ArrayList<>();
      while (!json.nextToken().isStructEnd()) {
        elements.add(tree(json, maps));
      }
      return elements;
    } else if (json.currentToken() == JsonToken.START_OBJECT) {
      Map<String, @Nullable Object> members = maps.get();
      while (!json.nextValue().isStructEnd()) {
        members.put(json.currentName(), tree(json, maps));
      }
      return members;
    }
    return scalar(json);
  }

  private static @Nullable Object scalar(JsonParser json) {
    return switch (json.currentToken()) {
      case VALUE_NULL -> null;
      case VALUE_TRUE, VALUE_FALSE -> json.getBooleanValue();
      case VALUE_NUMBER_INT -> json.getNumberValue();
      case VALUE_NUMBER_FLOAT -> json.getDoubleValue();
      default -> json.getString();
    };
  }

  static void writeTree(@Nullable Object tree, JsonGenerator json) {
    switch (tree) {
      case null -> json.writeNull();
      case Boolean flag -> json.writeBoolean(flag);
      case Double number -> json.writeNumber(number);
      case Float number -> json.writeNumber(number);
      case Number number -> json.writeNumber(number.toString());
      case List<?> elements -> {
        json.writeStartArray();
        elements.forEach(element -> writeTree(element, json));
        json.writeEndArray();
      }
      case Map<?, ?> members -> {
        json.writeStartObject();
        members.forEach((key, value) -> writeTree(value, json.writeName(key.toString())));
        json.writeEndObject();
      }
      default -> json.writeString(tree.toString());
    }
  }
}
