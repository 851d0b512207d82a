package dev.mayfly.sql.tables;

import static dev.mayfly.sql.tables.SparkTables.expected;
import static dev.mayfly.sql.tables.SparkTables.query;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.OtherScans;
import dev.mayfly.formats.RowFilter;
import dev.mayfly.formats.Scan;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.tables.outside.OutsideTable;
import dev.mayfly.testkit.JobTester;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadataParser;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Mayfly reads from Spark's tables the rows that Spark reads. */
class OutsideTablesTest {
  private final SparkTables spark = new SparkTables();

  @ParameterizedTest
  @CsvSource({
    "evolved, 3",
    "positions, 5",
    "equality, 8",
    "nested_key, 2",
    "adopted, 2",
    "typed, 1"
  })
  void everySnapshotHasSparksRows(String name, int snapshots) throws IOException {
    OutsideTable table = spark.table(name);
    List<String> results = spark.keys("expected/" + name + "/", "");
    assertThat(results).hasSize(snapshots + 1);
    for (String result : results) {
      String snapshot = result.replaceAll(".*/|\\.parquet", "");
      Plan scan =
          snapshot.equals("now") ? table.scan() : table.scanVersion(Long.parseLong(snapshot));
      assertThat(
              new JobTester(spark.store).withFaults(1).run(new Output(scan, "jsonl")).sortedLines())
          .as(result)
          .isNotEmpty()
          .isEqualTo(spark.rows(expected(name, snapshot, scan.schema())));
    }
    assertThat(spark.rows(table.scanAsOf(Instant.MAX))).hasSameSizeAs(spark.rows(table.scan()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          evolved    | 1 | SELECT * FROM t WHERE seen < TIMESTAMP '1970-01-01 00:00:00'
          evolved    | 1 | SELECT * FROM t WHERE id = 15
          evolved    | 2 | SELECT a FROM t WHERE a > 'b'
          evolved    | 2 | SELECT place.z, place.x FROM t WHERE c IS NULL
          evolved    | 1 | SELECT id FROM t WHERE price = 0.25
          positions  | 6 | SELECT count(*) FROM t
          positions  | 6 | SELECT * FROM t WHERE id % 3 > 0
          positions  | 6 | SELECT * FROM t WHERE id % 5 > 1
          positions  | 3 | SELECT note, count(*) FROM t WHERE part = 'a b/é:+%' GROUP BY note
          equality   | 5 | SELECT count(*) FROM t
          equality   | 5 | SELECT part FROM t WHERE note = 'n2'
          equality   | 3 | SELECT * FROM t WHERE id > 15
          nested_key | 2 | SELECT who.name FROM t
          adopted    | 1 | SELECT label FROM t WHERE region IS NULL
          adopted    | 1 | SELECT * FROM t WHERE day < DATE '1970-01-01' AND rate = 1.5
          typed      | 1 | SELECT id FROM t WHERE amount > 1
          typed      | 1 | SELECT id FROM t WHERE ratio > 0.05 AND bytes IS NOT NULL
          typed      | 1 | SELECT id FROM t WHERE year(seen) < 99999 AND instant IS NOT NULL
          adopted    | 2 | SELECT id, place.unit FROM t WHERE tier = 'basic'
          """)
  void aQueryReadsOnlyTheFilesThatItNeeds(String name, int files, String sql) throws IOException {
    Plan scan = spark.table(name).scan();
    Plan query = query(sql, scan);

    assertThat(spark.rows(query))
        .isNotEmpty()
        .isEqualTo(spark.rows(query(sql, expected(name, "now", scan.schema()))));
    assertThat(filesOf(Planner.scansOf(query).getFirst())).hasSize(files);
  }

  @Test
  void theTablesHaveEveryKindOfDeleteFile() throws IOException {
    assertThat(deletesOf("positions"))
        .hasAtLeastOneElementOfType(Amendments.Positions.class)
        .hasAtLeastOneElementOfType(Amendments.DeletionVector.class);
    assertThat(deletesOf("equality")).hasAtLeastOneElementOfType(Amendments.Keys.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"positions", "equality"})
  void splitsAndResumesLoseNoRowAndBringNoneBack(String name) throws IOException {
    record Piece(long position, long end, DataInputStream state) {}
    Plan.Scan table = spark.table(name).scan();
    TableOptions options = TableOptions.parse(table.options());
    var format =
        new TableFormat(
            name,
            table.table(),
            new int[] {0},
            options,
            Map.of(),
            Map.of(),
            new RowFilter.KeepsAll(),
            OtherScans.NONE,
            table.index().fields());
    TaskGraph.Task task = TableFiles.of(filesOf(table), options).whole();
    var catalog = new JobTester(spark.store).catalog();
    List<String> expected =
        spark.rows(query("SELECT id FROM t", expected(name, "now", table.schema())));

    for (int seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      List<String> rows = new ArrayList<>();
      Deque<Piece> pieces = new ArrayDeque<>(List.of(new Piece(0, task.end(), null)));
      while (!pieces.isEmpty()) {
        Piece piece = pieces.pop();
        long end = piece.end();
        try (Scan scan =
            format.open(catalog::read, task.payload(), piece.position(), end, piece.state())) {
          for (int steps = 1 + random.nextInt(8); steps > 0 && scan.position() < end; steps--) {
            Batch batch = scan.next(1 + random.nextInt(20));
            for (int row = 0; batch != null && row < batch.size(); row++) {
              rows.add("{\"id\":" + batch.column(0).get(row) + "}");
            }
            if (end - scan.position() > 1 && random.nextInt(8) == 0) {
              long cut = random.nextLong(scan.position() + 1, end);
              pieces.add(new Piece(cut, end, null));
              scan.narrow(cut);
              end = cut;
            }
          }
          if (scan.position() < end) {
            var state = new ByteArrayOutputStream();
            scan.save(new DataOutputStream(state));
            pieces.add(
                new Piece(
                    scan.position(),
                    end,
                    new DataInputStream(new ByteArrayInputStream(state.toByteArray()))));
          }
        }
      }
      assertThat(rows.stream().sorted().toList()).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void anEarlierMetadataFileMayBeCompressed() throws IOException {
    String key = spark.keys("spark/db/evolved/", ".gz.metadata.json").getFirst();
    assertThat(spark.rows(spark.at("s3a://mayfly/" + key).scan())).hasSize(10);
  }

  @Test
  void aListOfColumnsLeavesOutThoseThatCantBeRead() throws IOException {
    OutsideTable table = spark.table("variants");

    assertThat(spark.rows(table.withColumns(Schema.parse("ID BIGINT")).scan()))
        .containsExactly("{\"id\":1}");
    isRefused(table::scan, "Column document", "variant", "list them");
    isRefused(table.withColumns(Schema.parse("id VARCHAR"))::scan, "is BIGINT, but is listed as");
    isRefused(table.withColumns(Schema.parse("other BIGINT"))::scan, "no column other");
  }

  @ParameterizedTest
  @CsvSource({"orc, .orc is ORC", "avro, .avro is AVRO", "avro_deletes, deletes.avro is AVRO"})
  void otherFormatsAreRefusedByName(String name, String problem) {
    isRefused(() -> filesOf(spark.table(name).scan()), problem);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "format-version":3  | "format-version":4                       | format version 4
          "properties":{      | "properties":{"encryption.key-id":"k",   | encrypted
          "type":"long"       | "type":"int128"                          | int128
          "type":"long"       | "type":"timestamp_ns"                    | timestamp_ns
          "manifest-list":"s3 | "manifest-list":"file                    | not like s3://
          /metadata/snap-     | /metadata/lost-                          | is missing
          mayfly/spark/db     | mayfly/_mayfly/jobs                      | cluster's own objects
          {"format-version"   | hunter2                                  | it is not JSON
          """)
  void metadataThatCantBeReadIsRefusedByName(String old, String changed, String problem)
      throws IOException {
    change("adopted", old, changed);
    isRefused(
        () -> filesOf(spark.table("adopted").scan()), "Iceberg table 'spark/db/adopted", problem);
  }

  @Test
  void aDateThatBecameATimestampIsRefused() throws IOException {
    String head = spark.metadata("adopted").replaceFirst("(.*)\"date\"", "$1\"timestamp\"");
    spark.store.put(SparkTables.headOf("adopted"), head.getBytes(UTF_8));
    isRefused(() -> spark.table("adopted").scan(), "Column day", "changed to a timestamp");
  }

  @Test
  void aFolderIsRefused() {
    isRefused(() -> spark.at("spark/db/adopted"), "Name a file that ends in .metadata.json");
  }

  @Test
  void aFileWithNoIdsNeedsANameMapping() throws IOException {
    change("adopted", "schema.name-mapping.default", "other");
    assertThatThrownBy(() -> spark.rows(spark.table("adopted").scan()))
        .hasMessageContaining("has no field id");
  }

  @ParameterizedTest
  @ValueSource(strings = {"positions", "nested_key"})
  void aMissingDeleteFileFailsTheJob(String name) throws IOException {
    String key = deletesOf(name).getFirst().file().key();
    spark.store.delete(List.of(key));
    assertThatThrownBy(() -> spark.rows(spark.table(name).scan())).hasMessageContaining(key);
  }

  @Test
  void aDamagedVectorFailsTheJob() throws IOException {
    for (Amendments.Deletes deletes : deletesOf("positions")) {
      if (deletes instanceof Amendments.DeletionVector vector) {
        byte[] bytes = spark.store.get(vector.file().key());
        bytes[(int) (vector.offset() + vector.length() / 2)] ^= 1;
        spark.store.put(vector.file().key(), bytes);
      }
    }
    assertThatThrownBy(() -> spark.rows(spark.table("positions").scan()))
        .hasMessageContainingAll(".puffin", "fails its checksum");
  }

  /** Avro's reader takes a file that is cut off for one that has ended. */
  @Test
  void noManifestOrListMayBeCutOff() throws IOException {
    List<InputFile> whole = filesOf(spark.table("positions").scan());
    int refusals = 0;
    for (String key : spark.keys("spark/db/positions/", ".avro")) {
      byte[] bytes = spark.store.get(key);
      String text = new String(bytes, ISO_8859_1);
      int header = text.indexOf(text.substring(bytes.length - 16)) + 16;
      for (int length : new int[] {0, header, header + 20, bytes.length - 1}) {
        spark.store.put(key, Arrays.copyOf(bytes, length));
        try {
          assertThat(filesOf(spark.table("positions").scan()))
              .as("%s cut to %d", key, length)
              .isEqualTo(whole);
        } catch (BadInputException e) {
          assertThat(e).hasMessageContaining("damaged");
          refusals++;
        }
      }
      spark.store.put(key, bytes);
    }
    assertThat(refusals).isPositive();
  }

  /** Nothing records a list's length, and one that lacks whole blocks is valid Avro. */
  @ParameterizedTest
  @CsvSource({
    "positions, true",
    "equality, true",
    "evolved, true",
    "positions, false",
    "equality, false",
    "evolved, false"
  })
  void aListMayNotBeCutBetweenItsBlocks(String name, boolean hasTotals) throws IOException {
    List<String> whole = spark.rows(spark.table(name).scan());
    change(name, "total-", hasTotals ? "total-" : "unknown-");
    String key =
        TableMetadataParser.fromJson(spark.metadata(name))
            .currentSnapshot()
            .manifestListLocation()
            .replaceFirst("s3.?://[^/]+/", "");
    var bytes = new ByteArrayOutputStream();
    int refusals = 0;
    try (var in =
            new DataFileStream<>(
                new ByteArrayInputStream(spark.store.get(key)), new GenericDatumReader<>());
        var out = new DataFileWriter<>(new GenericDatumWriter<>()).create(in.getSchema(), bytes)) {
      for (Object manifest : in) {
        out.append(manifest);
        out.flush();
        spark.store.put(key, bytes.toByteArray());
        try {
          assertThat(spark.rows(spark.table(name).scan()))
              .containsExactlyInAnyOrderElementsOf(whole);
        } catch (BadInputException e) {
          assertThat(e).hasMessageContainingAll(key, "cut off");
          refusals++;
        }
      }
    }

    assertThat(refusals).isPositive();
    assertThat(spark.rows(spark.table(name).scan())).containsExactlyInAnyOrderElementsOf(whole);
  }

  @ParameterizedTest
  @ValueSource(strings = {"total-data-files", "total-delete-files"})
  void everySnapshotIsReadWithoutATotal(String total) throws IOException {
    for (String name : List.of("evolved", "positions", "equality", "nested_key", "adopted")) {
      OutsideTable counted = spark.table(name);
      change(name, total, "unknown");
      assertThat(spark.rows(spark.table(name).scan())).isEqualTo(spark.rows(counted.scan()));
      for (Snapshot each : TableMetadataParser.fromJson(spark.metadata(name)).snapshots()) {
        assertThat(filesOf(spark.table(name).scanVersion(each.snapshotId())))
            .hasSameSizeAs(filesOf(counted.scanVersion(each.snapshotId())));
      }
    }
  }

  @Test
  void aNameMappingMayDifferFromTheFilesInLetterCase() throws IOException {
    List<String> whole = spark.rows(spark.table("adopted").scan());
    change("adopted", "title", "TITLE");
    assertThat(spark.rows(spark.table("adopted").scan())).isEqualTo(whole);
  }

  @Test
  void aFileIsKnownByTheSnapshotThatAddedIt() throws IOException {
    assertThat(
            filesOf(spark.table("adopted").scan()).stream()
                .map(file -> file.amendments().origin())
                .distinct())
        .hasSize(2);
  }

  /** Spark put the least integer in the partition 2147483646. */
  @ParameterizedTest
  @CsvSource({"x = -2147483648, 1", "'x IN (-2147483648, 7)', 2", "x < 0, 2", "x = 7, 1"})
  void aFilterFindsAnIntegerWhoseTruncationOverflowed(String condition, int rows)
      throws IOException {
    spark.load("/spark-truncated.zip");
    Plan query =
        query(
            "SELECT * FROM t WHERE " + condition,
            spark.at(spark.keys("spark/db/cut/", ".json").getLast()).scan());
    assertThat(spark.rows(query)).hasSize(rows);
    assertThat(filesOf(Planner.scansOf(query).getFirst())).hasSize(rows);
  }

  private void change(String table, String old, String changed) throws IOException {
    assertThat(spark.metadata(table)).contains(old);
    spark.store.put(
        SparkTables.headOf(table), spark.metadata(table).replace(old, changed).getBytes(UTF_8));
  }

  private static List<InputFile> filesOf(Plan.Scan scan) throws IOException {
    return scan.index().files(scan.conditions());
  }

  private List<Amendments.Deletes> deletesOf(String table) throws IOException {
    return filesOf(spark.table(table).scan()).stream()
        .flatMap(file -> file.amendments().deletes().stream())
        .toList();
  }

  private static void isRefused(ThrowingCallable work, String... parts) {
    assertThatThrownBy(work).isInstanceOf(BadInputException.class).hasMessageContainingAll(parts);
  }
}
