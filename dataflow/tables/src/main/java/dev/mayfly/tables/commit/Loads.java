package dev.mayfly.tables.commit;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;

/**
 * Tells the appends that a transaction may leave unread. One that has used none of the
 * transaction's tables would have done the same afterwards, so the transaction counts as the
 * earlier.
 */
final class Loads {
  /** In a snapshot's summary, {@link Commit.Terms#used}. */
  private static final String USED = "mayfly.used";

  /** Stands for more entries than a summary should list. */
  private static final String ANY = "*";

  private static final int MOST_LISTED = 20;

  private Loads() {}

  /** What a snapshot is to say of the entries that its statement has used. */
  static String listOf(List<String> used) {
    return used.size() > MOST_LISTED ? ANY : String.join(" ", used);
  }

  static Map<String, String> summaryOf(String list) {
    return list.isEmpty() ? Map.of() : Map.of(USED, list);
  }

  static boolean isLoad(Snapshot commit, List<String> written) {
    return commit.operation().equals(DataOperations.APPEND)
        && Stream.of(commit.summary().getOrDefault(USED, "").split(" "))
            .noneMatch(id -> id.equals(ANY) || written.contains(id));
  }
}
