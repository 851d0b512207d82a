package dev.mayfly.tables.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * The times in a head. The library would date each snapshot by its own machine's clock, and refuse
 * to follow a head that another clock has dated later. So it works on a head with no times, and
 * they are put in afterwards.
 */
public final class Stamps {
  static final String TIME = "timestamp-ms";
  static final String UPDATED = "last-updated-ms";
  private static final String CURRENT = "current-snapshot-id";
  private static final String HEADS = "metadata-log";

  private Stamps() {}

  /** Applies a change that makes no snapshot. */
  public static TableMetadata changing(TableMetadata base, UnaryOperator<TableMetadata> change) {
    return restored(
        change.apply(without(base)), base, earliestAfter(base, System.currentTimeMillis()));
  }

  /** The time for a table's next commit. Its history never runs backwards, whatever clocks do. */
  public static long earliestAfter(TableMetadata base, long nowMs) {
    return base.snapshotLog().stream()
            .mapToLong(HistoryEntry::timestampMillis)
            .reduce(nowMs - 1, Math::max)
        + 1;
  }

  /** The head for the library to change. */
  public static TableMetadata without(TableMetadata base) {
    ObjectNode table = History.treeOf(base);
    table.put(UPDATED, 0).putArray(History.LOG);
    table.path(HEADS).forEach(head -> ((ObjectNode) head).put(TIME, 0));
    return TableMetadataParser.fromJson(base.metadataFileLocation(), table);
  }

  /**
   * A changed head with the times of its base, and with a time for what is new. The appends of a
   * group are a millisecond apart.
   */
  public static TableMetadata restored(TableMetadata changed, TableMetadata base, long timeMs) {
    ObjectNode before = History.treeOf(base);
    ObjectNode table = History.treeOf(changed);
    ArrayNode log = before.withArrayProperty(History.LOG);
    int earlier = log.size();
    long next = timeMs;
    for (JsonNode snapshot : table.path(History.SNAPSHOTS)) {
      if (base.snapshot(History.idOf(snapshot)) == null) {
        ((ObjectNode) snapshot).put(TIME, next);
        log.addObject().put(TIME, next).put(History.ID, History.idOf(snapshot));
        next += snapshot.at("/summary/operation").asText().equals(DataOperations.APPEND) ? 1 : 0;
      }
    }
    if (log.size() == earlier && !table.path(CURRENT).equals(before.path(CURRENT))) {
      log.addObject().put(TIME, timeMs).set(History.ID, table.get(CURRENT));
    }
    table.put(UPDATED, Math.max(next, base.lastUpdatedMillis())).set(History.LOG, log);
    for (JsonNode head : table.path(HEADS)) {
      ((ObjectNode) head).put(TIME, timeOfHead(head.path("metadata-file").asText(), base));
    }
    return TableMetadataParser.fromJson(table);
  }

  private static long timeOfHead(String location, TableMetadata base) {
    return base.previousFiles().stream()
        .filter(earlier -> earlier.file().equals(location))
        .mapToLong(TableMetadata.MetadataLogEntry::timestampMillis)
        .findFirst()
        .orElse(base.lastUpdatedMillis());
  }
}
