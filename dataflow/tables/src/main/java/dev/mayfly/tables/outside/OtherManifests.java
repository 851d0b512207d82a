package dev.mayfly.tables.outside;

import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableByteArrayInput;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a list of manifests is whole without its snapshot's totals. A manifest that a cut has
 * taken from the list is still stored. So the list is whole if each other manifest in its folders
 * either can't be the snapshot's, or has only files that the listed ones hold or delete.
 */
final class OtherManifests {
  private static final int CONCURRENT_READS = 16;
  private static final int EXISTING = 0;
  private static final int DELETED = 2;

  /** The snapshot that wrote a manifest. Its sequence number is zero if that is not known. */
  private record Origin(long snapshot, long sequence) {}

  /**
   * What a manifest, or a list of them, says.
   *
   * @param of the snapshot that a list is of, if it says so
   * @param listed the manifests of a list
   * @param origins those that it knows, by the manifest's key
   */
  private record Contents(
      String key,
      @Nullable Origin of,
      List<String> listed,
      Map<String, Origin> origins,
      List<String> live,
      List<String> deleted) {}

  private final TableMetadata table;
  private final Snapshot snapshot;
  private final OutsideFiles files;
  private final Map<String, Origin> origins = new HashMap<>();

  OtherManifests(TableMetadata table, Snapshot snapshot, OutsideFiles files) {
    this.table = table;
    this.snapshot = snapshot;
    this.files = files;
  }

  /** The key of a manifest that the snapshot's list may have lost, or null. */
  @Nullable String findLost() throws IOException {
    Contents list = read(files.keyOf(snapshot.manifestListLocation()));
    Snapshot parent = snapshot.parentId() == null ? null : table.snapshot(snapshot.parentId());
    Set<String> inherited = new HashSet<>();
    if (parent != null) {
      parent.allManifests(files).forEach(each -> inherited.add(files.keyOf(each.path())));
    }
    Set<String> others = beside(list);
    others.addAll(inherited);
    list.listed().forEach(others::remove);

    Set<String> known = new HashSet<>();
    readAll(list.listed().stream())
        .forEach(
            manifest -> {
              known.addAll(manifest.live());
              known.addAll(manifest.deleted());
            });
    List<String> withOtherFiles = new ArrayList<>();
    List<Contents> parentsLists = new ArrayList<>();
    readAll(others.stream())
        .forEach(
            other -> {
              other.origins().forEach((key, origin) -> origins.merge(key, origin, this::fuller));
              if (!known.containsAll(other.live())) {
                withOtherFiles.add(other.key());
              }
              if (parent == null && isParent(other.of())) {
                parentsLists.add(other);
              }
            });
    parentsLists.forEach(each -> inherited.addAll(each.listed()));
    boolean parentIsGone = parent == null && snapshot.parentId() != null && parentsLists.isEmpty();
    Set<Long> commits = commitsUpTo(list);
    return withOtherFiles.stream()
        .filter(key -> inherited.contains(key) || mayBeOwn(origins.get(key), parentIsGone, commits))
        .findFirst()
        .orElse(null);
  }

  /** An expiry may leave a snapshot's list. That of an earlier try has a lower sequence number. */
  private boolean isParent(@Nullable Origin of) {
    return of != null
        && Objects.equals(of.snapshot(), snapshot.parentId())
        && of.sequence() >= snapshot.sequenceNumber() - 1;
  }

  /** The snapshots that took all sequence numbers up to this one's, or null if one is unknown. */
  private @Nullable Set<Long> commitsUpTo(Contents list) {
    Map<Long, Long> bySequence = new HashMap<>();
    table.snapshots().forEach(each -> bySequence.put(each.sequenceNumber(), each.snapshotId()));
    list.origins().values().forEach(each -> bySequence.put(each.sequence(), each.snapshot()));
    bySequence.keySet().removeIf(sequence -> sequence > snapshot.sequenceNumber());
    // The snapshots of format version 1 all have zero.
    return !bySequence.containsKey(0L) && bySequence.size() == snapshot.sequenceNumber()
        ? Set.copyOf(bySequence.values())
        : null;
  }

  private Origin fuller(Origin one, Origin other) {
    return one.sequence() >= other.sequence() ? one : other;
  }

  /** A snapshot has the manifests that it wrote, and some of its parent's. */
  private boolean mayBeOwn(
      @Nullable Origin origin, boolean parentIsGone, @Nullable Set<Long> commits) {
    if (origin == null || origin.snapshot() == snapshot.snapshotId()) {
      return true;
    }
    Snapshot writer = table.snapshot(origin.snapshot());
    boolean isLater =
        origin.sequence() > snapshot.sequenceNumber()
            || (writer != null && writer.timestampMillis() > snapshot.timestampMillis());
    return parentIsGone && !isLater && (commits == null || commits.contains(origin.snapshot()));
  }

  private Set<String> beside(Contents list) throws IOException {
    Set<String> keys = new TreeSet<>();
    for (String folder :
        Stream.concat(Stream.of(list.key()), list.listed().stream())
            .map(key -> key.substring(0, key.lastIndexOf('/') + 1))
            .distinct()
            .toList()) {
      files.keysUnder(folder).stream()
          .filter(key -> key.endsWith(".avro") && key.indexOf('/', folder.length()) < 0)
          .forEach(keys::add);
    }
    return keys;
  }

  private Stream<Contents> readAll(Stream<String> keys) {
    return keys.gather(Gatherers.mapConcurrent(CONCURRENT_READS, this::read));
  }

  private Contents read(String key) {
    var bytes = new SeekableByteArrayInput(files.readAvro(files.locationOf(key), _ -> true));
    try (var rows = new DataFileReader<>(bytes, new GenericDatumReader<GenericRecord>())) {
      String id = rows.getMetaString("snapshot-id");
      String sequence = Objects.requireNonNullElse(rows.getMetaString("sequence-number"), "0");
      var contents =
          new Contents(
              key,
              id == null ? null : new Origin(Long.parseLong(id), Long.parseLong(sequence)),
              new ArrayList<>(),
              new HashMap<>(),
              new ArrayList<>(),
              new ArrayList<>());
      rows.forEach(row -> add(row, contents));
      return contents;
    } catch (IOException | NumberFormatException e) {
      throw new BadInputException(key + " is damaged.", e);
    }
  }

  private void add(GenericRecord row, Contents contents) {
    if (row.hasField("manifest_path")) {
      String manifest = files.keyOf(row.get("manifest_path").toString());
      contents.listed().add(manifest);
      if (field(row, "added_snapshot_id") instanceof Long writer) {
        long sequence = field(row, "sequence_number") instanceof Long given ? given : 0;
        contents.origins().put(manifest, new Origin(writer, sequence));
      }
    } else if (field(row, "data_file") instanceof GenericRecord file) {
      int status = (Integer) row.get("status");
      // Deletion vectors share their files.
      String name =
          file.get("file_path") + " " + Objects.toString(field(file, "content_offset"), "");
      (status == DELETED ? contents.deleted() : contents.live()).add(name);
      if (status != EXISTING && field(row, "snapshot_id") instanceof Long writer) {
        contents.origins().put(contents.key(), new Origin(writer, 0));
      }
    }
  }

  private static @Nullable Object field(GenericRecord row, String name) {
    return row.hasField(name) ? row.get(name) : null;
  }
}
