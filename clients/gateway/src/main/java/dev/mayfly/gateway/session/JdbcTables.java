package dev.mayfly.gateway.session;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.catalogs.reading.CatalogContents;
import dev.mayfly.catalogs.reading.CatalogSource;
import dev.mayfly.catalogs.reading.Description;
import dev.mayfly.catalogs.reading.SystemTable;
import dev.mayfly.operators.scalar.TrinoTypeNames;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.sql.script.TableName;
import java.io.IOException;
import java.sql.DatabaseMetaData;
import java.sql.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of {@code system.jdbc}, from which Trino's JDBC driver answers a database browser. */
final class JdbcTables {
  static final String CATALOG = "system";

  private static final String TABLE = "table_cat table_schem table_name ";
  private static final String TYPE = "type_cat type_schem type_name ";
  private static final String PROCEDURE = "procedure_cat procedure_schem procedure_name ";
  private static final String PLACE =
      "#sql_data_type #sql_datetime_sub #char_octet_length #ordinal_position is_nullable ";
  private static final String SCOPE = "scope_catalog scope_schema scope_table #source_data_type";
  private static final Map<Character, Type> MARKS = Map.of('#', Type.BIGINT, '?', Type.BOOLEAN);

  static final List<SystemTable> ALL =
      List.of(
          table("catalogs", "table_cat", catalog -> catalog.catalogs().map(Row::of)),
          table(
              "schemas",
              "table_schem table_catalog",
              catalog ->
                  catalog.schemas().map(schema -> Row.of(schema.schema(), schema.catalog()))),
          table("table_types", "table_type", _ -> Stream.of(Row.of("TABLE"), Row.of("VIEW"))),
          table(
              "tables",
              TABLE + "table_type remarks " + TYPE + "self_referencing_col_name ref_generation",
              JdbcTables::tables),
          table(
              "columns",
              TABLE
                  + "column_name #data_type type_name #column_size #buffer_length #decimal_digits"
                  + " #num_prec_radix #nullable remarks column_def "
                  + PLACE
                  + SCOPE
                  + " is_autoincrement is_generatedcolumn",
              catalog ->
                  catalog
                      .descriptions()
                      .flatMap(
                          table ->
                              IntStream.range(0, table.columns().size())
                                  .mapToObj(at -> column(table, at)))),
          table(
              "types",
              "type_name #data_type #precision literal_prefix literal_suffix create_params"
                  + " #nullable ?case_sensitive #searchable ?unsigned_attribute ?fixed_prec_scale"
                  + " ?auto_increment local_type_name #minimum_scale #maximum_scale #sql_data_type"
                  + " #sql_datetime_sub #num_prec_radix",
              _ ->
                  Stream.of(Type.Kind.values())
                      .filter(kind -> kind != Type.Kind.INTERVAL)
                      .map(JdbcTables::type)),
          empty("procedures", PROCEDURE + "remarks #procedure_type specific_name"),
          empty(
              "procedure_columns",
              PROCEDURE
                  + "column_name #column_type #data_type type_name #precision #length #scale #radix"
                  + " #nullable remarks column_def "
                  + PLACE
                  + "specific_name"),
          empty("udts", TYPE + "class_name #data_type remarks #base_type"),
          empty("super_types", TYPE + "supertype_cat supertype_schem supertype_name"),
          empty("super_tables", TABLE + "supertable_name"),
          empty(
              "attributes",
              TYPE
                  + "attr_name #data_type attr_type_name #attr_size #decimal_digits #num_prec_radix"
                  + " #nullable remarks attr_def "
                  + PLACE
                  + SCOPE),
          empty(
              "pseudo_columns",
              TABLE
                  + "column_name #data_type #column_size #decimal_digits #num_prec_radix"
                  + " column_usage remarks #char_octet_length is_nullable"));

  private static final Pattern NULL_COLUMN =
      Pattern.compile(" +CAST\\(NULL AS (varchar|smallint)\\) ([A-Z_]+),?");
  private static final Pattern NO_KEYS =
      Pattern.compile("SELECT(?:" + NULL_COLUMN.pattern() + "){1,20} WHERE false");

  private JdbcTables() {}

  /** Trino has no primary or foreign keys, so its driver asks for them by a query of no rows. */
  static Optional<Schema> columnsOfNoKeys(String sql) {
    if (!NO_KEYS.matcher(sql).matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new Schema(
            NULL_COLUMN
                .matcher(sql)
                .results()
                .map(
                    column ->
                        new Schema.Column(
                            column.group(2),
                            column.group(1).equals("varchar") ? Type.VARCHAR : Type.INTEGER))
                .toList()));
  }

