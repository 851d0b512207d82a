package dev.mayfly.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ordinary rows and numbers take shortcuts, which must agree with the way that others take. */
class PlainCsvTest {
  private static final List<String> LINE_ENDS = List.of("\n", "\r\n", "\r");

  /** None of them is a row, and most have just the marks of one, or of two. */
  private static final List<String> LOOKALIKES =
      List.of(
          "id,name,n",
          "ID,Name ,N",
          "#1,a comment,2",
          ",,",
          "1,too,many,2$3,too few",
          "1\ta tab,2",
          "1,two lines$2",
          "1,a return\r2",
          "1x,no number,2",
          "12345678901:,no number,2",
          "1:345678901,no number,2",
          "1,too large,2147483648",
          "1,far too large,1000000000000000");

  @ParameterizedTest
  @CsvSource({"1, 2, 999999", "2, 30, 999999", "3, 3000, 999999", "4, 30, 100", "5, 3000, 9001"})
  void oddRowsAnywhereAmongOrdinaryOnes(long seed, int oddOneIn, int drip) throws IOException {
    Random random = new Random(seed);
    String lineEnd = LINE_ENDS.get((int) (seed % 3));
    StringBuilder csv = new StringBuilder("id,name,n").append(lineEnd);
    List<Row> expected = new ArrayList<>();
    for (int row = 0; row < 6000; row++) {
      long id = random.nextLong() >>> random.nextInt(1, 64);
      Long n = random.nextInt(50) == 0 ? null : Long.valueOf(random.nextInt(-9, 1000));
      // In UTF-8 these end in a comma, a quote and a line feed, but for the high bit.
      String name = "¬¢Ê-#".repeat(1 + random.nextInt(3)).substring(random.nextInt(5));
      String spelled = name;
      switch (random.nextInt(oddOneIn) == 0 ? random.nextInt(8) : -1) {
        case 0 -> spelled = '"' + (name = "a,b" + lineEnd + name) + '"';
        case 1 -> spelled = name = "tab\tand 5\" " + name;
        case 2 -> spelled = name = "x".repeat(random.nextInt(1, 10_000));
        case 3 -> csv.append("id,name,n").append(lineEnd);
        case 4 -> csv.append(lineEnd);
        case 5 -> csv.append("1,too few").append(lineEnd);
        case 6 -> csv.append("1,too many").append(",".repeat(2 + random.nextInt(99)) + lineEnd);
        case 7 -> csv.append("1x,no number,2").append(lineEnd);
        default -> {}
      }
      csv.append(id + "," + spelled + "," + (n == null ? "" : n) + lineEnd);
      expected.add(Row.of(id, name, n));
    }
    MemoryTable table =
        new MemoryTable("id BIGINT, name VARCHAR, n BIGINT", "max_bad_records", "6000")
            .with("t.csv", csv.toString())
            .dripping(drip);

    assertThat(table.rows()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0, 8", "0, 16", "0, 18", "1, 7", "1, 16"})
  void oneOddLineAmongBatchesOfEvenRows(int ending, int mostDigits) throws IOException {
    Random random = new Random(mostDigits);
    String lineEnd = LINE_ENDS.get(ending);
    for (String odd : LOOKALIKES) {
      StringBuilder csv = new StringBuilder("id,name,n").append(lineEnd);
      List<Row> expected = new ArrayList<>();
      int oddAt = random.nextInt(5000);
      for (int row = 0; row < 5000; row++) {
        long id = random.nextLong(Math.powExact(10L, random.nextInt(1, mostDigits + 1)));
        int n = random.nextInt() >>> random.nextInt(1, 32);
        String name = "z".repeat(random.nextInt(1, 40));
        csv.append(row == oddAt ? odd.replace("$", lineEnd) + lineEnd : "");
        csv.append(id + "," + name + "," + n + lineEnd);
        expected.add(Row.of(id, name, n));
      }
      MemoryTable table =
          new MemoryTable(
                  "id BIGINT, name VARCHAR, n INTEGER", "max_bad_records", "2", "comment", "#")
              .with("t.csv", csv.toString());

      assertThat(table.rows()).as(odd).isEqualTo(expected);
    }
  }

  @Test
  void aLastLineMayLackManyFields() throws IOException {
    StringBuilder columns = new StringBuilder("c0 BIGINT");
    for (int column = 1; column < 9000; column++) {
      columns.append(", c" + column + " BIGINT");
    }
    MemoryTable table =
        new MemoryTable(columns.toString(), "header", "false", "missing_columns", "null")
            .with("t.csv", "1,2\n");

    assertThat(table.rows()).singleElement().returns(2L, row -> row.get(1));
  }

  @Test
  void numbersOfEveryLengthAndScaleAreSpelledAsTheJdkDoes() throws IOException {
    Random random = new Random(1);
    for (int scale = 0; scale <= 18; scale++) {
      List<Row> rows = new ArrayList<>();
      StringBuilder expected = new StringBuilder("n\n");
      for (int index = 0; index < 2000; index++) {
        long value =
            index < 19 * 3
                ? BigInteger.TEN.pow(index / 3).longValue() + index % 3 - 1
                : random.nextLong() >> random.nextInt(64);
        BigDecimal number = BigDecimal.valueOf(value, scale);
        rows.add(Row.of(number));
        expected.append(number.toPlainString()).append('\n');
      }
      Schema schema = Schema.parse("n DECIMAL(38," + scale + ")");

      assertThat(new String(MemoryTable.write(OutputFormat.CSV, schema, rows), UTF_8))
          .isEqualTo(expected.toString());
    }
  }
}
