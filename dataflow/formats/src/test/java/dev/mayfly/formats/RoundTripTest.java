package dev.mayfly.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Output reads back as the same rows, in Mayfly and by way of DuckDB. */
class RoundTripTest {
  private static final String COLUMNS =
      "t VARCHAR, f BOOLEAN, i INTEGER, l BIGINT, x DOUBLE, s DECIMAL(9,4), m DECIMAL(18,18),"
          + " w DECIMAL(38,10), d DATE, seen TIMESTAMP";
  private static final Schema SCHEMA = Schema.parse(COLUMNS);
  private static final List<String> TEXTS =
      List.of("", " ", "a,b", "\"", "x\r\ny\n", "\r", "\t\\", "\ufeffé😀", "null", "\u0001");
  private static final List<Double> DOUBLES =
      List.of(-0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, Double.MAX_VALUE, 1e7);

  private static List<Row> randomRows(int count) {
    Random random = new Random(count);
    List<Row> rows = new ArrayList<>();
    for (int row = 0; row < count; row++) {
      Object[] values = {
        TEXTS.get(random.nextInt(TEXTS.size())) + (random.nextBoolean() ? "" : row),
        random.nextBoolean(),
        row == 1 ? Integer.MIN_VALUE : random.nextInt(),
        row == 1 ? Long.MIN_VALUE : random.nextLong() >> random.nextInt(64),
        row < DOUBLES.size()
            ? DOUBLES.get(row)
            : random.nextInt(1_000_000) / Math.pow(7, row % 3) / 100,
        BigDecimal.valueOf(random.nextInt(-999_999_999, 999_999_999) >> random.nextInt(30), 4),
        BigDecimal.valueOf(random.nextLong() / 10, 18),
        new BigDecimal(new BigInteger(random.nextInt(126), random).subtract(BigInteger.TEN), 10),
        LocalDate.ofEpochDay(random.nextInt(-700_000, 2_900_000)),
        LocalDateTime.ofEpochSecond(
            random.nextInt(), random.nextInt(3) * 123_456_000, ZoneOffset.UTC)
      };
      for (int column = 0; column < values.length; column++) {
        values[column] = row > 10 && row < 9000 && random.nextInt(5) == 0 ? null : values[column];
      }
      rows.add(Row.of(values));
    }
    return rows;
  }

  private static List<Row> readBack(OutputFormat format, String columns, List<Row> rows)
      throws IOException {
    byte[] file = MemoryTable.write(format, Schema.parse(columns), rows);
    MemoryTable table = new MemoryTable(columns).published().with("a." + format.extension(), file);
    return table.rowsUnderChurn(0, table.size(), 5000, new Random(1));
  }

  @ParameterizedTest
  @EnumSource
  void outputIsTheNextJobsTable(OutputFormat format) throws IOException {
    for (int count : new int[] {0, 1, 40_000}) {
      List<Row> rows = randomRows(count);
      assertThat(readBack(format, COLUMNS, rows)).isEqualTo(rows);
    }
    Row nothing = Row.of((Object) null);
    List<Row> single = List.of(nothing, Row.of(""), Row.of(" "), nothing, nothing);
    assertThat(readBack(format, "a VARCHAR", single)).isEqualTo(single);
    List<Row> far = List.of(Row.of(LocalDate.of(-5, 1, 1), LocalDateTime.of(12345, 1, 1, 1, 1)));
    assertThat(readBack(format, "d DATE, t TIMESTAMP", far)).isEqualTo(far);
  }

  @ParameterizedTest
  @EnumSource
  void everyFlatTypeReadsBack(OutputFormat format) throws IOException {
    RandomValues random = new RandomValues(1);
    for (Type type : RandomValues.FLAT) {
      List<Row> rows =
          IntStream.range(0, 500).mapToObj(at -> Row.of(at, random.orNull(type))).toList();
      assertThat(readBack(format, "n INTEGER, a " + type, rows)).as("%s", type).isEqualTo(rows);
    }
  }

