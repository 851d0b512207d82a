package dev.mayfly.tables.outside;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Encoder;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.apache.iceberg.util.JsonUtil;

/**
 * Gives the integers of a manifest, or of a list of them, the widths that Iceberg's specification
 * says. Some writers use others, as pyiceberg does for {@code equality_ids}, and the library casts
 * what it reads.
 */
final class IntegerWidths {
  /** The fields of both kinds of file, which share no id, by their ids. */
  private static final Map<Integer, NestedField> SPECIFIED =
      TypeUtil.indexById(
          StructType.of(
              NestedField.required(0, "status", Types.IntegerType.get()),
              NestedField.optional(1, "snapshot_id", Types.LongType.get()),
              NestedField.required(2, "data_file", DataFile.getType(StructType.of())),
              NestedField.optional(3, "sequence_number", Types.LongType.get()),
              NestedField.optional(4, "file_sequence_number", Types.LongType.get()),
              NestedField.optional(-1, "list", ManifestFile.schema().asStruct())));

  private IntegerWidths() {}

  /** Throws an unchecked exception if a value does not fit its field. */
  static byte[] asSpecified(byte[] avro) throws IOException {
    var bytes = new ByteArrayInputStream(avro);
    try (var in = new DataFileStream<>(bytes, new GenericDatumReader<GenericRecord>())) {
      JsonNode written = JsonUtil.mapper().readTree(in.getSchema().toString());
      JsonNode specified = written.deepCopy();
      setWidths(specified, SPECIFIED, in);
      if (specified.equals(written)) {
        return avro;
      }
      var parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
      return AvroCopy.of(in, parser.parse(specified.toString()), in, new Exact());
    }
  }

  private static void setWidths(
      JsonNode part, Map<Integer, NestedField> fields, DataFileStream<?> file) {
    Map.of("field-id", "type", "element-id", "items")
        .forEach(
            (id, type) -> {
              NestedField field = part.has(id) ? fields.get(part.get(id).asInt()) : null;
              if (field != null && part instanceof ObjectNode holder) {
                holder.set(type, withWidth(part.get(type), field.type()));
              }
            });
    Map<Integer, NestedField> within =
        part.path("field-id").asInt() == DataFile.PARTITION_ID ? partitionFields(file) : fields;
    part.forEach(child -> setWidths(child, within, file));
  }

  /** By the manifest's own schema, since the table may have changed a column's type since. */
  private static Map<Integer, NestedField> partitionFields(DataFileStream<?> manifest) {
    Map<Integer, NestedField> fields = new HashMap<>();
    try {
      String spec =
          "{\"spec-id\": 0, \"fields\": %s}".formatted(manifest.getMetaString("partition-spec"));
      PartitionSpecParser.fromJson(SchemaParser.fromJson(manifest.getMetaString("schema")), spec)
          .partitionType()
          .fields()
          .forEach(field -> fields.put(field.fieldId(), field));
    } catch (RuntimeException _) {
      // The library reads a manifest without these properties, and takes its partitions as stored.
    }
    return fields;
  }

  private static JsonNode withWidth(JsonNode written, Type specified) {
    if (written instanceof ArrayNode union) {
      ArrayNode branches = union.arrayNode();
      union.forEach(branch -> branches.add(withWidth(branch, specified)));
      return branches;
    }
    return switch (specified.typeId()) {
      case INTEGER, DATE -> written.asText().equals("long") ? new TextNode("int") : written;
      case LONG -> written.asText().equals("int") ? new TextNode("long") : written;
      default -> written;
    };
  }

  /** Writes an integer of either width as the schema has it. */
  private static final class Exact extends GenericDatumWriter<GenericRecord> {
    @Override
    protected int resolveUnion(Schema union, Object value) {
      if (value instanceof Integer || value instanceof Long) {
        for (Schema branch : union.getTypes()) {
          if (branch.getType() == Schema.Type.INT || branch.getType() == Schema.Type.LONG) {
            return union.getTypes().indexOf(branch);
          }
        }
      }
      return super.resolveUnion(union, value);
    }

    @Override
    protected void writeWithoutConversion(Schema type, Object value, Encoder out)
        throws IOException {
      switch (type.getType()) {
        case INT -> out.writeInt(Math.toIntExact(((Number) value).longValue()));
        case LONG -> out.writeLong(((Number) value).longValue());
        default -> super.writeWithoutConversion(type, value, out);
      }
    }
  }
}
