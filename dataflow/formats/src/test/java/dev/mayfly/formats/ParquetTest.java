package dev.mayfly.formats;

import static dev.mayfly.formats.TextFilesTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.task.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.Util;
import org.assertj.core.data.Index;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that pyarrow wrote with parquet/generate.py, in the test resources. */
class ParquetTest {
  private static final String COLUMNS =
      "id BIGINT, flag BOOLEAN, small INTEGER, big BIGINT, unsigned BIGINT, single DOUBLE,"
          + " money DECIMAL(9,3), wide DECIMAL(38,3), name VARCHAR, day DATE, seen TIMESTAMP";
  private static final LocalDateTime START = LocalDateTime.of(1969, 12, 31, 23, 0);
  private static final List<Row> ROWS = IntStream.range(0, 300).mapToObj(ParquetTest::row).toList();

  private static Row row(int i) {
    if (i % 7 == 3 || (i >= 100 && i < 170)) {
      return Row.of(Arrays.copyOf(new Object[] {(long) i}, 11));
    }
    int sign = i % 2 == 0 ? 1 : -1;
    return Row.of(
        (long) i,
        i % 3 == 0,
        sign * (Integer.MAX_VALUE - i),
        sign * (Long.MAX_VALUE - i),
        0xffffffffL - i,
        i / 4.0,
        BigDecimal.valueOf(i - 150, 2).setScale(3),
        BigDecimal.valueOf(i - 150, -25).setScale(3),
        "naïve-" + i % 40,
        START.toLocalDate().plusDays(i),
        START.plus(Duration.ofMillis(60_001L * i)));
  }

  private static byte[] fixture(String name) throws IOException {
    try (InputStream in = ParquetTest.class.getResourceAsStream("/parquet/" + name + ".parquet")) {
      return in.readAllBytes();
    }
  }

