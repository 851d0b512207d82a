package dev.mayfly.catalogs.reading;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.client.submit.HeadUpload;
import dev.mayfly.formats.IcebergOptions;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.script.ExternalTable;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The head of a view or of an external table, which is stored as JSON. Every later release reads
 * this format.
 *
 * @param query a view's
 * @param files an external table's
 */
public record StoredDefinition(
    int format,
    List<Column> columns,
    @Nullable String comment,
    @Nullable Query query,
    @Nullable Files files) {
  private static final int FORMAT = 1;

  /** A column, with its type as SQL spells it. */
  public record Column(String name, String type, @Nullable String comment) {}

  /** A query as it was written, with all that its meaning depended on. */
  public record Query(
      String sql,
      String dialect,
      @Nullable String schema,
      Map<String, String> parameters,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String catalog) {
    /** As in Trino, a view has the time zone of its reader. */
    public SqlSettings settings(SqlSettings reader) {
      return new SqlSettings(schema, Dialect.valueOf(dialect), reader.timeZone(), parameters)
          .inCatalog(catalog);
    }
  }

  /** Where files are, and how they are read. */
  public record Files(String location, Map<String, String> options) {}

  public static StoredDefinition ofView(
      Schema columns, @Nullable String comment, String sql, SqlSettings settings) {
    Query query =
        new Query(
            sql,
            settings.dialect().name(),
            settings.schema(),
            new TreeMap<>(settings.parameters()),
            settings.attachedCatalog());
    return new StoredDefinition(FORMAT, columnsOf(columns), comment, query, null);
  }

  public static StoredDefinition ofFiles(Plan.Scan scan) {
    return new StoredDefinition(
        FORMAT,
        columnsOf(scan.table()),
        null,
        null,
        new Files(scan.location(), new TreeMap<>(scan.options())));
  }

  /** An Iceberg table as it is declared. If it lists no columns, it has none yet. */
  public static StoredDefinition ofIceberg(ExternalTable table) {
    Map<String, String> options = new TreeMap<>(table.options());
    if (table.columns() == null) {
      options.put(TableOptions.INFERRED, "true");
    }
    return new StoredDefinition(
        FORMAT,
        columnsOf(Objects.requireNonNullElse(table.columns(), Schema.of())),
        null,
        null,
        new Files(table.location(), options));
  }

  /** Whether it stands for another engine's Iceberg table. */
  @JsonIgnore
  public boolean isIceberg() {
    return files != null && IcebergOptions.areGiven(files.options());
  }

  /** A column keeps the comment that its name had. */
  public StoredDefinition withColumns(Schema schema) {
    Map<String, @Nullable String> comments = new HashMap<>();
    columns.forEach(old -> comments.put(old.name(), old.comment()));
    List<Column> changed =
        columnsOf(schema).stream()
            .map(each -> new Column(each.name(), each.type(), comments.get(each.name())))
            .toList();
    return new StoredDefinition(format, changed, comment, query, files);
  }

  private static List<Column> columnsOf(Schema schema) {
    return schema.columns().stream()
        .map(column -> new Column(column.name(), column.type().toString(), null))
        .toList();
  }

  static StoredDefinition read(byte[] json, TableName name) throws IOException {
    try {
      JsonNode tree = JsonMapper.shared().readTree(json);
      if (tree.path("format").asInt(0) != FORMAT) {
        throw new IOException(
            "the definition of " + name + " has a format that this release can't read");
      }
      return JsonMapper.shared().treeToValue(tree, StoredDefinition.class);
    } catch (JacksonException e) {
      throw new IOException("the definition of " + name + " is damaged", e);
    }
  }

  public String json() {
    return JsonMapper.shared().writeValueAsString(this);
  }

  public HeadUpload upload() {
    return new HeadUpload(JsonMapper.shared().writeValueAsBytes(this), "definition.json");
  }

  public Schema schema() {
    return new Schema(
        columns.stream()
            .map(column -> new Schema.Column(column.name(), Type.parse(column.type())))
            .toList());
  }

  public StoredDefinition withComment(@Nullable String text) {
    return new StoredDefinition(format, columns, text, query, files);
  }

  public StoredDefinition withComment(int column, @Nullable String text) {
    List<Column> changed = new ArrayList<>(columns);
    changed.set(column, new Column(columns.get(column).name(), columns.get(column).type(), text));
    return new StoredDefinition(format, changed, comment, query, files);
  }

  Description describe(TableName name) {
    return new Description(
        name,
        columns.stream()
            .map(
                column ->
                    new Description.Column(
                        column.name(), Type.parse(column.type()), false, column.comment()))
            .toList(),
        comment,
        query == null ? null : query.sql());
  }
}
