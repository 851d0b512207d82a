package dev.mayfly.sql.script;

import java.util.Locale;

/** What a statement names in the catalog, and what it takes that to be. */
public record Target(Kind kind, TableName name, Place place) {
  /** The words before the name. An external table counts as a table. */
  public enum Kind {
    SCHEMA,
    TABLE,
    VIEW,
    MATERIALIZED_VIEW,
    ROLE;

    /** As a statement spells it. */
    public String words() {
      return name().replace('_', ' ');
    }

    /** As a message spells it. */
    public String noun() {
      return words().toLowerCase(Locale.ROOT);
    }
  }
}