  private static MemoryTable table(String columns, String... options) throws IOException {
    return new MemoryTable(columns, options).with("a.parquet", fixture("default"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "indexed", "int96-gzip", "plain-lz4", "v2-zstd"})
  void everyEncodingReadsTheSameUnderCutsAndResumes(String name) throws IOException {
    MemoryTable table = new MemoryTable(COLUMNS).with("a.parquet", fixture(name));
    assertThat(table.rows()).isEqualTo(ROWS);
    assertThat(new MemoryTable("nested VARCHAR").with("a.parquet", fixture(name)).rows())
        .contains(Row.of("{\"a\":299,\"b\":[299,299]}"), Index.atIndex(299));
    for (int seed = 0; seed < 20; seed++) {
      assertThat(table.rowsUnderChurn(0, table.size(), 9, new Random(seed)))
          .as("seed %d", seed)
          .isEqualTo(ROWS);
    }
    MemoryTable nested = new MemoryTable("nested VARCHAR").with("a.parquet", fixture(name));
    assertThat(nested.rowsUnderChurn(0, nested.size(), 9, new Random(1))).isEqualTo(nested.rows());
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "indexed", "int96-gzip", "plain-lz4", "v2-zstd"})
  void everyEncodingYieldsOnlyTheRowsThatPassItsTests(String name) throws IOException {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(31L * seed + name.hashCode());
      MemoryTable table =
          new MemoryTable(COLUMNS + ", nested VARCHAR").with("a.parquet", fixture(name));
      List<Row> expected = table.rows();
      for (int column : random.ints(0, 12).distinct().limit(1 + seed % 3).toArray()) {
        int salt = random.nextInt();
        double share = List.of(0.03, 0.3, 0.7, 0.98).get(random.nextInt(4));
        Predicate<Object> keeps =
            value -> new SplittableRandom(salt ^ Objects.hashCode(value)).nextDouble() < share;
        table.keeping(column, keeps);
        expected.removeIf(row -> !keeps.test(row.get(column)));
      }
      assertThat(table.rows()).as("seed %d", seed).isEqualTo(expected);
      assertThat(table.rowsUnderChurn(0, table.size(), 40, random))
          .as("seed %d", seed)
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mid-list", "variant-twice"})
  void aFileThatBreaksTheRulesOfNestingIsRefused(String name) throws IOException {
    assertThatThrownBy(new MemoryTable("c VARCHAR").with("a.parquet", fixture(name))::rows)
        .hasMessageContainingAll(
            "a.parquet: is damaged", name.equals("mid-list") ? "inside a list" : "two values");
  }

  @Test
  void aCutAnywhereSharesOutTheRowsInProportion() throws IOException {
    MemoryTable table = table(COLUMNS);
    for (long cut = 0; cut <= table.size(); cut += 31) {
      assertThat(table.rows(0, cut)).hasSize((int) (300 * cut / table.size()));
      assertThat(table.rowsCutAt(cut)).isEqualTo(ROWS);
    }
  }

  @Test
  void aPieceOfAGroupReadsTheSameNestedValuesWithAnIndexOfPages() throws IOException {
    for (String path : List.of("$", "$.a")) {
      MemoryTable table =
          new MemoryTable("nested VARCHAR")
              .with("a.parquet", fixture("indexed"))
              .reading("nested", path);
      List<Row> whole = table.rows();
      assertThat(whole).hasSize(300);
      for (long cut = 0; cut <= table.size(); cut += 101) {
        assertThat(table.rowsCutAt(cut)).isEqualTo(whole);
      }
    }
  }

  @Test
  void anIndexOfPagesSparesAPieceThePagesBeforeIt() throws IOException {
    byte[] file = fixture("indexed");
    int footer = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
    var in = new ByteArrayInputStream(file, file.length - 8 - footer, footer);
    for (ColumnChunk chunk : Util.readFileMetaData(in).getRow_groups().getFirst().getColumns()) {
      int firstPage = (int) chunk.getMeta_data().getData_page_offset();
      Arrays.fill(file, firstPage, firstPage + 8, (byte) 0);
    }
    MemoryTable table =
        new MemoryTable("id BIGINT, big BIGINT, name VARCHAR").with("a.parquet", file);
    assertRefused(table, "damaged");
    assertThat(table.rows(Math.ceilDiv(table.size() * 3, 5), table.size()))
        .extracting(row -> row.get(0))
        .isEqualTo(LongStream.range(180, 300).boxed().toList());
  }

  @Test
  void onlyNeededColumnsAreFetched() throws IOException {
    MemoryTable table = new MemoryTable("a INTEGER, b DOUBLE");
    Random random = new Random(1);
    List<Row> rows =
        IntStream.range(0, 300_000).mapToObj(i -> Row.of(i / 1000, random.nextDouble())).toList();
    table.with(
        "a.parquet", MemoryTable.write(OutputFormat.PARQUET, table.format().declared(), rows));
    assertThat(table.needing(0).rows()).hasSize(300_000);
    assertThat(table.requestedBytes.get()).isLessThan(table.size() / 10);
  }

  @Test
  void whatDoesNotFitIsRefused() throws IOException {
    assertRefused(table("big INTEGER"), "a.parquet", "row 1", "column big", "out of range");
    assertRefused(table("money DECIMAL(8,1)"), "'-1.49'", "excess_digits");
    assertRefused(table("seen DATE"), "time of day");
    assertRefused(table("seen BIGINT"), "column seen", "Declare it TIMESTAMP");
    assertRefused(table("nested BIGINT"), "column nested", "Declare it VARCHAR");
    assertRefused(table("id BIGINT, other DATE"), "no column other", "missing_columns");
    assertThat(table("id BIGINT, other DATE", "missing_columns", "null").rows().get(5))
        .isEqualTo(Row.of(5L, null));
  }

  @Test
  void aCutOffFileIsAnError() throws IOException {
    byte[] whole = fixture("default");
    for (int length = 1; length < whole.length; length += 97) {
      assertRefused(
          new MemoryTable(COLUMNS).with("a.parquet", Arrays.copyOf(whole, length)), "cut off");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "indexed", "plain-lz4", "v2-zstd"})
  void damageThatIsNoticedNamesTheFile(String name) throws IOException {
    byte[] whole = fixture(name);
    Random random = new Random(1);
    int noticed = 0;
    for (int trial = 0; trial < 600; trial++) {
      byte[] damaged = whole.clone();
      damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(8));
      try {
        var _ = new MemoryTable(COLUMNS).with("a.parquet", damaged).rows();
      } catch (BadInputException e) {
        assertThat(e).hasMessageStartingWith("a.parquet");
        noticed++;
      }
    }
    assertThat(noticed).isGreaterThan(100);
  }
}
