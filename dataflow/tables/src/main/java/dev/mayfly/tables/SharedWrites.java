package dev.mayfly.tables;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.mayfly.api.task.BadInputException;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** The definitions of the tables that Mayfly writes in other catalogs. */
final class SharedWrites {
  private static final int FORMAT = 2;

  private SharedWrites() {}

  /** Throws {@link BadInputException} unless its writers can follow a table's definition. */
  static void requireWritable(String name, TableMetadata table) {
    problemOf(table)
        .ifPresent(
            problem -> {
              throw new BadInputException(
                  "Mayfly can't write %s, since %s.".formatted(name, problem));
            });
  }

  private static Optional<String> problemOf(TableMetadata table) {
    String files = table.property(TableProperties.DEFAULT_FILE_FORMAT, "parquet");
    Schema schema = table.schema();
    Stream.Builder<String> problems = Stream.builder();
    if (table.formatVersion() != FORMAT) {
      problems.add(
          "it has format version %d, and only %d is written"
              .formatted(table.formatVersion(), FORMAT));
    }
    if (!files.equalsIgnoreCase("parquet")) {
      problems.add("it asks for files in " + files + ", and only Parquet is written");
    }
    TypeUtil.indexById(schema.asStruct()).values().stream()
        .filter(field -> field.type() instanceof Types.FixedType)
        .map(field -> schema.findColumnName(field.fieldId()) + " has the type " + field.type())
        .forEach(problems);
    for (PartitionField field : table.spec().fields()) {
      if (field.transform() instanceof UnknownTransform) {
        problems.add("it is partitioned by the unknown transform " + field.transform());
      } else if (schema.asStruct().field(field.sourceId()) == null) {
        problems.add("its partition field " + field.name() + " is made from no whole column");
      } else if (field.transform().isIdentity()
          && schema.findType(field.sourceId()) instanceof Types.UUIDType) {
        problems.add("it is partitioned by a UUID, whose partitions other engines skip wrongly");
      }
    }
    return problems.build().findFirst();
  }

  /** The JSON of a {@code CreateTableRequest}. */
  static String requestToCreate(
      String name, @Nullable String location, TableMetadata table, Map<String, String> more) {
    ObjectNode request = JsonUtil.mapper().createObjectNode().put("name", name);
    if (location != null) {
      request.put("location", location);
    }
    request.putRawValue("schema", new RawValue(SchemaParser.toJson(table.schema())));
    request.putRawValue("partition-spec", new RawValue(PartitionSpecParser.toJson(table.spec())));
    request.putRawValue("write-order", new RawValue(SortOrderParser.toJson(table.sortOrder())));
    ObjectNode properties = request.put("stage-create", false).putObject("properties");
    table.properties().forEach(properties::put);
    more.forEach(properties::put);
    properties
        .put(TableProperties.FORMAT_VERSION, String.valueOf(FORMAT))
        .remove(TableProperties.MANIFEST_TARGET_SIZE_BYTES);
    return request.toString();
  }
}
