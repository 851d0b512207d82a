package dev.mayfly.tables;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.metadata.Draft;
import dev.mayfly.tables.metadata.History;
import dev.mayfly.tables.metadata.IcebergTypes;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.Wanted;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Partitioning;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PartitionUtil;
import org.jspecify.annotations.Nullable;

/** The tables that describe a table, with the columns that Trino gives them. Times are in UTC. */
final class MetadataTables {
  /** The rows are made while the statement is planned, and travel in its plan. */
  private static final long MOST_ROWS = 100_000;

  /** Each map in {@code $files} has an entry for each of the table's first columns. */
  private static final long MOST_ENTRIES = 6_000_000;

  private static final int MEASURED_COLUMNS = 100;

  private static final Type COUNTS = Type.map(Type.INTEGER, Type.BIGINT);
  private static final Type BOUNDS = Type.map(Type.INTEGER, Type.VARCHAR);

  private record Column<T>(String name, Type type, Value<T> value) {}

  private interface Value<T> {
    @Nullable Object of(T subject);
  }

  private record Totals(Row partition, long rows, long files, long bytes) {
    Totals plus(Totals other) {
      return new Totals(partition, rows + other.rows, files + other.files, bytes + other.bytes);
    }
  }

  private final Table table;
  private final TableMetadata metadata;

  /** Has the fields of every partitioning that the table has had. */
  private final Types.StructType partitionType;

  MetadataTables(Table table) {
    this.table = table;
    this.metadata = table.metadata;
    this.partitionType =
        withDistinctNames(Partitioning.partitionType(new Draft(metadata, table.storage).table()));
  }

  /** Of several fields with one name, the latest keeps it, and the others gain their ids. */
  private static Types.StructType withDistinctNames(Types.StructType partition) {
    Set<String> taken = new HashSet<>();
    List<Types.NestedField> fields = new ArrayList<>();
    for (Types.NestedField field : partition.fields().reversed()) {
      String name = field.name();
      while (!taken.add(name)) {
        name += "_" + field.fieldId();
      }
      fields.addFirst(Types.NestedField.from(field).withName(name).build());
    }
    return Types.StructType.of(fields);
  }

  Optional<MetadataTable> named(String kind) {
    return switch (kind) {
      case "snapshots" -> Optional.of(snapshots());
      case "files" -> Optional.of(files());
      case "partitions" -> Optional.of(partitions());
      default -> Optional.empty();
    };
  }

  private MetadataTable snapshots() {
    return values(
        History.whole(metadata, table.storage).snapshots().stream()
            .sorted(Comparator.comparingLong(Snapshot::sequenceNumber))
            .toList(),
        List.of(
            new Column<>(
                "committed_at",
                Type.TIMESTAMP_WITH_TIME_ZONE.withPrecision(3),
                each -> Instant.ofEpochMilli(each.timestampMillis()).atZone(ZoneOffset.UTC)),
            new Column<>("snapshot_id", Type.BIGINT, Snapshot::snapshotId),
            new Column<>("parent_id", Type.BIGINT, Snapshot::parentId),
            new Column<>("operation", Type.VARCHAR, Snapshot::operation),
            new Column<>("manifest_list", Type.VARCHAR, Snapshot::manifestListLocation),
            new Column<>("summary", Type.map(Type.VARCHAR, Type.VARCHAR), Snapshot::summary)));
  }

  private MetadataTable files() {
    Snapshot current = metadata.currentSnapshot();
    long count =
        current == null
            ? 0
            : Long.parseLong(
                    current.summary().getOrDefault(SnapshotSummary.TOTAL_DATA_FILES_PROP, "0"))
                + Long.parseLong(
                    current.summary().getOrDefault(SnapshotSummary.TOTAL_DELETE_FILES_PROP, "0"));
    refuseOver(count);
    List<Column<ContentFile<?>>> columns = new ArrayList<>();
    columns.add(new Column<>("content", Type.INTEGER, file -> file.content().id()));
    columns.add(new Column<>("file_path", Type.VARCHAR, ContentFile::location));
    columns.add(new Column<>("file_format", Type.VARCHAR, file -> file.format().name()));
    columns.add(new Column<>("spec_id", Type.INTEGER, ContentFile::specId));
    columns.addAll(partitionColumn(this::partitionOf));
    columns.add(new Column<>("record_count", Type.BIGINT, ContentFile::recordCount));
    columns.add(new Column<>("file_size_in_bytes", Type.BIGINT, ContentFile::fileSizeInBytes));
    columns.add(new Column<>("column_sizes", COUNTS, file -> sorted(file.columnSizes())));
    columns.add(new Column<>("value_counts", COUNTS, file -> sorted(file.valueCounts())));
    columns.add(new Column<>("null_value_counts", COUNTS, file -> sorted(file.nullValueCounts())));
    columns.add(new Column<>("nan_value_counts", COUNTS, file -> sorted(file.nanValueCounts())));
    columns.add(new Column<>("lower_bounds", BOUNDS, file -> spelled(file.lowerBounds())));
    columns.add(new Column<>("upper_bounds", BOUNDS, file -> spelled(file.upperBounds())));
    columns.add(
        new Column<>(
            "split_offsets",
            Type.array(Type.BIGINT),
            file -> file.splitOffsets() == null ? null : List.copyOf(file.splitOffsets())));
    return new MetadataTable(
        schemaOf(columns),
        read -> {
          long maps =
              IntStream.range(0, columns.size())
                  .filter(at -> read.test(at) && columns.get(at).type().kind() == Type.Kind.MAP)
                  .count();
          if (count * maps * Math.min(metadata.schema().columns().size(), MEASURED_COLUMNS)
              > MOST_ENTRIES) {
            throw new BadInputException(
                "The maps that this reads in $files of %s would have over %d entries. Select fewer of them."
                    .formatted(table.name, MOST_ENTRIES));
          }
          FileChoice every = table.holding(List.of(Wanted.EVERYTHING));
          return new Plan.Values(
              schemaOf(columns),
              Plans.concat(
                  all(file -> rowOf(file, columns, read)),
                  every.deletesIn(every.manifestsOf(current), file -> rowOf(file, columns, read))));
        });
  }

