package dev.mayfly.sql.reference;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Small tables with every type, nulls, a hot key and text from all of Unicode. */
public final class RandomTables {
  public static final String COLUMNS =
      "k INTEGER, n BIGINT, d DECIMAL(9,2), f DOUBLE, s VARCHAR, b BOOLEAN, day DATE, at_time"
          + " TIMESTAMP";

  public static final List<String> TEXTS =
      List.of(
          "", " ", "a", "A", "a ", " ab", "abc", "a,b", "a\"b", "a\nb", "é", "Éa", "日本", "日本語a",
          "😀", "a😀b", "\uFF5E", "a%", "_", "Жук");

  private RandomTables() {}

  /** The tables t, u and v, and the empty e. */
  public static List<TestTable> of(long seed) {
    Random random = new Random(seed);
    return List.of(
        table("t", 40, random),
        table("u", 17, random),
        table("v", 5, random),
        table("e", 0, random));
  }

  public static TestTable table(String name, int rows, Random random) {
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < rows; row++) {
      LocalDateTime time =
          LocalDate.of(random.nextInt(4) == 0 ? 1969 : 2023, 12, 27)
              .atStartOfDay()
              .plusDays(random.nextInt(70));
      Stream<Object> values =
          Stream.of(
              random.nextInt(3) == 0 ? 1 : random.nextInt(-2, 8),
              random.nextLong(-3, 12),
              BigDecimal.valueOf(25L * random.nextInt(-8, 20), 2),
              random.nextInt(-6, 14) / 4.0,
              TEXTS.get(random.nextInt(TEXTS.size())),
              random.nextBoolean(),
              time.toLocalDate(),
              time.plusNanos(random.nextInt(3) == 0 ? 0 : 1000 * random.nextLong(86_400_000_000L))
                  .format(DateTimeFormatter.ISO_DATE_TIME));
      csv.append(TestTable.line(values.map(value -> random.nextInt(7) == 0 ? null : value)));
    }
    return new TestTable(name, COLUMNS, csv.toString());
  }
}
