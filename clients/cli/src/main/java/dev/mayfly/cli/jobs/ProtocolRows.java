package dev.mayfly.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.value.ValueParser;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Reads a gateway's rows back into typed values, so that they are printed as any others are. */
final class ProtocolRows {
  private static final String INSTANT = "timestamp with time zone";
  private static final Pattern FRACTION = Pattern.compile("\\.(\\d+)");

  private ProtocolRows() {}

  static Schema schemaOf(JsonNode columns) {
    return new Schema(
        columns
            .valueStream()
            .map(
                each ->
                    new Schema.Column(
                        each.get("name").asString(), typeOf(each.get("typeSignature"))))
            .toList());
  }

  private static Type typeOf(JsonNode signature) {
    List<JsonNode> arguments = argumentsOf(signature);
    String name = signature.get("rawType").asString();
    return switch (name) {
      case "array" -> Type.array(typeOf(arguments.getFirst()));
      case "map" -> Type.map(typeOf(arguments.getFirst()), typeOf(arguments.getLast()));
      case "row" -> Type.row(arguments.stream().map(ProtocolRows::fieldOf).toList());
      case "decimal" -> Type.decimal(arguments.getFirst().asInt(), arguments.getLast().asInt());
      // A parser would move it to UTC.
      case INSTANT -> Type.VARCHAR;
      default -> Type.parse(name);
    };
  }

  private static Schema.Column fieldOf(JsonNode field) {
    return new Schema.Column(
        field.at("/fieldName/name").asString(""), typeOf(field.get("typeSignature")));
  }

  static Batch read(JsonNode described, List<JsonNode> rows) {
    Schema columns = schemaOf(described);
    var values = new Vector[columns.size()];
    for (int at = 0; at < values.length; at++) {
      values[at] = new Vector(columns.type(at));
      ValueParser parser =
          ValueParser.of(columns.columns().get(at), TableOptions.DEFAULT.forTypedValues(), true);
      for (JsonNode row : rows) {
        JsonNode value = asInFiles(row.get(at), described.get(at).get("typeSignature"));
        if (value.isNull()) {
          values[at].appendNull();
        } else {
          byte[] text = (value.isContainer() ? value.toString() : value.asString()).getBytes(UTF_8);
          parser.append(text, 0, text.length, values[at]);
        }
      }
    }
    return new Batch(values, rows.size());
  }

  private static List<JsonNode> argumentsOf(JsonNode signature) {
    return signature.get("arguments").valueStream().map(each -> each.get("value")).toList();
  }

  /** Files name a row's fields, and give a second six digits or none. */
  private static JsonNode asInFiles(JsonNode value, JsonNode signature) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    List<JsonNode> arguments = argumentsOf(signature);
    return switch (value.isNull() ? "null" : signature.get("rawType").asString()) {
      case INSTANT -> nodes.stringNode(withSixDigitsOrNone(value.asString()));
      case "array" ->
          nodes
              .arrayNode()
              .addAll(
                  value.valueStream().map(each -> asInFiles(each, arguments.getFirst())).toList());
      case "map" -> {
        ObjectNode map = nodes.objectNode();
        boolean ofInstants = arguments.getFirst().get("rawType").asString().equals(INSTANT);
        value.forEachEntry(
            (key, each) ->
                map.set(
                    ofInstants ? withSixDigitsOrNone(key) : key,
                    asInFiles(each, arguments.getLast())));
        yield map;
      }
      case "row" -> {
        Type type = typeOf(signature);
        ObjectNode row = nodes.objectNode();
        for (int at = 0; at < value.size(); at++) {
          row.set(
              type.storedName(at),
              asInFiles(value.get(at), arguments.get(at).get("typeSignature")));
        }
        yield row;
      }
      default -> value;
    };
  }

  private static String withSixDigitsOrNone(String instant) {
    return FRACTION
        .matcher(instant)
        .replaceFirst(
            found -> found.group(1).matches("0+") ? "" : (found.group() + "00000").substring(0, 7));
  }
}
