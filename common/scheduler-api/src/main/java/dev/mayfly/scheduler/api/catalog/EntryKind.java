package dev.mayfly.scheduler.api.catalog;

/** What an entry of the catalog is. Tables, views and external tables share a schema's names. */
public enum EntryKind {
  SCHEMA,
  TABLE,
  VIEW,
  EXTERNAL,
  ROLE,
  MATERIALIZED_VIEW;

  /** Whether its head is the metadata of an Iceberg table. */
  public boolean hasRows() {
    return this == TABLE || this == MATERIALIZED_VIEW;
  }
}
