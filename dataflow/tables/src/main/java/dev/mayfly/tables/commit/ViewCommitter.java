package dev.mayfly.tables.commit;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ReleaseLists;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.exchange.PartKeeper;
import dev.mayfly.operators.exchange.StoredSegment;
import dev.mayfly.operators.planner.Plans;
import dev.mayfly.tables.metadata.Draft;
import dev.mayfly.tables.metadata.FileEntries;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.metadata.Stamps;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.write.WrittenFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expressions;

/**
 * One run of a {@link ViewCommit}. The new head names nothing that the old one did, so rows that
 * have left a view's tables also leave the bucket.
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
    out.write(commit.parts().with(parts).encode());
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
    TableCommit.NewHead head = store(filled(emptied, current.version() + 1));
    return new TableCommit.NewHeads(
        List.of(
            old == null ? head.caching(cached) : head.caching(cached).releasing(releaseAll(base))),
        dataFiles.stream().mapToLong(file -> file.object().rows()).sum(),
        List.of());
  }

  private TableMetadata filled(TableMetadata empty, long version) throws IOException {
    Draft draft = new Draft(empty, storage);
    AppendFiles append = draft.table().newFastAppend();
    for (Segment file : dataFiles) {
      append.appendFile(
          FileEntries.entryOf(
              file.object(),
              WrittenFile.decode(context.note(file)),
              empty.spec(),
              commit.bucket()));
    }
    NextHead.commit(append.set(Commit.VERSION, Long.toString(version)));
    return draft.current();
  }

  private TableCommit.NewHead store(TableMetadata next) throws IOException {
    ObjectWriter head = context.createSegment("metadata.json");
    head.write(Draft.json(next));
    return new TableCommit.NewHead(head.finish(0), keysOfSnapshot(next));
  }

  private List<String> releaseAll(TableMetadata old) throws IOException {
    ReleaseLists gone = new ReleaseLists(context);
    List<String> cached = old.property(ViewProperties.OBJECTS, "").lines().toList();
    for (String key : Plans.concat(keysOfSnapshot(old), cached)) {
      gone.add(key);
    }
    return gone.finish();
  }

  private List<String> keysOfSnapshot(TableMetadata table) {
    Snapshot snapshot = table.currentSnapshot();
    FileChoice all = new FileChoice(table, storage, Expressions.alwaysTrue());
    List<String> locations = new ArrayList<>(all.in(snapshot, file -> file.data().location()));
    all.manifestsOf(snapshot).forEach(manifest -> locations.add(manifest.path()));
    locations.add(snapshot.manifestListLocation());
    return locations.stream().map(MetadataFiles::keyOf).toList();
  }
}
