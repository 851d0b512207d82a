package dev.mayfly.tables.outside;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.IcebergOptions;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.tables.rest.Reply;
import dev.mayfly.tables.rest.RestCatalog;
import dev.mayfly.tables.rest.SignIn;
import dev.mayfly.tables.scan.SnapshotIndex;
import dev.mayfly.tables.scan.Snapshots;
import dev.mayfly.tables.scan.Wanted;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * One version of an Iceberg table that another engine writes. What can't be read is a {@link
 * BadInputException} that names the table and the cause.
 */
public final class OutsideTable implements Snapshots {
  private static final int NEWEST_FORMAT = 3;

  private static final Map<String, String> FILE_OPTIONS =
      Map.of("format", "parquet", TableOptions.CUTS_TIMES, "true");

  private interface Step<T> {
    T run() throws IOException;
  }

  private final String name;
  private final TableMetadata metadata;
  private final OutsideFiles files;
  private final @Nullable Schema listed;
  private final boolean checksUncounted;

  private OutsideTable(
      String name,
      TableMetadata metadata,
      OutsideFiles files,
      @Nullable Schema listed,
      boolean checksUncounted) {
    this.name = name;
    this.metadata = metadata;
    this.files = files;
    this.listed = listed;
    this.checksUncounted = checksUncounted;
  }

  /** Reads a metadata file, or what a catalog has under a name. */
  public static OutsideTable open(String location, IcebergOptions options, OutsideFiles files)
      throws IOException {
    try {
      return new OutsideTable(
          location,
          reading(location, () -> parse(fetch(location, options, files))),
          files,
          null,
          options.checksUncounted());
    } catch (OutsideFiles.StorageFault e) {
      throw e.getCause();
    }
  }

  /** One of an attached catalog, from the JSON of its metadata. */
  public static OutsideTable of(String name, byte[] metadata, OutsideFiles files) {
    return new OutsideTable(
        name, reading(name, () -> parse(JsonUtil.mapper().readTree(metadata))), files, null, true);
  }

  private static JsonNode fetch(String location, IcebergOptions options, OutsideFiles files)
      throws IOException {
    if (options.catalog() != null) {
      return JsonUtil.mapper().readTree(load(location, options, files));
    } else if (!location.matches("(?s).*\\.metadata\\.json(\\.gz)?")) {
      throw new BadInputException(
          "A folder does not say which version is committed. Name a file that ends in"
              + " .metadata.json, or set the option catalog.");
    }
    InputStream stored = new ByteArrayInputStream(files.read(files.locationOf(location)));
    boolean zipped =
        TableMetadataParser.Codec.fromFileName(location) == TableMetadataParser.Codec.GZIP;
    try (InputStream text = zipped ? new GZIPInputStream(stored) : stored) {
      return JsonUtil.mapper().readTree(OutsideFiles.bounded(text, location));
    } catch (IOException quotesTheFile) {
      throw new BadInputException("Its metadata is damaged: it is not JSON.");
    }
  }

  private static byte[] load(String table, IcebergOptions options, OutsideFiles files)
      throws IOException {
    int dot = table.lastIndexOf('.');
    if (dot < 1 || dot == table.length() - 1 || table.contains("://")) {
      throw new BadInputException("With the option catalog, its location must be NAMESPACE.TABLE.");
    }
    try (var catalog =
        new RestCatalog(
            Objects.requireNonNull(options.catalog()),
            options.warehouse(),
            signIn(options, files))) {
      Reply reply = catalog.load(table.substring(0, dot), table.substring(dot + 1));
      return reply.metadata().orElseThrow(reply::failure);
    }
  }

  private static SignIn signIn(IcebergOptions options, OutsideFiles files) throws IOException {
    String file = options.tokenFile() == null ? options.credentialFile() : options.tokenFile();
    if (file == null) {
      return new SignIn.Anonymous();
    }
    String secret =
        new String(files.read(files.locationOf(file)), StandardCharsets.UTF_8)
            .replaceFirst("^\uFEFF", "")
            .strip();
    return options.tokenFile() == null
        ? new SignIn.Client(secret, file, options.oauthServer(), options.scope())
        : new SignIn.Token(secret, file);
  }

  private static TableMetadata parse(JsonNode json) {
    int version = json.path("format-version").asInt();
    if (version < 1) {
      throw new BadInputException("Its metadata is damaged: it has no format-version.");
    } else if (version > NEWEST_FORMAT) {
      throw new BadInputException(
          "It has format version %d, and Mayfly reads 1 to %d.".formatted(version, NEWEST_FORMAT));
    } else if (json.path("properties").has(TableProperties.ENCRYPTION_TABLE_KEY)
        || !json.path("encryption-keys").isEmpty()) {
      throw new BadInputException("It is encrypted.");
    }
    return TableMetadataParser.fromJson(json);
  }

