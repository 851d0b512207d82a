package dev.mayfly.sql.script;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A name of one part, such as a column's, in lower case. */
public record Identifier(String name, Place place) {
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