  private MetadataTable partitions() {
    Map<Row, Totals> totals = new LinkedHashMap<>();
    all(file -> new Totals(partitionOf(file), file.recordCount(), 1, file.fileSizeInBytes()))
        .forEach(file -> totals.merge(file.partition(), file, Totals::plus));
    List<Column<Totals>> columns = new ArrayList<>(partitionColumn(Totals::partition));
    columns.add(new Column<>("record_count", Type.BIGINT, Totals::rows));
    columns.add(new Column<>("file_count", Type.BIGINT, Totals::files));
    columns.add(new Column<>("total_size", Type.BIGINT, Totals::bytes));
    return values(totals.values(), columns);
  }

  private <T> List<T> all(Function<DataFile, T> wanted) {
    FileChoice every = table.holding(List.of(Wanted.EVERYTHING));
    return every.dataIn(every.manifestsOf(metadata.currentSnapshot()), wanted);
  }

  private <T> List<Column<T>> partitionColumn(Value<T> value) {
    return partitionType.fields().isEmpty()
        ? List.of()
        : List.of(new Column<>("partition", IcebergTypes.toMayfly(partitionType), value));
  }

  private Row partitionOf(ContentFile<?> file) {
    StructLike stored =
        PartitionUtil.coercePartition(
            partitionType, metadata.spec(file.specId()), file.partition());
    @Nullable Object[] values = new Object[stored.size()];
    for (int index = 0; index < values.length; index++) {
      Object value = stored.get(index, Object.class);
      values[index] =
          value == null
              ? null
              : IcebergTypes.boxed(partitionType.fields().get(index).type(), value);
    }
    return Row.of(values);
  }

  private static <T> Map<Integer, T> sorted(@Nullable Map<Integer, T> byField) {
    return byField == null ? Map.of() : new TreeMap<>(byField);
  }

  private Map<Integer, String> spelled(@Nullable Map<Integer, ByteBuffer> bounds) {
    Map<Integer, String> texts = new TreeMap<>();
    sorted(bounds)
        .forEach(
            (id, bound) -> {
              var type = metadata.schema().findType(id);
              if (type != null) {
                texts.put(
                    id,
                    IcebergTypes.boxed(type, Conversions.fromByteBuffer(type, bound)).toString());
              }
            });
    return texts;
  }

  private void refuseOver(long rows) {
    if (rows > MOST_ROWS) {
      throw new BadInputException(
          "That table about %s would have %d rows, and may have %d."
              .formatted(table.name, rows, MOST_ROWS));
    }
  }

  private <T> MetadataTable values(Collection<T> subjects, List<Column<T>> columns) {
    refuseOver(subjects.size());
    return new MetadataTable(
        schemaOf(columns),
        read ->
            new Plan.Values(
                schemaOf(columns),
                subjects.stream().map(each -> rowOf(each, columns, read)).toList()));
  }

  private static <T> Schema schemaOf(List<Column<T>> columns) {
    return new Schema(
        columns.stream().map(each -> new Schema.Column(each.name(), each.type())).toList());
  }

  private static <T> Row rowOf(T subject, List<Column<T>> columns, IntPredicate read) {
    @Nullable Object[] values = new Object[columns.size()];
    IntStream.range(0, values.length)
        .filter(read)
        .forEach(at -> values[at] = columns.get(at).value().of(subject));
    return Row.of(values);
  }
}
