package dev.mayfly.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.value.ValueParser;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Reads a gateway's rows back into typed values, so that they are printed as any others are. */
final class ProtocolRows {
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
    List<JsonNode> arguments =
        signature.get("arguments").valueStream().map(each -> each.get("value")).toList();
    String name = signature.get("rawType").asString();
    return switch (name) {
      case "array" -> Type.array(typeOf(arguments.getFirst()));
      case "map" -> Type.map(typeOf(arguments.getFirst()), typeOf(arguments.getLast()));
      case "row" -> Type.row(arguments.stream().map(ProtocolRows::fieldOf).toList());
      case "decimal" -> Type.decimal(arguments.getFirst().asInt(), arguments.getLast().asInt());
      default -> Type.parse(name);
    };
  }

  private static Schema.Column fieldOf(JsonNode field) {
    return new Schema.Column(
        field.at("/fieldName/name").asString(""), typeOf(field.get("typeSignature")));
  }

  static Batch read(Schema columns, List<JsonNode> rows) {
    var values = new Vector[columns.size()];
    for (int at = 0; at < values.length; at++) {
      values[at] = new Vector(columns.type(at));
      ValueParser parser =
          ValueParser.of(columns.columns().get(at), TableOptions.DEFAULT.forTypedValues(), true);
      for (JsonNode row : rows) {
        JsonNode value = withNames(row.get(at), columns.type(at));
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

  /** The protocol sends a row as a list of its fields. */
  private static JsonNode withNames(JsonNode value, Type type) {
    if (!value.isContainer()) {
      return value;
    } else if (type.kind() == Type.Kind.ARRAY) {
      return JsonNodeFactory.instance
          .arrayNode()
          .addAll(value.valueStream().map(each -> withNames(each, type.field(0))).toList());
    }
    ObjectNode named = JsonNodeFactory.instance.objectNode();
    if (type.kind() == Type.Kind.MAP) {
      value.forEachEntry((key, each) -> named.set(key, withNames(each, type.field(1))));
    } else {
      for (int at = 0; at < value.size(); at++) {
        named.set(type.storedName(at), withNames(value.get(at), type.field(at)));
      }
    }
    return named;
  }
}
