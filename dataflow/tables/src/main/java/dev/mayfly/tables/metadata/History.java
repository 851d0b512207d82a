package dev.mayfly.tables.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.util.JsonUtil;

/**
 * A table's snapshots. Every statement reads the head and every commit writes it, so the head lists
 * only the latest. The others are in archives, which a property of the head names.
 */
public final class History {
  /** The archives' locations, the oldest first, with spaces between them. */
  static final String ARCHIVES = "mayfly.history";

  static final String ID = "snapshot-id";
  static final String SNAPSHOTS = "snapshots";
  static final String LOG = "snapshot-log";
  private static final int MOST_IN_HEAD = 120;
  private static final int LEFT_IN_HEAD = 20;
  private static final int CONCURRENT_READS = 32;

  private History() {}

  /** The locations of a head's archives. */
  public static List<String> archivesOf(TableMetadata head) {
    String all = head.properties().get(ARCHIVES);
    return all == null ? List.of() : List.of(all.split(" "));
  }

  /** The same table, with every snapshot that has not expired. */
  public static TableMetadata whole(TableMetadata head, FileIO storage) {
    if (archivesOf(head).isEmpty()) {
      return head;
    }
    ObjectNode table = treeOf(head);
    List<JsonNode> parts =
        Stream.concat(
                archivesOf(head).stream()
                    .gather(Gatherers.mapConcurrent(CONCURRENT_READS, each -> read(each, storage))),
                Stream.of(table))
            .toList();
    for (String field : List.of(SNAPSHOTS, LOG)) {
      // A roll-back stores a whole head, so the next archive repeats the earlier ones.
      List<JsonNode> all =
          parts.stream().flatMap(part -> elements(part.path(field))).distinct().toList();
      table.putArray(field).addAll(all);
    }
    // A head that is being changed has no times, and may not be older than its log.
    table.put(
        Stamps.UPDATED,
        elements(table.path(LOG))
            .mapToLong(entry -> entry.path(Stamps.TIME).asLong())
            .reduce(head.lastUpdatedMillis(), Math::max));
    return TableMetadataParser.fromJson(head.metadataFileLocation(), table);
  }

  /**
   * The same table with a short head, for which it may write one more archive. That also takes the
   * log as far as it names expired snapshots, which other engines don't expect.
   */
  public static TableMetadata shortened(TableMetadata head, FileIO storage) throws IOException {
    if (head.snapshots().size() <= MOST_IN_HEAD
        && head.snapshotLog().stream()
            .allMatch(entry -> head.snapshot(entry.snapshotId()) != null)) {
      return head;
    }
    Set<Long> staying =
        Stream.concat(
                Stream.of(head.currentSnapshot()),
                head.snapshots().reversed().stream()
                    .limit(head.snapshots().size() <= MOST_IN_HEAD ? MOST_IN_HEAD : LEFT_IN_HEAD))
            .map(Snapshot::snapshotId)
            .collect(Collectors.toSet());
    ObjectNode table = treeOf(head);
    OutputFile archive = storage.newOutputFile("history.json");
    try (OutputStream out = archive.create()) {
      out.write(JsonUtil.mapper().writeValueAsBytes(removeAllBut(staying, table)));
    }
    List<String> archives = new ArrayList<>(archivesOf(head));
    archives.add(archive.location());
    table.withObjectProperty("properties").put(ARCHIVES, String.join(" ", archives));
    return TableMetadataParser.fromJson(table);
  }

  /**
   * A table that has only some snapshots of a whole one, and names no archive or earlier head.
   *
   * @param manifestLists that of each snapshot that stays, by its id
   */
  public static TableMetadata keeping(TableMetadata whole, Map<Long, String> manifestLists) {
    ObjectNode table = treeOf(whole);
    List<JsonNode> log = elements(table.path(LOG)).toList();
    var _ = removeAllBut(manifestLists.keySet(), table);
    // An expired snapshot's entry stays where it says when the one before it ceased to be current.
    IntPredicate stays = at -> at >= 0 && manifestLists.containsKey(idOf(log.get(at)));
    table
        .putArray(LOG)
        .addAll(
            IntStream.range(0, log.size())
                .filter(at -> stays.test(at) || stays.test(at - 1))
                .mapToObj(log::get)
                .toList());
    for (JsonNode snapshot : table.path(SNAPSHOTS)) {
      ((ObjectNode) snapshot).put("manifest-list", manifestLists.get(idOf(snapshot)));
    }
    table.withObjectProperty("properties").remove(ARCHIVES);
    table.putArray("metadata-log");
    return TableMetadataParser.fromJson(table);
  }

  /**
   * The same table without the earlier lists of columns that no snapshot has. The highest id stays,
   * since a running write would take a new list with an old id for the one that it was planned for.
   */
  public static TableMetadata withoutUnusedSchemas(TableMetadata head, FileIO storage) {
    if (head.schemas().size() == 1) {
      return head;
    }
    Set<Integer> used =
        new HashSet<>(
            List.of(head.currentSchemaId(), Collections.max(head.schemasById().keySet())));
    whole(head, storage).snapshots().forEach(snapshot -> used.add(snapshot.schemaId()));
    ObjectNode table = treeOf(head);
    List<JsonNode> schemas =
        elements(table.path("schemas"))
            .filter(each -> used.contains(each.required("schema-id").asInt()))
            .toList();
    table.putArray("schemas").addAll(schemas);
    return TableMetadataParser.fromJson(table);
  }

  /** The same table, whose current snapshot says that another operation made it. */
  public static TableMetadata withOperation(TableMetadata head, String operation) {
    ObjectNode table = treeOf(head);
    elements(table.path(SNAPSHOTS))
        .filter(snapshot -> idOf(snapshot) == head.currentSnapshot().snapshotId())
        .forEach(snapshot -> snapshot.withObjectProperty("summary").put("operation", operation));
    return TableMetadataParser.fromJson(table);
  }

  /** Returns what it removes. A gap in the log would give some time the wrong snapshot. */
  static ObjectNode removeAllBut(Set<Long> staying, ObjectNode table) {
    Predicate<JsonNode> stays = each -> staying.contains(idOf(each));
    List<JsonNode> snapshots = elements(table.path(SNAPSHOTS)).toList();
    List<JsonNode> log = elements(table.path(LOG)).toList();
    int cut = log.size() - (int) log.reversed().stream().takeWhile(stays).count();
    table.putArray(SNAPSHOTS).addAll(snapshots.stream().filter(stays).toList());
    table.putArray(LOG).addAll(log.subList(cut, log.size()));
    ObjectNode removed = table.objectNode();
    removed.putArray(SNAPSHOTS).addAll(snapshots.stream().filter(stays.negate()).toList());
    removed.putArray(LOG).addAll(log.subList(0, cut));
    return removed;
  }

  static Stream<JsonNode> elements(JsonNode array) {
    return StreamSupport.stream(array.spliterator(), false);
  }

  static long idOf(JsonNode snapshot) {
    return snapshot.required(ID).asLong();
  }

  static ObjectNode treeOf(TableMetadata table) {
    return JsonUtil.parse(TableMetadataParser.toJson(table), ObjectNode.class::cast);
  }

  static JsonNode read(String archive, FileIO storage) {
    try (InputStream in = storage.newInputFile(archive).newStream()) {
      return JsonUtil.mapper().readTree(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
