package dev.mayfly.formats;

import java.io.Serializable;
import java.util.List;
import java.util.Map;

/**
 * What one scan must know of its statement's other scans of its table, so that all of them set
 * aside the same records, and each is counted once.
 *
 * @param columns the declared columns that any of them reads. A bad value in one makes a bad record
 *     for this scan too.
 * @param scan this one's number among the job's scans, from 1, or zero if it does not know them
 * @param parts a number for each folder that only some of them read, which is the same for folders
 *     that the same ones read
 * @param statement its place in a transaction, from zero. Each statement has its own count and
 *     limit.
 */
public record OtherScans(List<Integer> columns, int scan, Map<String, Integer> parts, int statement)
    implements Serializable {
  public static final OtherScans NONE = new OtherScans(List.of(), 0, Map.of(), 0);

  public OtherScans {
    columns = List.copyOf(columns);
    parts = Map.copyOf(parts);
  }

  /**
   * For a stage that reads some of what this scan reads again, and so must not add to its count.
   */
  public OtherScans ofSample() {
    return new OtherScans(columns, 0, parts, statement);
  }
}