  @Test
  void parquetOfSeveralRowGroups() throws IOException {
    List<Row> rows = IntStream.range(0, 1_100_000).mapToObj(i -> Row.of(i, null)).toList();
    assertThat(readBack(OutputFormat.PARQUET, "a INTEGER, b VARCHAR", rows).equals(rows)).isTrue();
  }

  @Test
  void repeatedNamesAndUnknownOptionsAreRefused() {
    assertThatThrownBy(() -> OutputFormat.JSONL.check(Schema.parse("a DATE, A DATE"), Map.of()))
        .hasMessageContaining("more than one column named A");
    assertThatThrownBy(() -> OutputFormat.CSV.check(SCHEMA, Map.of("separator", ";")))
        .hasMessageContaining("no option separator");
  }

  @ParameterizedTest
  @EnumSource
  void duckDbReadsOurFilesAndWeReadItsFiles(OutputFormat format, @TempDir Path folder)
      throws IOException, SQLException {
    List<Row> rows = randomRows(20_000);
    if (format == OutputFormat.JSONL) {
      // DuckDB reads a JSON number by way of a double, so it can't keep long decimals.
      rows.replaceAll(RoundTripTest::withoutLongDecimals);
    }
    Path ours = folder.resolve("ours." + format.extension());
    Files.write(ours, MemoryTable.write(format, SCHEMA, rows));
    Map<String, String> copies =
        Map.of(
            "a.csv.gz", "FORMAT csv",
            "a.jsonl.zst", "FORMAT json",
            "snappy.parquet", "ROW_GROUP_SIZE 4096",
            "gzip.parquet", "COMPRESSION gzip",
            "v2.parquet", "COMPRESSION zstd, PARQUET_VERSION v2");
    try (Connection duck = DuckDb.connect();
        Statement sql = duck.createStatement()) {
      sql.execute("CREATE TABLE t AS FROM " + duckReader(format, ours));
      for (var copy : copies.entrySet()) {
        Path theirs = folder.resolve(copy.getKey());
        sql.execute("COPY t TO '" + theirs + "' (" + copy.getValue() + ")");
        List<Row> read =
            new MemoryTable(COLUMNS).with(copy.getKey(), Files.readAllBytes(theirs)).rows();
        assertThat(read).hasSameSizeAs(rows);
        for (int row = 0; row < rows.size(); row++) {
          assertThat(read.get(row)).as(copy.getKey()).isEqualTo(rows.get(row));
        }
      }
    }
  }

  @Test
  void ourJsonHoldsEveryDigitOfLongDecimals() throws IOException {
    List<Row> rows = randomRows(20_000);
    String text = new String(MemoryTable.write(OutputFormat.JSONL, SCHEMA, rows), UTF_8);
    List<String> lines = text.lines().toList();
    assertThat(lines).hasSameSizeAs(rows);
    for (String column : List.of("m", "w")) {
      Pattern field = Pattern.compile("\"" + column + "\":(-?(?:0|[1-9]\\d*)\\.\\d+)[,}]");
      for (int row = 0; row < rows.size(); row++) {
        Matcher number = field.matcher(lines.get(row));
        assertThat(number.find() ? new BigDecimal(number.group(1)) : null)
            .isEqualTo(rows.get(row).values().get(SCHEMA.indexOf(column)));
      }
    }
  }

  private static Row withoutLongDecimals(Row row) {
    Object[] values = row.values().toArray();
    values[SCHEMA.indexOf("m")] = null;
    values[SCHEMA.indexOf("w")] = null;
    return Row.of(values);
  }

  private static String duckReader(OutputFormat format, Path file) {
    String columns =
        SCHEMA.columns().stream()
            .map(column -> "'" + column.name() + "': '" + column.type() + "'")
            .collect(Collectors.joining(", ", "columns = {", "}"));
    return switch (format) {
      case CSV ->
          "read_csv('%s', header = true, allow_quoted_nulls = false, %s)".formatted(file, columns);
      case JSONL -> "read_ndjson('%s', %s)".formatted(file, columns);
      case PARQUET -> "read_parquet('%s')".formatted(file);
    };
  }
}
