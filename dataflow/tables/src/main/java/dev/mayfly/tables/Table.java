package dev.mayfly.tables;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.formats.parquet.ParquetWriter;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.commit.KeptCommits;
import dev.mayfly.tables.commit.PrivateCommit;
import dev.mayfly.tables.commit.SameRows;
import dev.mayfly.tables.load.LoadChoice;
import dev.mayfly.tables.load.LoadRecord;
import dev.mayfly.tables.load.LoadsTable;
import dev.mayfly.tables.metadata.DeclaredUpkeep;
import dev.mayfly.tables.metadata.Draft;
import dev.mayfly.tables.metadata.History;
import dev.mayfly.tables.metadata.IcebergTypes;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.metadata.Stamps;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.outside.OutsideTable;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.Filters;
import dev.mayfly.tables.scan.SnapshotIndex;
import dev.mayfly.tables.scan.Snapshots;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.FileLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table, as one statement sees it. A user's mistake, or damaged metadata, is a
 * {@link BadInputException}.
 */
public final class Table implements Snapshots {

  /**
   * The level from which a table may have {@link TableDefinition#settings}, and its files tell
   * their order.
   */
  public static final int SETTINGS_LEVEL = 7;

  final String name;
  final String bucket;
  final TableMetadata metadata;
  final FileIO storage;

  /** The cluster's, or zero if that is not known. */
  final int level;

  /** Set if it is another catalog's. That is scanned, and this only written. */
  final @Nullable OutsideTable shared;

  /** Whether a plan may depend on all its files, without a scan that says so. */
  volatile boolean isDescribedInAPlan;

  private Table(String name, String bucket, TableMetadata metadata, FileIO storage) {
    this(name, bucket, metadata, storage, 0);
  }

  private Table(String name, String bucket, TableMetadata metadata, FileIO storage, int level) {
    this(name, bucket, metadata, storage, level, null);
  }

  private Table(
      String name,
      String bucket,
      TableMetadata metadata,
      FileIO storage,
      int level,
      @Nullable OutsideTable shared) {
    this.shared = shared;
    this.level = level;
    this.name = name;
    this.bucket = bucket;
    this.metadata = metadata;
    this.storage = storage;
  }

  /**
   * A new, empty table, which is not stored yet.
   *
   * @param name for messages
   * @param bucket the cluster's, for the locations that other engines read
   * @param level the cluster's, which says which formats may be written
   */
  public static Table define(String name, TableDefinition definition, String bucket, int level) {
    FileIO nothing =
        MetadataFiles.readFrom(
            (file, _, _) -> {
              throw new IOException("a new table has no file " + file.key());
            });
    return new Table(
        name, bucket, Definitions.create(name, definition, bucket, level), nothing, level);
  }

  /** A table of an attached catalog, to be written. The bucket is the cluster's. */
  public static Table sharing(OutsideTable table, String bucket) {
    SharedWrites.requireWritable(table.name(), table.metadata());
    return new Table(table.name(), bucket, table.metadata(), table.files(), SETTINGS_LEVEL, table);
  }

