package dev.mayfly.tables.commit;

import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.scan.FileChoice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.OutputFile;

/**
 * Erases what manifests still say of expired files. The snapshot that removes a file keeps its
 * entry, marked as deleted, and later snapshots inherit that. Its bounds and its partition are
 * values of deleted rows. The library can't change an existing snapshot, so this edits the Avro
 * records.
 */
final class DeletedEntries {
  private static final int DELETED_STATUS = 2;

  private final TableMetadata table;
  private final MetadataFiles storage;
  private final Set<Long> staying;
  private final Map<String, Consumer<GenericRecord>> editsByManifest = new HashMap<>();
  private final List<String> replaced = new ArrayList<>();

  /** For a table that keeps the snapshots with these ids. */
  DeletedEntries(TableMetadata table, MetadataFiles storage, Set<Long> staying) {
    this.table = table;
    this.storage = storage;
    this.staying = staying;
  }

  /** The location of a list that gives a snapshot the same files, and has no such entries. */
  String listWithout(Snapshot snapshot, List<ManifestFile> manifests) throws IOException {
    List<ManifestFile> telling = manifests.stream().filter(this::tellsOfExpiredFiles).toList();
    if (telling.isEmpty()) {
      return snapshot.manifestListLocation();
    }
    for (ManifestFile manifest : telling) {
      if (!editsByManifest.containsKey(manifest.path())) {
        editsByManifest.put(manifest.path(), rewrite(manifest));
      }
    }
    return copy(
            snapshot.manifestListLocation(),
            listed -> {
              editsByManifest
                  .getOrDefault(listed.get("manifest_path").toString(), _ -> {})
                  .accept(listed);
              return true;
            })
        .location();
  }

  /** The lists and manifests that have been written again. */
  List<String> replaced() {
    return replaced;
  }

  /** Deleted entries are of files that the parent of the manifest's own snapshot had. */
  boolean tellsOfExpiredFiles(ManifestFile manifest) {
    Snapshot writer = table.snapshot(manifest.snapshotId());
    return manifest.hasDeletedFiles() && (writer == null || !staying.contains(writer.parentId()));
  }

  /** Returns what makes a list's record describe the new manifest. */
  private Consumer<GenericRecord> rewrite(ManifestFile manifest) throws IOException {
    OutputFile rest = copy(manifest.path(), entry -> !entry.get("status").equals(DELETED_STATUS));
    List<ManifestFile.PartitionFieldSummary> ranges = rangesOfLiveFiles(manifest);
    return listed -> {
      listed.put("manifest_path", rest.location());
      listed.put("manifest_length", rest.toInputFile().getLength());
      listed.put("deleted_files_count", 0);
      listed.put("deleted_rows_count", 0L);
      for (int field = 0; field < ranges.size(); field++) {
        GenericRecord range = (GenericRecord) ((List<?>) listed.get("partitions")).get(field);
        range.put("lower_bound", ranges.get(field).lowerBound());
        range.put("upper_bound", ranges.get(field).upperBound());
        range.put("contains_null", ranges.get(field).containsNull());
        range.put("contains_nan", ranges.get(field).containsNaN());
      }
    };
  }

  private List<ManifestFile.PartitionFieldSummary> rangesOfLiveFiles(ManifestFile manifest)
      throws IOException {
    FileChoice all = new FileChoice(table, storage, Expressions.alwaysTrue());
    PartitionSpec spec = table.spec(manifest.partitionSpecId());
    OutputFile unused = new InMemoryOutputFile("unused.avro");
    return manifest.content() == ManifestContent.DATA
        ? rangesOf(
            all.dataIn(List.of(manifest), DataFile::copyWithoutStats),
            ManifestFiles.write(table.formatVersion(), spec, unused, manifest.snapshotId()))
        : rangesOf(
            all.deletesIn(List.of(manifest), DeleteFile::copyWithoutStats),
            ManifestFiles.writeDeleteManifest(
                table.formatVersion(), spec, unused, manifest.snapshotId()));
  }

  private static <F extends ContentFile<F>> List<ManifestFile.PartitionFieldSummary> rangesOf(
      List<F> files, ManifestWriter<F> summarizer) throws IOException {
    try (summarizer) {
      files.forEach(summarizer::add);
    }

    return summarizer.toManifestFile().partitions();
  }

  /** Copies the records that pass a step, which may also change them. */
  private OutputFile copy(String location, Predicate<GenericRecord> step) throws IOException {
    OutputFile copy = storage.newOutputFile("copy.avro");
    try (DataFileStream<GenericRecord> in =
            new DataFileStream<>(
                storage.newInputFile(location).newStream(), new GenericDatumReader<>());
        DataFileWriter<GenericRecord> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
      for (String key : in.getMetaKeys()) {
        if (!DataFileWriter.isReservedMeta(key)) {
          out.setMeta(key, in.getMeta(key));
        }
      }
      out.setCodec(CodecFactory.deflateCodec(CodecFactory.DEFAULT_DEFLATE_LEVEL));
      out.create(in.getSchema(), copy.create());
      for (GenericRecord each : in) {
        if (step.test(each)) {
          out.append(each);
        }
      }
    }
    replaced.add(location);
    return copy;
  }
}
