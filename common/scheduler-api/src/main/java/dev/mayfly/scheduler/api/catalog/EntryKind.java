package dev.mayfly.scheduler.api.catalog;

/** What an entry of the catalog is. Tables, views and external tables share a schema's names. */
public enum EntryKind {
  SCHEMA,
  TABLE,
  VIEW,
  EXTERNAL,
  ROLE,
  MATERIALIZED_VIEW,
  /** Another Iceberg catalog. */
  CATALOG,
  /** These two exist only to hold the rights on what such a catalog has. */
  ATTACHED_SCHEMA,
  ATTACHED_TABLE;

  /** What an entry of this name in an attached catalog is. */
  public static EntryKind ofAttached(EntryName name) {
    return name.schema().isEmpty()
        ? CATALOG
        : name.name().isEmpty() ? ATTACHED_SCHEMA : ATTACHED_TABLE;
  }

  /** Whether its head is the metadata of an Iceberg table. */
  public boolean hasRows() {
    return this == TABLE || this == MATERIALIZED_VIEW;
  }
}