  /** Reads a table's head. */
  public static Table open(String name, StoredObject head, String bucket, Catalog storage)
      throws IOException {
    MetadataFiles files = MetadataFiles.readFrom(storage::read);
    try {
      return new Table(name, bucket, files.readHead(head, bucket), files);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** The same table, with a head that lists all its snapshots and not just the latest. */
  public Table withHistory() {
    return new Table(name, bucket, History.whole(metadata, storage), storage, level);
  }

  /** Reads the bytes of a head that is not stored. */
  public static Table parse(String name, byte[] head, String bucket, Catalog storage) {
    return new Table(
        name,
        bucket,
        TableMetadataParser.fromJson(new String(head, StandardCharsets.UTF_8)),
        MetadataFiles.readFrom(storage::read));
  }

  /** The same table, as it finds its files in the planning of a later phase. */
  Table in(Catalog later) {
    return new Table(name, bucket, metadata, MetadataFiles.readFrom(later::read), level);
  }

  /** The same table, in a cluster whose level says which formats may be written. */
  public Table atLevel(int clusters) {
    return new Table(name, bucket, metadata, storage, clusters);
  }

  boolean hasNewFormats() {
    return level >= SETTINGS_LEVEL;
  }

  /**
   * The version in the catalog that had the rows of some time, if later commits have changed them.
   */
  public Optional<Long> versionAt(Instant time) {
    Snapshot current = metadata.currentSnapshot();
    if (current == null || current.timestampMillis() <= time.toEpochMilli()) {
      return Optional.empty();
    }
    return Optional.of(
        History.whole(metadata, storage).snapshots().stream()
            .filter(snapshot -> snapshot.timestampMillis() <= time.toEpochMilli())
            .mapToLong(
                snapshot -> Long.parseLong(snapshot.summary().getOrDefault(Commit.VERSION, "0")))
            .max()
            .orElse(0));
  }

  /** Whether its history shows that no rows have changed since a version in the catalog. */
  public boolean hasTheRowsOf(long version, boolean onlyWentOn) {
    return SameRows.since(version, onlyWentOn, History.whole(metadata, storage));
  }

  /** Equal for two heads only if a scan gives the same rows. Upkeep leaves it as it is. */
  public String contents() {
    return SameRows.nameOf(metadata) + " " + metadata.schema().asStruct();
  }

  /** Whether a roll-back since some time has gone to a snapshot from before it. */
  public boolean wasRolledBackPast(Instant time) {
    TableMetadata whole = History.whole(metadata, storage);
    return whole.snapshotLog().stream()
        .filter(entry -> entry.timestampMillis() > time.toEpochMilli())
        .flatMap(entry -> Stream.ofNullable(whole.snapshot(entry.snapshotId())))
        .anyMatch(snapshot -> snapshot.timestampMillis() <= time.toEpochMilli());
  }

  /** Taken from the plan as it is written, since planning may answer a scan from the metadata. */
  List<Wanted> readsOf(Plan plan) {
    if (isDescribedInAPlan) {
      return List.of(Wanted.EVERYTHING);
    }
    List<Wanted> reads = new ArrayList<>();
    for (Plan.Scan scan : Planner.scansOf(plan)) {
      if (scan.index() instanceof SnapshotIndex index
          && index.identity().table().contains(metadata.uuid())) {
        reads.add(new Wanted(index.fields(), Exprs.and(scan.conditions())));
      }
    }
    return reads;
  }

  /** The table as it would be after a change. */
  public Table alter(TableChange change) {
    return new Table(
        name,
        bucket,
        Stamps.changing(metadata, head -> Definitions.alter(name, head, change, storage)),
        storage,
        level);
  }

  /** The bytes of its head, whose key must end in {@code .metadata.json}. */
  public byte[] metadata() {
    return Draft.json(metadata);
  }

  /** How that key must end for the table to get the upkeep that it declares. */
  public String headExtension() {
    return DeclaredUpkeep.extensionOf(metadata);
  }

  /** What asks a REST catalog for a table of this definition, with more properties. */
  public String requestToCreate(
      String ownName, @Nullable String location, Map<String, String> more) {
    return SharedWrites.requestToCreate(ownName, location, metadata, more);
  }

  public Schema schema() {
    return IcebergTypes.schemaOf(metadata.schema().columns());
  }

  public TableDefinition definition() {
    FileLayout layout = layout();
    return new TableDefinition(
        Definitions.columnsOf(metadata.schema().columns()),
        layout.partitioning().stream().map(each -> Layouts.spell(each, layout.columns())).toList(),
        layout.order().stream().map(each -> Layouts.spell(each, layout.columns())).toList(),
        metadata.properties().get(Definitions.COMMENT),
        hasNewFormats() ? TableSettings.of(metadata.properties()) : Map.of());
  }

  FileLayout layout() {
    return new FileLayout(
        name,
        schema(),
        IcebergTypes.fieldsOf(metadata.schema().columns()),
        Layouts.transforms(metadata),
        Layouts.order(metadata),
        hasNewFormats() && Layouts.followsWholeOrder(metadata) ? metadata.defaultSortOrderId() : 0,
        hasNewFormats()
            ? new ParquetWriter.Style(TableSettings.codecOf(metadata.properties()), true)
            : ParquetWriter.Style.PLAIN);
  }

  @Override
  public Plan.Scan scan() {
    return scan(metadata.currentSnapshot(), metadata.schema().columns(), false);
  }

  @Override
  public Plan.Scan scanWithRowIds() {
    return scan(metadata.currentSnapshot(), metadata.schema().columns(), true);
  }

  @Override
  public Plan.Scan scanVersion(long snapshotId) {
    Snapshot snapshot = snapshot(snapshotId);
    return scan(
        snapshot,
        Objects.requireNonNull(metadata.schemasById().get(snapshot.schemaId())).columns(),
        false);
  }

  @Override
  public Plan.Scan scanAsOf(Instant time) {
    return scanVersion(Snapshots.idAt(time, History.whole(metadata, storage), name));
  }

  /** What a roll-back to a snapshot keeps. */
  public KeptCommits commitsIn(long snapshotId) {
    return KeptCommits.of(snapshot(snapshotId), History.whole(metadata, storage));
  }

  private Snapshot snapshot(long id) {
    return Snapshots.withId(
        id, metadata.snapshot(id) == null ? History.whole(metadata, storage) : metadata, name);
  }

  private Plan.Scan scan(
      @Nullable Snapshot snapshot, List<NestedField> columns, boolean withRowIds) {
    Schema schema = Snapshots.schemaOf(columns, withRowIds);
    List<StoredField> fields = Snapshots.fieldsOf(columns, withRowIds);
    String rows =
        snapshot == null ? "0" : snapshot.summary().get(SnapshotSummary.TOTAL_RECORDS_PROP);
    SnapshotIndex index =
        new SnapshotIndex(
            new SnapshotIndex.Identity(
                metadata.uuid(), snapshot == null ? null : snapshot.snapshotId(), fields, ""),
            rows == null ? null : Long.parseLong(rows) - TableFile.hiddenRowsIn(snapshot),
            List.copyOf(metadata.spec().identitySourceIds()),
            wanted -> holding(List.of(wanted)).in(snapshot, TableFile::input),
            wanted -> holding(List.of(wanted)).withWholePartitionsIn(snapshot, TableFile::input));
    return new Plan.Scan(name, schema, Map.of()).withIndex(index);
  }

  /** What chooses the files that a load gives it. */
  public LoadChoice loads() {
    Snapshot current = metadata.currentSnapshot();
    return new LoadChoice(
        name,
        metadata.uuid(),
        current != null && !"0".equals(current.summary().get(SnapshotSummary.TOTAL_RECORDS_PROP)),
        LoadRecord.at(LoadRecord.locationIn(current), storage));
  }

  /** The rows of {@code TABLE$loads}. */
  public Plan scanLoads() {
    isDescribedInAPlan = true;
    return LoadsTable.of(loads().record(), name + "$loads", bucket);
  }

  /** The files that may hold some of these rows. */
  FileChoice holding(List<Wanted> rows) {
    return new FileChoice(metadata, storage, Filters.anyOf(rows, metadata, storage));
  }

  /**
   * The rows of {@code TABLE$snapshots}, {@code $files} or {@code $partitions}, by what follows the
   * sign.
   */
  public Optional<MetadataTable> metadataTable(String kind) {
    Snapshot current = metadata.currentSnapshot();
    if (kind.equals("snapshots")
        && current != null
        && current.summary().containsKey(PrivateCommit.USED)) {
      throw new BadInputException(
          "This transaction has written %s, which gets its snapshot only as it commits. Read $snapshots afterwards."
              .formatted(name));
    }
    isDescribedInAPlan = true;
    return new MetadataTables(this).named(kind);
  }
}
