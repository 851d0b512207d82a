package dev.mayfly.sql.script;

import java.util.Locale;
import java.util.Map;

/** What a statement names in the catalog, and what it takes that to be. */
public record Target(Kind kind, TableName name, Place place) {
  /** Reads a table's name that stands alone. */
  public static Target table(String name, SqlSettings settings) {
    Tokens tokens = new Tokens(name, Map.of());
    Target table = new NameReader(tokens, settings, _ -> {}).table();
    if (!tokens.atEnd()) {
      throw tokens.expected("the end of the table's name");
    }
    return table;
  }

  /** The words before the name. An external table counts as a table. */
  public enum Kind {
    CATALOG,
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
