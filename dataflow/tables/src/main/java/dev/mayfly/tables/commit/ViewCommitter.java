package dev.mayfly.tables.commit;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ReleaseLists;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.exchange.PartKeeper;
import dev.mayfly.operators.exchange.StoredSegment;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.reuse.StoredParts;
import dev.mayfly.tables.metadata.Draft;
import dev.mayfly.tables.metadata.FileEntries;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.metadata.Stamps;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.write.WrittenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expressions;

/**
 * One run of a {@link ViewCommit}. The new head names nothing that the old one did but the data
 * files of the layers that stay, so rows that have left a view's tables also leave the bucket.
 */
final class ViewCommitter {
  private final ViewCommit commit;
  private final TaskContext context;
  private final MetadataFiles storage;
  private final List<Segment> dataFiles = new ArrayList<>();
  private final List<StoredSegment> parts = new ArrayList<>();

  ViewCommitter(ViewCommit commit, TaskContext context) {
    this.commit = commit;
    this.context = context;
    storage = MetadataFiles.writtenBy(context, commit.bucket());
    for (int input = 0; input < commit.inputs(); input++) {
      for (Segment segment : context.input(input)) {
        if (segment.object().key().endsWith(PartKeeper.SUFFIX)) {
          parts.add(StoredSegment.of(segment.object(), context.note(segment)));
        } else if (input == 0) {
          dataFiles.add(segment);
        }
      }
    }
  }

  TableCommit.Result run(TableCommit.Base current) throws IOException {
    TableMetadata base =
        commit.created() != null
            ? TableMetadataParser.fromJson(commit.created())
            : storage.readHead(Objects.requireNonNull(current.head()), commit.bucket());
    Snapshot old = base.currentSnapshot();
    if (!Objects.equals(commit.snapshot(), old == null ? null : old.snapshotId())
        || !base.property(ViewProperties.CONFIRMATION, "")
            .equals(commit.properties().get(ViewProperties.CONFIRMATION))) {
      return new TableCommit.Conflict(
          "while the statement ran, " + commit.view() + " was refreshed");
    }
    ObjectWriter out = context.createSegment("index" + PartKeeper.SUFFIX);
    StoredParts stored = commit.parts().with(parts).withData(byLayer());
    out.write(stored.encode());
    StoredObject index = out.finish(0);
    List<String> cached =
        Stream.concat(Stream.of(index.key()), parts.stream().map(StoredSegment::key)).toList();
    Map<String, String> properties = new HashMap<>(commit.properties());
    properties.put(
        ViewProperties.RELEASE,
        EngineBuild.after(Objects.requireNonNull(properties.get(ViewProperties.RELEASE))));
    properties.put(ViewProperties.INDEX, index.size() + " " + index.crc32c() + " " + index.key());
    properties.put(ViewProperties.OBJECTS, String.join("\n", cached));

    TableMetadata emptied =
        TableMetadata.buildFrom(Stamps.without(base))
            .setPreviousFileLocation(null)
            .removeSnapshots(base.snapshots())
            .setProperties(properties)
            .discardChanges()
            .build();
    List<DataFile> staying = stayingIn(base);
    Set<String> kept = staying.stream().map(MetadataFiles::keyOfFile).collect(Collectors.toSet());
    TableCommit.NewHead head = store(filled(emptied, staying, current.version() + 1), kept);
    return new TableCommit.NewHeads(
        List.of(
            old == null
                ? head.caching(cached)
                : head.caching(cached).releasing(releaseAll(base, kept))),
        dataFiles.stream().mapToLong(file -> file.object().rows()).sum()
            + staying.stream().mapToLong(DataFile::recordCount).sum(),
        List.of());
  }

  /** The new data files. A writer notes a file's layer as the last value of its partition. */
  private Map<Integer, List<StoredSegment>> byLayer() {
    Map<Integer, List<StoredSegment>> layers = new HashMap<>();
    for (Segment file : commit.parts().layers().isEmpty() ? List.<Segment>of() : dataFiles) {
      byte[] number =
          Objects.requireNonNull(WrittenFile.decode(context.note(file)).partition().getLast());
      layers
          .computeIfAbsent(
              ByteBuffer.wrap(number).order(ByteOrder.LITTLE_ENDIAN).getInt(),
              _ -> new ArrayList<>())
          .add(StoredSegment.of(file.object(), ByteBuffer.allocate(0)));
    }
    return layers;
  }

  private List<DataFile> stayingIn(TableMetadata old) {
    Set<String> keys =
        commit.parts().data().stream().map(StoredSegment::key).collect(Collectors.toSet());
    FileChoice all = new FileChoice(old, storage, Expressions.alwaysTrue());
    List<DataFile> files =
        all
            .dataIn(all.manifestsOf(keys.isEmpty() ? null : old.currentSnapshot()), DataFile::copy)
            .stream()
            .filter(file -> keys.contains(MetadataFiles.keyOfFile(file)))
            .toList();
    if (files.size() != keys.size()) {
      throw new IllegalStateException(commit.view() + " lacks a file that its index names");
    }
    return files;
  }

  private TableMetadata filled(TableMetadata empty, List<DataFile> staying, long version)
      throws IOException {
    Draft draft = new Draft(empty, storage);
    AppendFiles append = draft.table().newFastAppend();
    staying.forEach(append::appendFile);
    for (Segment file : dataFiles) {
      append.appendFile(
          FileEntries.entryOf(file.object(), context.note(file), empty.spec(), storage.style()));
    }
    NextHead.commit(append.set(Commit.VERSION, Long.toString(version)));
    return draft.current();
  }

  private TableCommit.NewHead store(TableMetadata next, Set<String> kept) throws IOException {
    ObjectWriter head = context.createSegment("metadata.json");
    head.write(Draft.json(next));
    return new TableCommit.NewHead(head.finish(0), keysOfSnapshot(next, kept));
  }

  private List<String> releaseAll(TableMetadata old, Set<String> kept) throws IOException {
    ReleaseLists gone = new ReleaseLists(context);
    List<String> cached = old.property(ViewProperties.OBJECTS, "").lines().toList();
    for (String key : Plans.concat(keysOfSnapshot(old, kept), cached)) {
      gone.add(key);
    }
    return gone.finish();
  }

  private List<String> keysOfSnapshot(TableMetadata table, Set<String> butFor) {
    Snapshot snapshot = table.currentSnapshot();
    FileChoice all = new FileChoice(table, storage, Expressions.alwaysTrue());
    List<String> locations = new ArrayList<>(all.in(snapshot, file -> file.data().location()));
    all.manifestsOf(snapshot).forEach(manifest -> locations.add(manifest.path()));
    locations.add(snapshot.manifestListLocation());
    return locations.stream()
        .map(MetadataFiles::keyOf)
        .filter(key -> !butFor.contains(key))
        .toList();
  }
}
