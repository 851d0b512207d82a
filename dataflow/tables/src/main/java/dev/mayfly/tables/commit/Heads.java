package dev.mayfly.tables.commit;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.metadata.DeclaredUpkeep;
import dev.mayfly.tables.metadata.Draft;
import dev.mayfly.tables.metadata.History;
import dev.mayfly.tables.metadata.MetadataFiles;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/** Stores the heads that commit stages make. */
public final class Heads {
  private Heads() {}

  /**
   * Stores one.
   *
   * @param added the locations of the job's objects that it reaches
   */
  public static TableCommit.NewHead store(
      TaskContext context, MetadataFiles storage, TableMetadata table, List<String> added)
      throws IOException {
    TableMetadata shortened = History.shortened(table, storage);
    ObjectWriter head = context.createSegment(DeclaredUpkeep.extensionOf(table));
    head.write(Draft.json(shortened));
    Stream<String> archive = History.archivesOf(shortened).stream().filter(storage::hasWritten);
    return new TableCommit.NewHead(
        head.finish(0), Stream.concat(added.stream(), archive).map(MetadataFiles::keyOf).toList());
  }

  /** The locations of all that a table gains by a change of its files. */
  static List<String> gains(Change files, TableMetadata table, MetadataFiles storage, FileIO all) {
    return Stream.of(
            files.addedData().stream().map(DataFile::location),
            files.addedDeletes().stream().map(DeleteFile::location),
            newMetadata(table, storage, all).stream())
        .flatMap(each -> each)
        .toList();
  }

  /** The manifests and lists that a table gains. The library also writes some that it gives up. */
  private static List<String> newMetadata(TableMetadata table, MetadataFiles storage, FileIO all) {
    return table.snapshots().stream()
        .filter(
            snapshot ->
                snapshot.manifestListLocation() != null
                    && storage.hasWritten(snapshot.manifestListLocation()))
        .flatMap(
            snapshot ->
                Stream.concat(
                    snapshot.allManifests(all).stream().map(ManifestFile::path),
                    Stream.of(snapshot.manifestListLocation())))
        .filter(storage::hasWritten)
        .distinct()
        .toList();
  }
}
