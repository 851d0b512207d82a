package dev.mayfly.gateway.protocol;

import dev.mayfly.api.data.Schema;
import java.util.List;

/**
 * A column of a result. Several may have one name.
 *
 * @param type as Mayfly spells it
 */
public record ResultColumn(String name, String type) {
  public static List<ResultColumn> allOf(Schema schema) {
    return schema.columns().stream()
        .map(column -> new ResultColumn(column.name(), column.type().toString()))
        .toList();
  }

  /** A name for a stored result, in which no two are alike. */
  public static String storedName(int index, String name) {
    return index + ":" + name;
  }

  /** The column that was stored under {@link #storedName}. */
  public static ResultColumn ofStored(String storedName, String type) {
    return new ResultColumn(storedName.substring(storedName.indexOf(':') + 1), type);
  }
}
