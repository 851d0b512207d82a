package dev.mayfly.statements.plan;

import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.Target;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What all of a statement's names mean, as of one place in the log. */
public final class ResolvedNames {
  private final Map<EntryName, CatalogEntry> entries = new LinkedHashMap<>();
  private final Map<TableName, CatalogEntry> standIns = new HashMap<>();

  ResolvedNames(List<CatalogEntry> found) {
    found.forEach(entry -> entries.put(entry.name(), entry));
  }

  /** The entry that a name needs. That of {@code t$files} is {@code t}. */
  public static EntryName entryName(TableName name, Place place) {
    if (Math.max(name.schema().length(), name.table().length()) > EntryName.MOST_CHARACTERS) {
      throw place.error(
          Code.NOT_SUPPORTED, "A name may have " + EntryName.MOST_CHARACTERS + " characters");
    }
    int sign = name.table().indexOf('$', 1);
    return name.isAttached()
        ? EntryName.attached(name.catalog(), name.schema(), name.table())
        : new EntryName(name.schema(), sign < 0 ? name.table() : name.table().substring(0, sign));
  }

  List<CatalogEntry> all() {
    return List.copyOf(entries.values());
  }

  @Nullable CatalogEntry find(EntryName name) {
    return entries.get(name);
  }

  /** The entry of that very name, whatever its kind. */
  @Nullable CatalogEntry find(Target target) {
    TableName name = target.name();
    return name.isAttached() && !name.schema().isEmpty()
        ? standIns.get(name)
        : entries.get(
            new EntryName(name.schema(), name.table(), name.isAttached() ? name.catalog() : null));
  }

  void standIn(TableName attached, CatalogEntry entry) {
    standIns.put(attached, entry);
  }

  /** Refuses a name in a catalog that is not attached. */
  void requireCatalog(TableName name, Place place) {
    if (name.isAttached() && find(EntryName.ofCatalog(name.catalog())) == null) {
      throw missing(new TableName(name.catalog(), "", ""), place);
    }
  }

  /** A table may be a view here. */
  CatalogEntry requireAnyKind(Target target) {
    CatalogEntry entry = find(target);
    if (entry == null) {
      throw missing(target.name(), target.place());
    }
    return entry;
  }

  /** The entry, which must be of the kind that the statement says. */
  CatalogEntry require(Target target) {
    CatalogEntry entry = requireAnyKind(target);
    if ((entry.kind() == EntryKind.VIEW) != (target.kind() == Target.Kind.VIEW)
        || (entry.kind() == EntryKind.MATERIALIZED_VIEW)
            != (target.kind() == Target.Kind.MATERIALIZED_VIEW)) {
      throw wrongKind(target, entry, "not a " + target.kind().noun());
    }
    return entry;
  }

  /** A table whose files Mayfly writes. */
  CatalogEntry requireTable(Target target) {
    CatalogEntry entry = require(target);
    if (entry.kind() != EntryKind.TABLE && entry.kind() != EntryKind.ATTACHED_TABLE) {
      throw wrongKind(target, entry, "whose rows and columns no statement changes");
    }
    return entry;
  }

  /** Checks a name that is to be given to an entry. */
  EntryName requireUsable(Target target) {
    TableName name = target.name();
    if (name.schema().equals(TableName.INFORMATION_SCHEMA) || name.table().contains("$")) {
      throw target
          .place()
          .error(
              Code.NOT_SUPPORTED,
              "information_schema, and tables' names with $ in them, are reserved");
    } else if (!name.isSchema()
        && target.kind() != Target.Kind.ROLE
        && find(EntryName.ofSchema(name.schema())) == null) {
      throw missing(name.schemaName(), target.place());
    }
    return entryName(name, target.place());
  }

  static SqlException wrongKind(Target target, CatalogEntry entry, String consequence) {
    String kind =
        entry.kind() == EntryKind.EXTERNAL
            ? "an external table"
            : "a " + entry.kind().name().toLowerCase(Locale.ROOT).replace('_', ' ');
    return target
        .place()
        .error(Code.NOT_SUPPORTED, "'%s' is %s, %s".formatted(target.name(), kind, consequence));
  }

  /** dbt and SQLAlchemy look for Trino's words. */
  static SqlException missing(TableName name, Place place) {
    if (name.schema().isEmpty()) {
      return name.isAttached()
          ? place.error(Code.CATALOG_NOT_FOUND, "Catalog '" + name + "' not found")
          : place.error(Code.ROLE_NOT_FOUND, "Role '" + name + "' does not exist");
    }
    return name.isSchema()
        ? place.error(Code.SCHEMA_NOT_FOUND, "Schema '" + name + "' does not exist")
        : place.error(Code.TABLE_NOT_FOUND, "Table '" + name + "' does not exist");
  }

  static SqlException taken(Target target) {
    Code code =
        switch (target.kind()) {
          case CATALOG -> Code.ALREADY_EXISTS;
          case SCHEMA -> Code.SCHEMA_ALREADY_EXISTS;
          case ROLE -> Code.ROLE_ALREADY_EXISTS;
          case TABLE, VIEW, MATERIALIZED_VIEW -> Code.TABLE_ALREADY_EXISTS;
        };
    return target.place().error(code, "'" + target.name() + "' already exists");
  }
}
