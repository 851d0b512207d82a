package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.formats.IcebergOptions;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.tables.metadata.Draft;
import dev.mayfly.tables.outside.OutsideTable;
import dev.mayfly.testports.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables of one column, x, that Iceberg's library builds from DuckDB's files. */
class OddOutsideTablesTest {
  private static final String BUCKET = "s3://mayfly/";
  private static final String HEAD = "lake/head.metadata.json";

  @TempDir private Path folder;

  private final SparkTables lake = new SparkTables();
  private final List<String> written = new ArrayList<>();

  @SuppressWarnings("serial")
  private final InMemoryFileIO io =
      new InMemoryFileIO() {
        @Override
        public OutputFile newOutputFile(String name) {
          written.add(name.startsWith(BUCKET) ? name : BUCKET + "lake/" + name);
          return super.newOutputFile(written.getLast());
        }
      };

  private Draft draft;
  private int files;

  private void create(Type type, UnaryOperator<PartitionSpec.Builder> partitioning) {
    Schema schema = new Schema(optional(1, "x", type));
    PartitionSpec spec = partitioning.apply(PartitionSpec.builderFor(schema)).build();
    draft = new Draft(TableMetadata.newTableMetadata(schema, spec, BUCKET + "lake", Map.of()), io);
  }

  /** A file of one row, given as SQL and as the library holds its stored value. */
  private DataFile file(String value, Object stored, String options) throws Exception {
    String key = store("SELECT " + value + " AS x", "FIELD_IDS {x: 1}" + options);
    PartitionSpec spec = draft.current().spec();
    Map<Integer, ByteBuffer> bounds =
        stored == null
            ? Map.of()
            : Map.of(1, Conversions.toByteBuffer(spec.schema().findType(1), stored));
    Map<Integer, Long> nulls = Map.of(1, stored == null ? 1L : 0L);
    DataFiles.Builder file =
        DataFiles.builder(spec)
            .withPath(BUCKET + key)
            .withFileSizeInBytes(lake.store.get(key).length)
            .withMetrics(new Metrics(1L, null, Map.of(1, 1L), nulls, null, bounds, bounds));
    if (spec.isPartitioned()) {
      var partition = new PartitionData(spec.partitionType());
      partition.set(0, stored);
      file.withPartition(partition);
    }
    return file.build();
  }

  private String store(String query, String options) throws Exception {
    Path path = folder.resolve(files++ + ".parquet");
    try (DuckDb duck = new DuckDb(List.of())) {
      duck.execute("COPY (%s) TO '%s' (%s)".formatted(query, path, options));
    }
    String key = "lake/" + path.getFileName();
    lake.store.put(key, Files.readAllBytes(path));
    return key;
  }

  /** Adds a file that has no field ids. */
  private long adopt(String row) throws Exception {
    String key = store("SELECT " + row, "FORMAT parquet");
    return append(
        DataFiles.builder(draft.current().spec())
            .withPath(BUCKET + key)
            .withFileSizeInBytes(lake.store.get(key).length)
            .withRecordCount(1)
            .build());
  }

  private void expire(long snapshot) {
    draft =
        new Draft(
            TableMetadata.buildFrom(draft.current()).removeSnapshots(List.of(snapshot)).build(),
            io);
  }

  private long append(DataFile file) {
    draft.table().newFastAppend().appendFile(file).commit();
    return draft.current().currentSnapshot().snapshotId();
  }

  private OutsideTable open() throws IOException {
    for (String location : written) {
      try (var in = io.newInputFile(location).newStream()) {
        lake.store.put(location.substring(BUCKET.length()), in.readAllBytes());
      }
    }
    written.clear();
    lake.store.put(HEAD, Draft.json(draft.current()));
    return lake.at(HEAD);
  }

  private List<String> rows(Plan scan, String condition) throws IOException {
    return lake.rows(SparkTables.query("SELECT * FROM t WHERE " + condition, scan));
  }

