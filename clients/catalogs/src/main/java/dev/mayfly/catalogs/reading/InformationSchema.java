package dev.mayfly.catalogs.reading;

import static java.util.stream.Collectors.toSet;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.sql.script.TableName;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of {@code information_schema}, with Trino's columns. */
final class InformationSchema {
  private static final String NAME =
      "table_catalog VARCHAR, table_schema VARCHAR, table_name VARCHAR, ";

  static final List<SystemTable> TABLES =
      List.of(
          table(
              "schemata",
              "catalog_name VARCHAR, schema_name VARCHAR",
              catalog ->
                  catalog.schemas().map(schema -> Row.of(schema.catalog(), schema.schema()))),
          table("tables", NAME + "table_type VARCHAR", InformationSchema::tables),
          table("views", NAME + "view_definition VARCHAR", InformationSchema::views),
          table(
              "columns",
              NAME
                  + "column_name VARCHAR, ordinal_position BIGINT, column_default VARCHAR,"
                  + " is_nullable VARCHAR, data_type VARCHAR, comment VARCHAR",
              catalog -> catalog.descriptions().flatMap(InformationSchema::columns)),
          table(
              "table_privileges",
              "grantor VARCHAR, grantor_type VARCHAR, grantee VARCHAR, grantee_type VARCHAR, "
                  + NAME
                  + "privilege_type VARCHAR, is_grantable VARCHAR, with_hierarchy VARCHAR",
              InformationSchema::privileges));

  /** What SHOW CATALOGS reads. */
  static final SystemTable CATALOGS =
      new SystemTable(
          new TableName("system", "metadata", "catalogs"),
          Schema.parse("catalog_name VARCHAR"),
          "",
          "",
          catalog -> catalog.catalogs().map(Row::of));

  private InformationSchema() {}

  private static SystemTable table(String name, String columns, SystemTable.Source source) {
    return new SystemTable(
        TableName.of(TableName.INFORMATION_SCHEMA, name),
        Schema.parse(columns),
        "table_schema",
        "table_name",
        source);
  }

  private static Stream<Row> tables(CatalogContents catalog) throws IOException {
    return Stream.concat(
        catalog.builtIn().map(table -> row(table.name(), "BASE TABLE")),
        catalog
            .relations()
            .map(
                entry ->
                    row(
                        CatalogSource.nameOf(entry),
                        entry.kind() == EntryKind.VIEW ? "VIEW" : "BASE TABLE")));
  }

  private static Stream<Row> views(CatalogContents catalog) throws IOException {
    return catalog
        .describe(catalog.relations().filter(entry -> entry.kind() == EntryKind.VIEW))
        .map(view -> row(view.name(), view.query()));
  }

  private static Row row(TableName name, @Nullable String value) {
    return Row.of(name.catalog(), name.schema(), name.table(), value);
  }

  private static Stream<Row> columns(Description table) {
    TableName name = table.name();
    return IntStream.range(0, table.columns().size())
        .mapToObj(
            at -> {
              Description.Column column = table.columns().get(at);
              return Row.of(
                  name.catalog(),
                  name.schema(),
                  name.table(),
                  column.name(),
                  at + 1L,
                  null,
                  column.required() ? "NO" : "YES",
                  column.typeName(),
                  column.comment());
            });
  }

  private static Stream<Row> privileges(CatalogContents catalog) throws IOException {
    Set<String> roles =
        Stream.concat(Stream.of(CatalogSource.EVERYONE), catalog.roles()).collect(toSet());
    return catalog.relations().flatMap(entry -> privileges(entry, roles));
  }

  private static Stream<Row> privileges(CatalogEntry entry, Set<String> roles) {
    return entry.grants().stream()
        .map(
            grant ->
                Row.of(
                    null,
                    null,
                    grant.grantee(),
                    roles.contains(grant.grantee()) ? "ROLE" : "USER",
                    CatalogSource.nameOf(entry).catalog(),
                    entry.name().schema(),
                    entry.name().name(),
                    grant.privilege().name(),
                    grant.grantOption() ? "YES" : "NO",
                    null));
  }

  /** Those of one catalog. */
  static Stream<Description> descriptions(String catalog) {
    return TABLES.stream()
        .map(
            table ->
                new Description(
                    new TableName(catalog, table.name().schema(), table.name().table()),
                    Description.Column.of(table.columns()),
                    null,
                    null));
  }
}
