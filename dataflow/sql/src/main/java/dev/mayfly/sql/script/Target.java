package dev.mayfly.sql.script;

/** What a statement names in the catalog, and what it takes that to be. */
public record Target(Kind kind, TableName name, Place place) {
  /** The word before the name. An external table counts as a table. */
  public enum Kind {
    SCHEMA,
    TABLE,
    VIEW,
    ROLE
  }
}
