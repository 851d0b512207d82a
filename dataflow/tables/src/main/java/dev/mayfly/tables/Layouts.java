package dev.mayfly.tables;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.tables.write.Transform;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/** Reads and writes a table's partitioning and order as Trino spells them. */
final class Layouts {
  private static final String COLUMN =
      "(?<column>[\\p{L}_][\\p{L}\\p{N}_]*+|\"(?:[^\"]++|\"\")++\")";
  private static final Pattern IDENTITY = Pattern.compile(COLUMN);
  private static final Pattern CALL =
      Pattern.compile(
          "(?<kind>\\w+)\\s*\\(\\s*" + COLUMN + "\\s*(,\\s*(?<width>[1-9]\\d{0,8})\\s*)?\\)");
  private static final Pattern SORTED =
      Pattern.compile(
          COLUMN + "(\\s+(?<way>ASC|DESC))?(\\s+NULLS\\s+(?<nulls>FIRST|LAST))?",
          Pattern.CASE_INSENSITIVE);

  /** As Iceberg's metadata spells a transform. */
  private static final Pattern STORED = Pattern.compile("(\\w+)(?:\\[(\\d+)])?");

  private Layouts() {}

  /** The fields' ids are those of a new table. */
  static PartitionSpec parsePartitioning(List<String> fields, org.apache.iceberg.Schema schema) {
    PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
    for (String field : fields) {
      Matcher plain = IDENTITY.matcher(field.strip());
      Matcher call = CALL.matcher(field.strip());
      if (plain.matches()) {
        if (schema.findType(column(plain, schema)) instanceof Types.UUIDType) {
          throw new IllegalArgumentException(
              "Other engines skip the wrong partitions of a UUID, so write bucket("
                  + field
                  + ", count)");
        }
        spec.identity(column(plain, schema));
        continue;
      }
      String width = call.matches() ? call.group("width") : null;
      String form = call.matches() ? call.group("kind").toLowerCase(Locale.ROOT) : "";
      switch (width == null ? form : form + " N") {
        case "year" -> spec.year(column(call, schema));
        case "month" -> spec.month(column(call, schema));
        case "day" -> spec.day(column(call, schema));
        case "hour" -> spec.hour(column(call, schema));
        case "bucket N" -> spec.bucket(column(call, schema), Integer.parseInt(call.group("width")));
        case "truncate N" ->
            spec.truncate(column(call, schema), Integer.parseInt(call.group("width")));
        default ->
            throw new IllegalArgumentException(
                "'"
                    + field
                    + "' is not a way to partition. Give a column, or year, month, day or hour of"
                    + " one, or bucket(column, count) or truncate(column, width) with a number from"
                    + " 1 to 999999999");
      }
    }
    return withDistinctNames(spec.build());
  }

  /** Whether manifests would spell a column's name as they do another's. */
  static boolean needsOwnName(String column, org.apache.iceberg.Schema schema) {
    String spelled = AvroSchemaUtil.makeCompatibleName(column);
    return schema.columns().stream()
            .filter(each -> AvroSchemaUtil.makeCompatibleName(each.name()).equals(spelled))
            .count()
        > 1;
  }

  private static PartitionSpec withDistinctNames(PartitionSpec spec) {
    JsonNode json = JsonUtil.parse(PartitionSpecParser.toJson(spec), tree -> tree);
    for (JsonNode field : json.path("fields")) {
      int source = field.required("source-id").asInt();
      if (needsOwnName(spec.schema().findColumnName(source), spec.schema())) {
        giveOwnName(field);
      }
    }
    return PartitionSpecParser.fromJson(spec.schema(), json);
  }

  /** Renames the partition fields that have the name of another column than their own in these. */
  static TableMetadata leavingNamesTo(org.apache.iceberg.Schema columns, TableMetadata table) {
    JsonNode json = JsonUtil.parse(TableMetadataParser.toJson(table), tree -> tree);
    for (JsonNode field : json.path("partition-specs").findParents("source-id")) {
      Types.NestedField namesake = columns.findField(field.required("name").asText());
      if (namesake != null
          && !(namesake.fieldId() == field.required("source-id").asInt()
              && field.required("transform").asText().equals("identity"))) {
        giveOwnName(field);
      }
    }
    return TableMetadataParser.fromJson(json);
  }

