package dev.mayfly.tables.commit;

import dev.mayfly.api.task.StoredObject;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.parquet.ColumnMetrics;
import dev.mayfly.tables.metadata.Draft;
import dev.mayfly.tables.metadata.EntryStyle;
import dev.mayfly.tables.metadata.FileEntries;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.metadata.Stamps;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.write.WrittenFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** The work of a {@link Preparation}. */
final class WarmUp {
  /** Of more, a statement probably needs only those of some partitions. */
  private static final int FEW_MANIFESTS = 16;

  private static final String BUCKET = "rehearsal";

  private WarmUp() {}

  static void read(StoredObject head, boolean manifests, FileSource source) {
    MetadataFiles storage = MetadataFiles.readFrom(source);
    Snapshot current = storage.readHead(head, BUCKET).currentSnapshot();
    List<ManifestFile> all = current == null ? List.of() : current.allManifests(storage);
    if (manifests && all.size() <= FEW_MANIFESTS) {
      MetadataFiles.readAhead(all, storage);
    }
  }

  static void rehearse(int files) {
    Schema schema =
        new Schema(
            NestedField.optional(1, "n", Types.LongType.get()),
            NestedField.optional(2, "text", Types.StringType.get()));
    PartitionSpec spec = PartitionSpec.builderFor(schema).identity("n").build();
    TableMetadata start =
        TableMetadataParser.fromJson(
            TableMetadataParser.toJson(
                TableMetadata.newTableMetadata(
                    schema, spec, MetadataFiles.location(BUCKET, "t"), Map.of())));
    try (InMemoryFileIO storage = new InMemoryFileIO()) {
      Draft draft = new Draft(Stamps.without(start), storage);
      DataFile first = file("first", spec);
      AppendFiles append = draft.table().newAppend().appendFile(first);
      for (int more = 1; more < files; more++) {
        append.appendFile(file("more-" + more, spec));
      }
      NextHead.commit(append);
      NextHead.commit(draft.table().newOverwrite().deleteFile(first).addFile(file("next", spec)));
      TableMetadata table = draft.current();
      var _ =
          new FileChoice(table, storage, Expressions.equal("n", 0L))
              .in(table.currentSnapshot(), TableFile::key);
      var _ = Draft.json(Stamps.restored(table, start, 1));
    }
  }

  private static DataFile file(String key, PartitionSpec spec) {
    byte[] zero = new byte[Long.BYTES];
    WrittenFile written =
        new WrittenFile(
            List.of(zero),
            List.of(new ColumnMetrics(1, 1, 0, 0, zero, zero)),
            List.of(0L),
            0,
            List.of(0));
    return FileEntries.entryOf(
        new StoredObject(key, 1, 0, 1),
        ByteBuffer.wrap(written.encode()),
        spec,
        EntryStyle.inBucket(BUCKET));
  }
}