  /** The library has many exceptions for damage, and wraps those from its threads. */
  private static <T> T reading(String name, Step<T> step) {
    try {
      return step.run();
    } catch (IOException e) {
      throw new OutsideFiles.StorageFault(e);
    } catch (RuntimeException e) {
      String problem = "Its metadata is damaged or unknown to Mayfly: " + e.getMessage();
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof OutsideFiles.StorageFault fault) {
          throw fault;
        } else if (cause instanceof BadInputException) {
          problem = cause.getMessage();
        }
      }
      throw new BadInputException(
          "Can't read the Iceberg table '%s'. %s".formatted(name, problem), e);
    }
  }

  /** The same table, with only these of its columns. */
  public OutsideTable withColumns(Schema columns) {
    return new OutsideTable(name, metadata, files, columns, checksUncounted);
  }

  public String name() {
    return name;
  }

  public String uuid() {
    return String.valueOf(metadata.uuid());
  }

  public @Nullable String property(String key) {
    return metadata.properties().get(key);
  }

  /** Its columns, of which none may have a type that Mayfly can't read. */
  public List<NestedField> columns() {
    return reading(
        name,
        () ->
            OutsideFields.of(metadata, metadata.currentSnapshot(), metadata.schema())
                .columns(listed));
  }

  public TableMetadata metadata() {
    return metadata;
  }

  public OutsideFiles files() {
    return files;
  }

  /** Those of its attached catalog. */
  public List<String> prefixes() {
    return files.prefixes();
  }

  /** Where Mayfly's files go, as {@code s3://BUCKET/PATH/}. It must lie under a prefix. */
  public String folder() {
    return reading(name, () -> files.keyOf(metadata.location().replaceFirst("/*$", "/data/")));
  }

  /** The sequence number of its current snapshot, or zero. */
  public long sequence() {
    return metadata.currentSnapshot() == null ? 0 : metadata.currentSnapshot().sequenceNumber();
  }

  /** Differs between any two versions of tables whose rows may differ. */
  public String version() {
    Snapshot current = metadata.currentSnapshot();
    return String.join(
        " ",
        metadata.location(),
        metadata.uuid(),
        Long.toString(metadata.lastUpdatedMillis()),
        Integer.toString(metadata.currentSchemaId()),
        current == null ? "" : Long.toString(current.snapshotId()));
  }

  @Override
  public Plan.Scan scan() {
    return scan(metadata.currentSnapshot(), metadata.schema(), false);
  }

  @Override
  public Plan.Scan scanWithRowIds() {
    return scan(metadata.currentSnapshot(), metadata.schema(), true);
  }

  /**
   * What is wanted of each current file that may hold some rows, given its entry and how it is
   * read.
   */
  public <T> List<T> filesHolding(List<Wanted> rows, BiFunction<DataFile, InputFile, T> wanted) {
    Snapshot current = metadata.currentSnapshot();
    return filesIn(current, OutsideFields.of(metadata, current, metadata.schema()), rows, wanted);
  }

  private <T> List<T> filesIn(
      @Nullable Snapshot snapshot,
      OutsideFields fields,
      List<Wanted> rows,
      BiFunction<DataFile, InputFile, T> wanted) {
    return snapshot == null
        ? List.of()
        : reading(
            name,
            () ->
                new ScannedFiles(snapshot, files, fields, fields.columns(listed))
                    .in(rows, checksUncounted, wanted));
  }

  @Override
  public Plan.Scan scanVersion(long snapshotId) {
    Snapshot snapshot = Snapshots.withId(snapshotId, metadata, name);
    Integer schema = snapshot.schemaId();
    return scan(
        snapshot,
        schema == null
            ? metadata.schema()
            : metadata.schemasById().getOrDefault(schema, metadata.schema()),
        false);
  }

  @Override
  public Plan.Scan scanAsOf(Instant time) {
    return scanVersion(Snapshots.idAt(time, metadata, name));
  }

  private Plan.Scan scan(
      @Nullable Snapshot snapshot, org.apache.iceberg.Schema schema, boolean withRowIds) {
    var fields = OutsideFields.of(metadata, snapshot, schema);
    List<NestedField> columns = reading(name, () -> fields.columns(listed));
    var identity =
        new SnapshotIndex.Identity(
            version(),
            snapshot == null ? null : snapshot.snapshotId(),
            Snapshots.fieldsOf(columns, withRowIds),
            "");
    // Other writers' totals are optional and ignore deletes, so every count reads the files.
    var index =
        new SnapshotIndex(
            identity,
            null,
            wanted -> filesIn(snapshot, fields, List.of(wanted), (_, input) -> input));
    return new Plan.Scan(name, Snapshots.schemaOf(columns, withRowIds), FILE_OPTIONS)
        .withIndex(index);
  }
}
