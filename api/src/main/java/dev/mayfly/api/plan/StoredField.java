package dev.mayfly.api.plan;

import java.io.Serializable;
import java.util.List;

/**
 * How a table's files know a column, or a part of one. The id outlives a change of its name.
 *
 * @param children an array's element, a map's key and value, or a row's fields
 */
public record StoredField(int id, boolean required, List<StoredField> children)
    implements Serializable {
  /** The key of a row's file. No file stores it. Iceberg reserves the id. */
  public static final StoredField PATH = new StoredField(Integer.MAX_VALUE - 1, true, List.of());

  /** A row's number in its file, from zero. Likewise. */
  public static final StoredField POSITION =
      new StoredField(Integer.MAX_VALUE - 2, true, List.of());

  public StoredField {
    children = List.copyOf(children);
  }
}