  private static void giveOwnName(JsonNode field) {
    ((ObjectNode) field)
        .put("name", field.required("name").asText() + "_of_" + field.required("source-id"));
  }

  static SortOrder parseOrder(List<String> fields, org.apache.iceberg.Schema schema) {
    SortOrder.Builder order = SortOrder.builderFor(schema);
    for (String field : fields) {
      Matcher parts = SORTED.matcher(field.strip());
      if (!parts.matches()) {
        throw new IllegalArgumentException(
            "'"
                + field
                + "' is not a way to sort. Give a column, then perhaps ASC or DESC, and NULLS FIRST"
                + " or NULLS LAST");
      }
      boolean descending = "DESC".equalsIgnoreCase(parts.group("way"));
      boolean nullsFirst =
          parts.group("nulls") == null
              ? !descending
              : parts.group("nulls").equalsIgnoreCase("FIRST");
      order.sortBy(
          column(parts, schema),
          descending ? SortDirection.DESC : SortDirection.ASC,
          nullsFirst ? NullOrder.NULLS_FIRST : NullOrder.NULLS_LAST);
    }
    return order.build();
  }

  private static String column(Matcher parts, org.apache.iceberg.Schema schema) {
    String name = parts.group("column");
    String plain =
        name.startsWith("\"") ? name.substring(1, name.length() - 1).replace("\"\"", "\"") : name;
    return Definitions.column(schema, plain).name();
  }

  static List<Transform> transforms(TableMetadata table) {
    List<Transform> transforms = new ArrayList<>();
    for (PartitionField field : table.spec().fields()) {
      var stored = STORED.matcher(field.transform().toString()).results().findFirst().orElseThrow();
      transforms.add(
          new Transform(
              Transform.Kind.valueOf(stored.group(1).toUpperCase(Locale.ROOT)),
              place(table, field.sourceId()),
              stored.group(2) == null ? 0 : Integer.parseInt(stored.group(2))));
    }
    return transforms;
  }

  /** Whether files that are sorted by {@link #order} have the table's order. */
  static boolean followsWholeOrder(TableMetadata table) {
    return table.sortOrder().fields().stream()
        .allMatch(field -> field.transform().isIdentity() && place(table, field.sourceId()) >= 0);
  }

  /**
   * Another engine's order may have transforms. This follows it as far as its columns' order does.
   */
  static List<SortKey> order(TableMetadata table) {
    return table.sortOrder().fields().stream()
        .takeWhile(
            field -> field.transform().preservesOrder() && place(table, field.sourceId()) >= 0)
        .map(
            field ->
                new SortKey(
                    place(table, field.sourceId()),
                    field.direction() == SortDirection.DESC,
                    field.nullOrder() == NullOrder.NULLS_FIRST))
        .toList();
  }

  private static int place(TableMetadata table, int fieldId) {
    return table.schema().columns().stream()
        .map(Types.NestedField::fieldId)
        .toList()
        .indexOf(fieldId);
  }

  static String spell(Transform transform, Schema columns) {
    String column = quoted(columns.name(transform.column()));
    String kind = transform.kind().name().toLowerCase(Locale.ROOT);
    return switch (transform.kind()) {
      case IDENTITY -> column;
      case BUCKET, TRUNCATE -> kind + "(" + column + ", " + transform.width() + ")";
      default -> kind + "(" + column + ")";
    };
  }

  static String spell(SortKey key, Schema columns) {
    return quoted(columns.name(key.column()))
        + (key.descending() ? " DESC" : " ASC")
        + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }

  private static String quoted(String name) {
    return name.matches("[a-z_][a-z0-9_]*") ? name : '"' + name.replace("\"", "\"\"") + '"';
  }
}
