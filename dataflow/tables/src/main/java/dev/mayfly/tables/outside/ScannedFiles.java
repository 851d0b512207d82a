package dev.mayfly.tables.outside;

import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.tables.metadata.IcebergTypes;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.Filters;
import dev.mayfly.tables.scan.Wanted;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.PartitionMap;
import org.jspecify.annotations.Nullable;

/** Finds the files of one scan of another engine's table, each with all that changes its rows. */
final class ScannedFiles {
  /** A data file, without its bounds, and the delete files that apply to it. */
  private record Entry(DataFile file, List<DeleteFile> deletes) {}

  private record Found(String partition, DataFile entry, InputFile file) {}

  /** A partition's files are neighbours, since they share their delete files. */
  private static final Comparator<Found> ORDER =
      Comparator.comparing(Found::partition)
          .thenComparingLong(found -> found.entry().dataSequenceNumber())
          .thenComparing(found -> found.file().key());

  private final TableMetadata table;
  private final Snapshot snapshot;
  private final Map<Integer, PartitionSpec> specs;
  private final OutsideFiles files;
  private final FileOrigins origins;
  private final OutsideFields fields;
  private final Map<Integer, NestedField> scanned;

  private final Set<String> locations = new HashSet<>();
  private final Map<String, Long> trueSizes = new HashMap<>();
  private final PartitionMap<Integer> scopes;

  // One object for each, so that a task's payload has it once.
  private final Map<List<?>, Amendments.Deletes> deletes = new HashMap<>();
  private final Map<Integer, Map<String, Amendments.Mapped>> names = new HashMap<>();
  private final Map<Integer, Amendments.KeyField> keyFields = new HashMap<>();
  private final Map<Set<Integer>, Map<Integer, Object>> defaults = new HashMap<>();

  ScannedFiles(
      Snapshot snapshot, OutsideFiles files, OutsideFields fields, List<NestedField> columns) {
    this.table = fields.table();
    this.snapshot = snapshot;
    this.files = files;
    this.origins = new FileOrigins(files);
    this.fields = fields;
    this.scanned = OutsideFields.within(columns);
    this.specs = specsOfSnapshot();
    this.scopes = PartitionMap.create(specs);
  }

  /** What is wanted of each file that may hold some rows, given its entry and how it is read. */
  <T> List<T> in(
      List<Wanted> rows, boolean checksUncounted, BiFunction<DataFile, InputFile, T> wanted)
      throws IOException {
    new SnapshotTotals(table, snapshot, files, checksUncounted).requireAllFiles();
    List<Entry> all =
        new FileChoice(table, specs, origins, Filters.anyOf(rows, table, fields.bounds()), null)
            .withDeletesIn(snapshot, (data, own) -> new Entry(data.copyWithoutStats(), own));
    trueSizes.putAll(
        MovedDeletes.trueSizes(all.stream().flatMap(each -> each.deletes().stream()), files));
    List<Found> found = new ArrayList<>();
    for (Entry entry : all) {
      DataFile file = entry.file();
      if (!locations.add(file.location())) {
        throw new BadInputException("Its snapshot lists " + file.location() + " twice.");
      }
      found.add(
          new Found(
              specOf(file).partitionToPath(file.partition()),
              file,
              inputOf(file, FileFormat.PARQUET).amendedBy(amendmentsOf(entry))));
    }

    return found.stream()
        .sorted(ORDER)
        .map(each -> wanted.apply(each.entry(), each.file()))
        .toList();
  }

  private PartitionSpec specOf(DataFile file) {
    return Objects.requireNonNull(specs.get(file.specId()));
  }

  /** The library reads a manifest's partitions and bounds by the schema of its spec. */
  private Map<Integer, PartitionSpec> specsOfSnapshot() {
    if (fields.schema().schemaId() == table.currentSchemaId()) {
      return table.specsById();
    }
    Map<Integer, PartitionSpec> bound = new HashMap<>();
    for (ManifestFile manifest : snapshot.allManifests(files)) {
      bound.computeIfAbsent(
          manifest.partitionSpecId(), id -> table.spec(id).toUnbound().bind(fields.schema(), true));
    }
    return bound;
  }

