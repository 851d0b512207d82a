package dev.mayfly.sql.script;

import dev.mayfly.api.data.Schema;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A name of one part, such as a column's, in lower case. */
public record Identifier(String name, Place place) {
  /** The index of the column that it names. */
  public int indexIn(Schema table) {
    int index = table.find(name);
    if (index < 0) {
      throw place.error(SqlException.Code.COLUMN_NOT_FOUND, "Column '" + name + "' does not exist");
    }
    return index;
  }

  /** Refuses the first name that repeats. */
  public static void requireDistinct(List<Identifier> names) {
    Set<String> seen = new HashSet<>();
    for (Identifier each : names) {
      if (!seen.add(each.name())) {
        throw each.place()
            .error(SqlException.Code.DUPLICATE_COLUMN_NAME, "'" + each.name() + "' is named twice");
      }
    }
  }
}