  private static int filesRead(Plan table, String condition) throws IOException {
    Plan.Scan scan =
        Planner.scansOf(SparkTables.query("SELECT * FROM t WHERE " + condition, table)).getFirst();
    return scan.index().files(scan.conditions()).size();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldSnapshotHasNullsInAColumnThatIsNowRequired(boolean partitioned) throws Exception {
    create(Types.IntegerType.get(), spec -> partitioned ? spec.identity("x") : spec);
    DataFile ofNull = file("CAST(NULL AS INTEGER)", null, "");
    append(ofNull);
    long old = append(file("7", 7, ""));
    draft.table().newDelete().deleteFile(ofNull).commit();
    draft
        .table()
        .updateSchema()
        .allowIncompatibleChanges()
        .requireColumn("x")
        .updateColumn("x", Types.LongType.get())
        .commit();

    Plan scan = open().scanVersion(old);
    assertThat(rows(scan, "x IS NULL")).containsExactly("{\"x\":null}");
    assertThat(rows(scan, "x IS DISTINCT FROM 7")).containsExactly("{\"x\":null}");
    assertThat(rows(scan, "x IS NOT NULL")).containsExactly("{\"x\":7}");
  }

  /** The Julian 1000-01-01 is our 1000-01-06. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilterFindsTheDatesOfTheOldCalendar(boolean instants) throws Exception {
    create(instants ? Types.TimestampType.withZone() : Types.DateType.get(), spec -> spec);
    for (String stored : List.of("1000-01-06", "2027-01-04")) {
      int day = (int) LocalDate.parse(stored).toEpochDay();
      String spark = ", KV_METADATA {'org.apache.spark.version': '2.4.8'}";
      long micros = day * 86_400_000_000L;
      append(
          instants
              ? file("make_timestamptz(" + micros + ")", micros, spark)
              : file("DATE '" + stored + "'", day, spark));
    }

    Plan scan = open().scan();
    for (String test : List.of("= #", "<= #", "IN (#, DATE '1999-01-01')", "BETWEEN # AND #")) {
      String condition = "CAST(x AS DATE) " + test.replace("#", "DATE '1000-01-01'");
      assertThat(rows(scan, condition))
          .as(condition)
          .singleElement()
          .asString()
          .contains("1000-01-01");
      assertThat(filesRead(scan, condition)).isEqualTo(1);
    }
    assertThat(rows(scan, "CAST(x AS DATE) <> DATE '1000-01-06'")).hasSize(2);
    assertThat(filesRead(scan, "year(x) = 2027")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MS", "NS"})
  void aFilterFindsAdoptedTimesWhoseBoundsAreInAnotherUnit(String unit) throws Exception {
    create(Types.TimestampType.withoutZone(), spec -> spec);
    mapNames();
    long micros = LocalDate.of(2027, 1, 5).toEpochDay() * 86_400_000_000L;
    long stored = unit.equals("MS") ? micros / 1000 : micros * 1000;
    append(file("CAST('2027-01-05' AS TIMESTAMP_" + unit + ")", stored, ""));
    append(file("TIMESTAMP '2027-01-04'", micros - 86_400_000_000L, ""));

    Plan scan = open().scan();
    for (String test : List.of("= #", ">= #", "BETWEEN # AND #")) {
      String condition = "x " + test.replace("#", "TIMESTAMP '2027-01-05 00:00:00'");
      assertThat(rows(scan, condition)).as(condition).hasSize(1);
      assertThat(filesRead(scan, condition)).isOne();
    }
    assertThat(rows(scan, "year(x) < 2028")).hasSize(2);
  }

  @Test
  void aPartitionedSnapshotIsReadAfterAReplaceHasChangedItsType() throws Exception {
    create(Types.LongType.get(), spec -> spec.identity("x"));
    append(file("CAST(100 AS BIGINT)", 100L, ""));
    long old = append(file("CAST(2500 AS BIGINT)", 2500L, ""));
    Schema texts = new Schema(optional(1, "x", Types.StringType.get()));
    TableMetadata before = draft.current();
    draft =
        new Draft(
            before.buildReplacement(
                texts,
                PartitionSpec.unpartitioned(),
                before.sortOrder(),
                BUCKET + "lake",
                Map.of()),
            io);
    append(file("'a'", "a", ""));

    Plan scan = open().scanVersion(old);
    assertThat(rows(scan, "x > 1000")).containsExactly("{\"x\":2500}");
    assertThat(filesRead(scan, "x > 1000")).isOne();
  }

  private void mapNames() {
    String mapping = NameMappingParser.toJson(MappingUtil.create(draft.current().schema()));
    draft.table().updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFixedColumnIsReadAsBytes(boolean partitioned) throws Exception {
    create(Types.FixedType.ofLength(2), spec -> partitioned ? spec.identity("x") : spec);
    append(file("unhex('0102')", ByteBuffer.wrap(new byte[] {1, 2}), ""));
    append(file("unhex('0304')", ByteBuffer.wrap(new byte[] {3, 4}), ""));

    Plan scan = open().scan();
    assertThat(rows(scan, "x = X'0102'")).hasSize(1);
    assertThat(filesRead(scan, "x = X'0102'")).isEqualTo(1);
    assertThat(rows(scan, "x = X'01'")).isEmpty();
    assertThat(rows(scan, "x > X'010203'")).hasSize(1);
  }

  /** The library writes a length before such a value. Without one, 0x04 would pass for it. */
  @ParameterizedTest
  @ValueSource(strings = {"0102", "0182", "0482"})
  void aFixedPartitionMayFollowAvroOrTheLibrary(String hex) throws Exception {
    create(Types.FixedType.ofLength(2), spec -> spec.identity("x"));
    append(file("unhex('" + hex + "')", ByteBuffer.wrap(HexFormat.of().parseHex(hex)), ""));
    assertThat(rows(open().scan(), "x = X'" + hex + "'")).hasSize(1);

    String key = lake.keys("lake/", "m0.avro").getFirst();
    lake.store.put(key, withoutLength(lake.store.get(key), hex));
    assertThat(rows(open().scan(), "x = X'" + hex + "'")).hasSize(1);
  }

  /** Takes a manifest of one entry. Padding keeps it as long as its list says. */
  private static byte[] withoutLength(byte[] manifest, String hex) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var in =
            new DataFileStream<>(new ByteArrayInputStream(manifest), new GenericDatumReader<>());
        var out = new DataFileWriter<>(new GenericDatumWriter<>())) {
      in.getMetaKeys().stream()
          .filter(key -> !DataFileWriter.isReservedMeta(key))
          .forEach(key -> out.setMeta(key, in.getMeta(key)));
      out.setMeta("padding", new byte[100]).create(in.getSchema(), bytes);
      String entry = HexFormat.of().formatHex(ByteBuffers.toByteArray(in.nextBlock()));
      assertThat(entry).contains("0204" + hex);
      out.appendEncoded(
          ByteBuffer.wrap(HexFormat.of().parseHex(entry.replaceFirst("0204" + hex, "02" + hex))));
    }
    return bytes.toByteArray();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCutListShowsWithoutTotals(boolean parentHasExpired) throws Exception {
    create(Types.IntegerType.get(), spec -> spec);
    long parent = append(file("1", 1, ""));
    append(file("2", 2, ""));
    if (parentHasExpired) {
      expire(parent);
    }
    assertThat(lake.rows(withoutTotals("check"))).hasSize(2);

    String key =
        draft.current().currentSnapshot().manifestListLocation().substring(BUCKET.length());
    var cut = new ByteArrayOutputStream();
    try (var in =
            new DataFileStream<>(
                new ByteArrayInputStream(lake.store.get(key)), new GenericDatumReader<>());
        var out = new DataFileWriter<>(new GenericDatumWriter<>()).create(in.getSchema(), cut)) {
      out.append(in.next());
    }
    lake.store.put(key, cut.toByteArray());
    assertThatThrownBy(() -> lake.rows(withoutTotals("check")))
        .hasMessageContainingAll(key, "cut off");
    assertThat(lake.rows(withoutTotals("trust"))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 AS x, 2 AS y", "2 AS y, 1 AS x", "2 AS Y, 1 AS X"})
  void anAdoptedColumnKeepsItsValuesUnderTheNameOfADroppedOne(String row) throws Exception {
    create(Types.IntegerType.get(), spec -> spec);
    draft.table().updateSchema().addColumn("y", Types.IntegerType.get()).commit();
    mapNames();
    long first = adopt(row);
    draft.table().updateSchema().deleteColumn("x").commit();
    draft.table().updateSchema().renameColumn("y", "x").commit();
    adopt("3 AS x");

    assertThat(lake.rows(open().scan())).containsExactly("{\"x\":2}", "{\"x\":3}");
    expire(first);
    assertThat(lake.rows(open().scan())).containsExactly("{\"x\":2}", "{\"x\":3}");
    adopt(row);
    assertThatThrownBy(() -> lake.rows(open().scan())).hasMessageContaining("the same field");
  }

  @Test
  void aCommitThatFailedIsNoSignOfACut() throws Exception {
    create(Types.IntegerType.get(), spec -> spec);
    append(file("1", 1, ""));
    var _ = draft.table().newFastAppend().appendFile(file("2", 2, "")).apply();

    assertThat(lake.rows(withoutTotals("check"))).containsExactly("{\"x\":1}");
  }

  @Test
  void norIsItOnceTheParentHasExpired() throws Exception {
    create(Types.IntegerType.get(), spec -> spec);
    long parent = append(file("1", 1, ""));
    var _ = draft.table().newFastAppend().appendFile(file("9", 9, "")).apply();
    append(file("2", 2, ""));
    expireAndDeleteList(parent);

    assertThat(lake.rows(withoutTotals("check"))).containsExactly("{\"x\":1}", "{\"x\":2}");
    assertThatThrownBy(this::withFirstManifestAlone).hasMessageContaining("cut off");
  }

  /** The first snapshot stays, as a tagged one would, and the next has deleted its file. */
  private long deleteAndAppend() throws Exception {
    create(Types.IntegerType.get(), spec -> spec);
    DataFile deleted = file("1", 1, "");
    append(deleted);
    draft.table().newDelete().deleteFile(deleted).commit();
    // Unlike a fast append, this drops the manifest that recorded the deletion.
    draft.table().newAppend().appendFile(file("2", 2, "")).commit();
    long parent = draft.current().currentSnapshot().snapshotId();
    append(file("3", 3, ""));
    return parent;
  }

  @Test
  void norIsAnOlderSnapshotThatIsKept() throws Exception {
    expire(deleteAndAppend());

    assertThat(lake.rows(withoutTotals("check"))).containsExactly("{\"x\":2}", "{\"x\":3}");
    assertThatThrownBy(this::withFirstManifestAlone).hasMessageContaining("cut off");
  }

  @Test
  void evenIfTheParentsListHasGone() throws Exception {
    expireAndDeleteList(deleteAndAppend());

    KnownBug.shows(
        "sound-snapshot-without-totals-is-refused",
        "may be cut off",
        () -> assertThat(lake.rows(withoutTotals("check"))).hasSize(2));
  }

  private void expireAndDeleteList(long snapshot) throws IOException {
    var _ = open();
    String list = draft.current().snapshot(snapshot).manifestListLocation();
    expire(snapshot);
    lake.store.delete(List.of(list.substring(BUCKET.length())));
  }

  private void withFirstManifestAlone() throws IOException {
    String list =
        draft.current().currentSnapshot().manifestListLocation().substring(BUCKET.length());
    var bytes = new ByteArrayOutputStream();
    try (var in =
            new DataFileStream<>(
                new ByteArrayInputStream(lake.store.get(list)), new GenericDatumReader<>());
        var out = new DataFileWriter<>(new GenericDatumWriter<>()).create(in.getSchema(), bytes)) {
      out.append(in.next());
    }
    lake.store.put(list, bytes.toByteArray());
    var _ = lake.rows(withoutTotals("check"));
  }

  private Plan withoutTotals(String choice) throws IOException {
    var _ = open();
    String head = new String(lake.store.get(HEAD), UTF_8).replace("total-", "unknown-");
    lake.store.put(HEAD, head.getBytes(UTF_8));
    var options = IcebergOptions.parse(Map.of("format", "iceberg", "missing_totals", choice));
    return OutsideTable.open(HEAD, options, lake.files).scan();
  }
}
