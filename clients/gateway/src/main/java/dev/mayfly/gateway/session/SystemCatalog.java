package dev.mayfly.gateway.session;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.catalogs.reading.SystemTable;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.sql.script.TableName;
import java.util.List;
import java.util.stream.Stream;

/** The tables of Trino's catalog {@code system} that clients ask by themselves. */
final class SystemCatalog {
  /** SQLAlchemy reads it whenever it reflects a table. */
  private static final SystemTable TABLE_COMMENTS =
      new SystemTable(
          new TableName(JdbcTables.CATALOG, "metadata", "table_comments"),
          Schema.parse(
              "catalog_name VARCHAR, schema_name VARCHAR, table_name VARCHAR, comment VARCHAR"),
          "schema_name",
          "table_name",
          catalog ->
              catalog
                  .descriptions()
                  .map(
                      each ->
                          Row.of(
                              each.name().catalog(),
                              each.name().schema(),
                              each.name().table(),
                              each.comment())));

  /** dbt reads it whenever it lists a schema. It has only some of Trino's columns. */
  private static final SystemTable MATERIALIZED_VIEWS =
      new SystemTable(
          new TableName(JdbcTables.CATALOG, "metadata", "materialized_views"),
          Schema.parse(
              "catalog_name VARCHAR, schema_name VARCHAR, name VARCHAR, comment VARCHAR, definition"
                  + " VARCHAR"),
          "schema_name",
          "name",
          catalog ->
              catalog
                  .describe(
                      catalog
                          .relations()
                          .filter(entry -> entry.kind() == EntryKind.MATERIALIZED_VIEW))
                  .map(
                      view ->
                          Row.of(
                              TableName.CATALOG,
                              view.name().schema(),
                              view.name().table(),
                              view.comment(),
                              view.query())));

  static final List<SystemTable> TABLES =
      Stream.concat(JdbcTables.ALL.stream(), Stream.of(TABLE_COMMENTS, MATERIALIZED_VIEWS))
          .toList();

  private SystemCatalog() {}
}