  /**
   * A column is a number if its name follows {@code #}, a boolean after {@code ?}, or else text.
   */
  private static SystemTable table(String name, String columns, SystemTable.Source source) {
    var schema =
        new Schema(
            Stream.of(columns.split(" ", -1))
                .map(
                    word ->
                        new Schema.Column(
                            word.replaceAll("\\W", ""),
                            MARKS.getOrDefault(word.charAt(0), Type.VARCHAR)))
                .toList());
    // The values that a row leaves off its end are null.
    return new SystemTable(
        new TableName(CATALOG, "jdbc", name),
        schema,
        "table_schem",
        "table_name",
        catalog ->
            source
                .rows(catalog)
                .map(row -> Row.of(Arrays.copyOf(row.values().toArray(), schema.size()))));
  }

  private static SystemTable empty(String name, String columns) {
    return table(name, columns, _ -> Stream.empty());
  }

  private static Stream<Row> tables(CatalogContents catalog) throws IOException {
    return Stream.concat(
        catalog
            .builtIn()
            .map(
                table ->
                    Row.of(
                        table.name().catalog(),
                        table.name().schema(),
                        table.name().table(),
                        "TABLE")),
        catalog
            .relations()
            .map(
                entry ->
                    Row.of(
                        CatalogSource.nameOf(entry).catalog(),
                        entry.name().schema(),
                        entry.name().name(),
                        entry.kind() == EntryKind.VIEW ? "VIEW" : "TABLE")));
  }

  private static Row column(Description table, int at) {
    Description.Column column = table.columns().get(at);
    Type type = column.type();
    Long digits =
        switch (type.kind()) {
          case DECIMAL -> Long.valueOf(type.scale());
          case TIME, TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE -> Long.valueOf(type.precision());
          default -> null;
        };
    return Row.of(
        table.name().catalog(),
        table.name().schema(),
        table.name().table(),
        column.name(),
        code(type.kind()),
        TrinoTypeNames.name(type),
        size(type.kind(), type.precision()),
        0L,
        digits,
        type.isNumeric() ? Long.valueOf(type.isExact() ? 10 : 2) : null,
        column.required() ? 0L : 1L,
        column.comment(),
        null,
        null,
        null,
        null,
        at + 1L,
        column.required() ? "NO" : "YES");
  }

  private static Row type(Type.Kind kind) {
    return Row.of(
        kind.name().toLowerCase(Locale.ROOT).replace('_', ' '),
        code(kind),
        size(kind, Type.MAX_PRECISION),
        null,
        null,
        null,
        (long) DatabaseMetaData.typeNullable,
        kind == Type.Kind.VARCHAR,
        (long) DatabaseMetaData.typeSearchable,
        null,
        false);
  }

  private static long code(Type.Kind kind) {
    return switch (kind) {
      case BOOLEAN -> Types.BOOLEAN;
      case INTEGER -> Types.INTEGER;
      case BIGINT -> Types.BIGINT;
      case DOUBLE -> Types.DOUBLE;
      case DECIMAL -> Types.DECIMAL;
      case VARCHAR -> Types.VARCHAR;
      case DATE -> Types.DATE;
      case TIMESTAMP -> Types.TIMESTAMP;
      case ARRAY -> Types.ARRAY;
      case TINYINT -> Types.TINYINT;
      case SMALLINT -> Types.SMALLINT;
      case REAL -> Types.REAL;
      case VARBINARY -> Types.VARBINARY;
      case TIME -> Types.TIME;
      case TIMESTAMP_WITH_TIME_ZONE -> Types.TIMESTAMP_WITH_TIMEZONE;
      case MAP, ROW, UUID, JSON, INTERVAL -> Types.JAVA_OBJECT;
    };
  }

  /** JDBC's size is a number's digits or bits, and otherwise the longest text of a value. */
  private static @Nullable Long size(Type.Kind kind, long precision) {
    return switch (kind) {
      case INTEGER -> 10L;
      case BIGINT -> 19L;
      case DOUBLE -> 53L;
      case DECIMAL -> precision;
      case TINYINT -> 3L;
      case SMALLINT -> 5L;
      case REAL -> 24L;
      case VARCHAR, VARBINARY -> (long) Integer.MAX_VALUE;
      case DATE -> 14L;
      case TIME -> 8 + precision + Long.signum(precision);
      case TIMESTAMP -> 21 + precision + Long.signum(precision);
      case TIMESTAMP_WITH_TIME_ZONE -> 55 + precision + Long.signum(precision);
      case BOOLEAN, UUID, JSON, INTERVAL, ARRAY, MAP, ROW -> null;
    };
  }
}
