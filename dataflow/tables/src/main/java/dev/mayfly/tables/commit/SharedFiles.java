package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.outside.OutsideFiles;
import dev.mayfly.tables.scan.Bounds;
import dev.mayfly.tables.scan.SharedStorage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** The storage of a commit to a table of another catalog: what it writes, and what others have. */
final class SharedFiles implements SharedStorage {
  private static final long serialVersionUID = 1;

  private final MetadataFiles own;
  private final OutsideFiles others;

  SharedFiles(MetadataFiles own, TaskContext context, Commit commit) {
    this.own = own;
    OutsideFiles.Store store =
        key -> new ByteArrayInputStream(own.keeping(key, () -> whole(key, context)));
    others =
        new OutsideFiles(store, context::sizeOf, _ -> List.of(), commit.bucket())
            .within(commit.prefixes());
  }

  private static byte[] whole(String key, TaskContext context) throws IOException {
    long size = context.sizeOf(key);
    try (InputStream in = context.read(new dev.mayfly.api.task.InputFile(key, size, ""), 0, size)) {
      return OutsideFiles.bounded(in, key);
    }
  }

  /** A new snapshot would hide that the current one's list of manifests has been cut off. */
  void requireWhole(TableMetadata table) {
    others.requireAllFilesOf(table);
  }

  @Override
  public String keyOf(String location) {
    return others.keyOf(location);
  }

  @Override
  public Bounds boundsOf(TableMetadata table) {
    return others.boundsOf(table);
  }

  @Override
  public InputFile newInputFile(String location) {
    return (own.hasWritten(location) ? own : others).newInputFile(location);
  }

  @Override
  public InputFile newInputFile(ManifestFile manifest) {
    return (own.hasWritten(manifest.path()) ? own : others).newInputFile(manifest);
  }

  @Override
  public OutputFile newOutputFile(String provisional) {
    return own.newOutputFile(provisional);
  }

  @Override
  public void deleteFile(String location) {
    own.deleteFile(location);
  }
}
