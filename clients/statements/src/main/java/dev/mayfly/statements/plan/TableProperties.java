package dev.mayfly.statements.plan;

import dev.mayfly.sql.script.Identifier;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableColumn;
import dev.mayfly.tables.TableDefinition;
import dev.mayfly.tables.TableSettings;
import dev.mayfly.tables.metadata.DeclaredUpkeep;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The properties that a statement gives a table. Those that it does not give are null. */
record TableProperties(
    @Nullable List<String> partitioning,
    @Nullable List<String> sortedBy,
    List<Statement.Property> settings) {
  static TableProperties of(List<Statement.Property> given) {
    List<String> partitioning = null;
    List<String> sortedBy = null;
    List<Statement.Property> settings = new ArrayList<>();
    for (Statement.Property written : given) {
      Statement.Property property = written.isDefault() ? defaultOf(written.name()) : written;
      switch (property.name().name()) {
        case "partitioning" -> partitioning = property.values();
        case "sorted_by" -> sortedBy = property.values();
        case "format" -> requireValue(property, "PARQUET");
        case "format_version" -> requireValue(property, "2");
        case "compression_codec" -> settings.add(codecOf(property));
        default -> settings.add(checked(property));
      }
    }
    Identifier.requireDistinct(settings.stream().map(Statement.Property::name).toList());
    return new TableProperties(partitioning, sortedBy, settings);
  }

  private static Statement.Property defaultOf(Identifier name) {
    List<String> values =
        switch (name.name()) {
          case "format" -> List.of("PARQUET");
          case "format_version" -> List.of("2");
          case "compression_codec" -> TableSettings.valuesOf(TableSettings.CODEC);
          default -> TableSettings.valuesOf(name.name());
        };
    return new Statement.Property(name, values.stream().limit(1).toList());
  }

  /** Trino's property, as Iceberg spells it. */
  private static Statement.Property codecOf(Statement.Property trinos) {
    String codec = valueOf(trinos).equals("none") ? "uncompressed" : valueOf(trinos);
    if (!TableSettings.valuesOf(TableSettings.CODEC).contains(codec)) {
      throw refusal(trinos, "can only be ZSTD, SNAPPY, GZIP or NONE");
    }
    return new Statement.Property(
        new Identifier(TableSettings.CODEC, trinos.name().place()), List.of(codec));
  }

  private static Statement.Property checked(Statement.Property setting) {
    List<String> allowed = TableSettings.valuesOf(setting.name().name());
    if (allowed.isEmpty()) {
      throw refusal(
          setting,
          "is not supported; a table takes partitioning, sorted_by and compression_codec, and in"
              + " double quotes "
              + String.join(", ", TableSettings.names()));
    } else if (!TableSettings.allows(setting.name().name(), valueOf(setting))) {
      boolean isAge = setting.name().name().equals(DeclaredUpkeep.RETENTION);
      throw refusal(
          setting,
          "can only be "
              + String.join(" or ", allowed)
              + (isAge ? " or a whole number of s, m, h or d, such as '7d'" : ""));
    }
    return setting;
  }

  TableProperties withoutUpkeep() {
    for (Statement.Property each : settings) {
      if (DeclaredUpkeep.of(Map.of(each.name().name(), valueOf(each))).isAny()) {
        throw refusal(each, "is only for Mayfly's own tables");
      }
    }
    return this;
  }

  private static String valueOf(Statement.Property setting) {
    return String.join(",", setting.values()).toLowerCase(Locale.ROOT);
  }

  private Map<String, String> settingsAt(int level) {
    Map<String, String> values = new TreeMap<>();
    for (Statement.Property setting : settings) {
      if (level < Table.SETTINGS_LEVEL) {
        throw refusal(setting, "needs the cluster to be at level " + Table.SETTINGS_LEVEL);
      }
      values.put(setting.name().name(), valueOf(setting));
    }
    return values;
  }

  private static void requireValue(Statement.Property property, String only) {
    if (!String.join(",", property.values()).equalsIgnoreCase(only)) {
      throw refusal(property, "can only be " + only);
    }
  }

  private static SqlException refusal(Statement.Property property, String problem) {
    return property
        .name()
        .place()
        .error(
            SqlException.Code.INVALID_TABLE_PROPERTY,
            "The property " + property.name().name() + " " + problem);
  }

  TableDefinition define(List<TableColumn> columns, @Nullable String comment, int level) {
    return new TableDefinition(
        columns,
        Objects.requireNonNullElse(partitioning, List.of()),
        Objects.requireNonNullElse(sortedBy, List.of()),
        comment,
        settingsAt(level));
  }

  List<TableChange> changes(int level) {
    List<TableChange> changes = new ArrayList<>();
    Stream.ofNullable(partitioning).map(TableChange.SetPartitioning::new).forEach(changes::add);
    Stream.ofNullable(sortedBy).map(TableChange.SetSortedBy::new).forEach(changes::add);
    settingsAt(level)
        .forEach((name, value) -> changes.add(new TableChange.SetProperty(name, value)));
    return changes;
  }
}
