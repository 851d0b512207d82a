package dev.mayfly.statements.plan;

import static dev.mayfly.sql.script.Tokens.quoteName;
import static dev.mayfly.sql.script.Tokens.quoteText;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.catalogs.AttachedChanges;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.catalogs.reading.Description;
import dev.mayfly.catalogs.reading.StoredDefinition;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.operators.scalar.TrinoTypeNames;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.sql.script.Target;
import dev.mayfly.tables.TableDefinition;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers SHOW CREATE, with a statement that would make the same entry. */
final class CreateText {
  private CreateText() {}

  static Plan of(Target target, CatalogEntry entry, CatalogReader catalog) throws IOException {
    String name = target.name().quoted();
    String text =
        switch (entry.kind()) {
          case CATALOG -> AttachedChanges.textOf(entry);
          case ATTACHED_SCHEMA -> "CREATE SCHEMA " + name;
          case TABLE, ATTACHED_TABLE -> {
            TableDefinition table = catalog.table(entry).definition();
            yield "CREATE TABLE "
                + name
                + columns(catalog.describe(entry).columns())
                + comment("\n", table.comment())
                + properties(table);
          }
          case VIEW -> {
            Description view = catalog.describe(entry);
            yield "CREATE VIEW " + name + comment(" ", view.comment()) + " AS\n" + view.query();
          }
          case MATERIALIZED_VIEW -> {
            TableDefinition table = catalog.table(entry).definition();
            yield "CREATE MATERIALIZED VIEW "
                + name
                + comment("\n", table.comment())
                + properties(table)
                + " AS\n"
                + catalog.describe(entry).query();
          }
          case EXTERNAL -> "CREATE EXTERNAL TABLE " + name + files(catalog.definition(entry));
          default -> "CREATE SCHEMA " + name + " AUTHORIZATION " + quoteName(entry.owner());
        };
    String heading =
        Stream.of(target.kind().words().split(" "))
            .map(word -> word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(" ", "Create ", ""));
    return new Plan.Values(
        Schema.of(new Schema.Column(heading, Type.VARCHAR)), List.of(Row.of(text)));
  }

  private static String columns(List<Description.Column> columns) {
    return columns.stream()
        .map(
            column ->
                quoteName(column.name())
                    + " "
                    + TrinoTypeNames.inStatement(column.type())
                    + (column.required() ? " NOT NULL" : "")
                    + comment(" ", column.comment()))
        .collect(Collectors.joining(",\n   ", " (\n   ", "\n)"));
  }

  private static String comment(String before, @Nullable String text) {
    return text == null ? "" : before + "COMMENT " + quoteText(text);
  }

  private static String properties(TableDefinition table) {
    return "\nWITH (\n   format = 'PARQUET',\n   format_version = 2"
        + array("partitioning", table.partitioning())
        + array("sorted_by", table.sortedBy())
        + table.settings().entrySet().stream()
            .map(each -> ",\n   " + quoteName(each.getKey()) + " = " + quoteText(each.getValue()))
            .collect(Collectors.joining())
        + "\n)";
  }

  private static String array(String property, List<String> values) {
    return values.isEmpty()
        ? ""
        : values.stream()
            .map(value -> quoteText(value))
            .collect(Collectors.joining(", ", ",\n   " + property + " = ARRAY[", "]"));
  }

  private static String files(StoredDefinition table) {
    StoredDefinition.Files files = Objects.requireNonNull(table.files());
    Map<String, String> options = new TreeMap<>(files.options());
    boolean inferred = options.remove(TableOptions.INFERRED) != null;
    StringJoiner listed = new StringJoiner(", ", " OPTIONS (", ")").setEmptyValue("");
    options.forEach((option, value) -> listed.add(quoteText(option) + " " + quoteText(value)));
    return (inferred ? "" : columns(Description.Column.of(table.schema())))
        + "\nLOCATION "
        + quoteText(files.location())
        + listed;
  }
}