  /** Iceberg never changes a file, so none is pinned by its ETag. Its folders mean nothing. */
  private InputFile inputOf(ContentFile<?> file, FileFormat readable) {
    if (file.format() != readable) {
      throw new BadInputException(
          "%s is %s, and Mayfly reads only a table's Parquet files."
              .formatted(file.location(), file.format()));
    } else if (file.keyMetadata() != null && file.keyMetadata().hasRemaining()) {
      throw new BadInputException(file.location() + " is encrypted.");
    }
    long size = trueSizes.getOrDefault(file.location(), file.fileSizeInBytes());
    return new InputFile(files.keyOf(file.location()), size, "", List.of(), "");
  }

  private Amendments amendmentsOf(Entry entry) {
    Set<Integer> compared = new HashSet<>();
    List<Amendments.Deletes> applied = new ArrayList<>();
    for (DeleteFile file : entry.deletes()) {
      applied.add(
          deletes.computeIfAbsent(
              Arrays.asList(
                  file.location(), file.contentOffset(), file.dataSequenceNumber(), scopeOf(file)),
              _ -> deletesOf(file)));
      if (file.content() == FileContent.EQUALITY_DELETES) {
        compared.addAll(file.equalityFieldIds());
      }
    }
    applied.sort(Comparator.comparing(each -> each.file().key()));
    return new Amendments(
        entry.file().location(),
        table.uuid() + " " + origins.of(entry.file()),
        partitionOf(entry, compared),
        namesFor(entry.file()),
        defaults.computeIfAbsent(compared, this::defaultsWith),
        List.copyOf(applied));
  }

  /** Once the snapshot that added a file has expired, it may have had any schema. */
  private @Nullable Map<String, Amendments.Mapped> namesFor(DataFile file) {
    Snapshot adder = origins.snapshotOf(file, table);
    int id = adder == null || adder.schemaId() == null ? -1 : adder.schemaId();
    Schema schema = table.schemasById().get(id);
    return names.computeIfAbsent(
        id, _ -> fields.nameMapping(schema == null ? table.schemas() : List.of(schema)));
  }

  private int scopeOf(DeleteFile file) {
    return file.content() == FileContent.EQUALITY_DELETES
        ? scopes.computeIfAbsent(file.specId(), file.partition(), scopes::size)
        : 0;
  }

  private Amendments.Deletes deletesOf(DeleteFile file) {
    if (file.content() == FileContent.EQUALITY_DELETES) {
      if (file.equalityFieldIds() == null || file.equalityFieldIds().isEmpty()) {
        throw new BadInputException(file.location() + " is an equality delete with no key.");
      }
      return new Amendments.Keys(
          inputOf(file, FileFormat.PARQUET),
          origins.of(file),
          file.equalityFieldIds().stream()
              .sorted()
              .map(id -> keyFields.computeIfAbsent(id, fields::keyField))
              .toList(),
          scopeOf(file),
          file.dataSequenceNumber());
    }
    return file.format() == FileFormat.PUFFIN
        ? new Amendments.DeletionVector(
            inputOf(file, FileFormat.PUFFIN),
            origins.of(file),
            file.contentOffset(),
            file.contentSizeInBytes(),
            file.recordCount())
        : new Amendments.Positions(inputOf(file, FileFormat.PARQUET), origins.of(file));
  }

  /** Fields that are not read are left out, since Mayfly may have no type for them. */
  private Map<Integer, @Nullable Object> partitionOf(Entry entry, Set<Integer> compared) {
    Map<Integer, @Nullable Object> values = new HashMap<>();
    List<PartitionField> partitioning = specOf(entry.file()).fields();
    for (int index = 0; index < partitioning.size(); index++) {
      int id = partitioning.get(index).sourceId();
      NestedField field = compared.contains(id) ? fields.compared(id) : scanned.get(id);
      if (field != null && partitioning.get(index).transform().isIdentity()) {
        Object value = entry.file().partition().get(index, Object.class);
        values.put(id, value == null ? null : IcebergTypes.boxed(field.type(), value));
      }
    }
    return values;
  }

  private Map<Integer, Object> defaultsWith(Set<Integer> compared) {
    List<NestedField> read = new ArrayList<>(scanned.values());
    compared.forEach(id -> read.add(fields.compared(id)));
    Map<Integer, Object> values = new HashMap<>();
    for (NestedField field : read) {
      if (field.initialDefault() != null) {
        values.put(field.fieldId(), IcebergTypes.boxed(field.type(), field.initialDefault()));
      }
    }
    return values;
  }
}
