package dev.mayfly.formats;

import java.io.Serializable;
import java.util.List;

/**
 * What one scan must know of the job's other scans of its table, so that all of them set aside the
 * same records.
 *
 * @param columns the declared columns that any of them reads. A bad value in one makes a bad record
 *     for this scan too.
 */
public record OtherScans(List<Integer> columns) implements Serializable {
  public static final OtherScans NONE = new OtherScans(List.of());

  public OtherScans {
    columns = List.copyOf(columns);
  }
}
