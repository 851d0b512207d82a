package dev.mayfly.sql.script;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reads SHOW and DESCRIBE as queries of {@code information_schema}, with Trino's headings. */
final class ShowReader {
  private final Tokens tokens;
  private final NameReader names;

  ShowReader(Tokens tokens, NameReader names) {
    this.tokens = tokens;
    this.names = names;
  }

  Statement describe() {
    tokens.take();
    return columns();
  }

  Statement show() {
    tokens.expect("SHOW");
    if (tokens.skip("CREATE")) {
      return new Statement.ShowCreate(names.target(names.kind("SHOW CREATE")));
    } else if (tokens.skip("CATALOGS")) {
      return query(
          null,
          "SELECT catalog_name AS \"Catalog\" FROM system.metadata.catalogs WHERE %s ORDER BY 1"
              .formatted(like("catalog_name")));
    } else if (tokens.skip("SCHEMAS")) {
      return schemas();
    } else if (tokens.skip("TABLES")) {
      return tables();
    } else if (tokens.skip("COLUMNS")) {
      if (!skipFrom()) {
        throw tokens.expected("FROM");
      }
      return columns();
    } else if (tokens.skip("GRANTS")) {
      return grants();
    } else if (tokens.skip("FUNCTIONS", "FROM") || tokens.skip("FUNCTIONS", "IN")) {
      return storedFunctions();
    }
    throw tokens.peek().isName()
        ? tokens.unsupported("SHOW " + tokens.peek().text().toUpperCase(Locale.ROOT))
        : tokens.expected("CATALOGS, SCHEMAS, TABLES, COLUMNS, GRANTS or CREATE");
  }

  private Statement schemas() {
    boolean named = skipFrom();
    Place place = tokens.place();
    String catalog = named ? tokens.name("a catalog's name") : names.currentCatalog();
    return query(
        names.complete(Target.Kind.SCHEMA, List.of(catalog, TableName.INFORMATION_SCHEMA), place),
        "SELECT schema_name AS \"Schema\" FROM %s.schemata WHERE %s ORDER BY 1"
            .formatted(schemaOf(catalog), like("schema_name")));
  }

  private Statement tables() {
    Target schema = skipFrom() ? names.target(Target.Kind.SCHEMA) : names.currentSchema();
    return query(
        schema,
        "SELECT table_name AS \"Table\" FROM %s.tables WHERE %s AND %s ORDER BY 1"
            .formatted(schemaOf(schema.name().catalog()), within(schema), like("table_name")));
  }

  private Statement columns() {
    Target table = names.table();
    return query(
        table,
        """
        SELECT column_name AS "Column", data_type AS "Type", '' AS "Extra",
          coalesce("comment", '') AS "Comment"
        FROM %s.columns WHERE %s AND %s ORDER BY ordinal_position
        """
            .formatted(schemaOf(table.name().catalog()), within(table), like("column_name")));
  }

  private Statement grants() {
    Target table = tokens.skip("ON", "TABLE") || tokens.skip("ON") ? names.table() : null;
    return query(
        table,
        """
        SELECT grantor AS "Grantor", grantor_type AS "Grantor Type", grantee AS "Grantee",
          grantee_type AS "Grantee Type", table_catalog AS "Catalog", table_schema AS "Schema",
          table_name AS "Table", privilege_type AS "Privilege", is_grantable AS "Grantable",
          with_hierarchy AS "With Hierarchy"
        FROM %s.table_privileges WHERE %s ORDER BY 6, 7, 3, 8
        """
            .formatted(
                schemaOf(table == null ? names.currentCatalog() : table.name().catalog()),
                table == null ? "TRUE" : within(table)));
  }

  /** A schema holds none, but dbt asks before it drops one. */
  private Statement storedFunctions() {
    return query(
        names.target(Target.Kind.SCHEMA),
        """
        SELECT schema_name AS "Function", '' AS "Return Type", '' AS "Argument Types",
          '' AS "Function Type", TRUE AS "Deterministic", '' AS "Description"
        FROM information_schema.schemata WHERE FALSE AND %s
        """
            .formatted(like("schema_name")));
  }

  private static String schemaOf(String catalog) {
    return new TableName(catalog, TableName.INFORMATION_SCHEMA, "").quoted();
  }

  private static String within(Target target) {
    TableName name = target.name();
    return "table_schema = "
        + Tokens.quoteText(name.schema())
        + (name.isSchema() ? "" : " AND table_name = " + Tokens.quoteText(name.table()));
  }

  private boolean skipFrom() {
    return tokens.skip("FROM") || tokens.skip("IN");
  }

  private String like(String column) {
    if (!tokens.skip("LIKE")) {
      return "TRUE";
    }
    String test = column + " LIKE " + Tokens.quoteText(tokens.string("a pattern"));
    return tokens.skip("ESCAPE")
        ? test + " ESCAPE " + Tokens.quoteText(tokens.string("a character"))
        : test;
  }

  private static Statement query(@Nullable Target subject, String sql) {
    return new Statement.Show(subject, QueryText.of(sql));
  }
}
