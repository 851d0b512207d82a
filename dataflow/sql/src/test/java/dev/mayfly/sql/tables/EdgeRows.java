package dev.mayfly.sql.tables;

import dev.mayfly.api.data.Binary;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/** Rows of every plain type, with the values at which bounds and partitions go wrong. */
final class EdgeRows {
  static final Schema COLUMNS =
      Schema.parse(
          "id INTEGER, flag BOOLEAN, i INTEGER, l BIGINT, x DOUBLE, small DECIMAL(7,2), medium"
              + " DECIMAL(15,3), wide DECIMAL(25,4), s VARCHAR, d DATE, ts TIMESTAMP, r REAL, b"
              + " VARBINARY, u UUID, clock TIME, tz TIMESTAMP WITH TIME ZONE");

  /** Every transform, of every type that it takes. */
  static final List<List<String>> PARTITIONINGS =
      List.of(
          List.of("flag", "year(ts)"),
          List.of("i", "year(d)"),
          List.of("l", "month(ts)"),
          List.of("x", "month(d)"),
          List.of("small", "day(ts)"),
          List.of("wide", "day(d)"),
          List.of("s", "hour(ts)"),
          List.of("d", "bucket(s, 5)"),
          List.of("ts", "bucket(i, 4)"),
          List.of("truncate(i, 8)", "bucket(l, 3)", "bucket(d, 3)"),
          List.of("truncate(l, 16)", "bucket(ts, 4)"),
          List.of("truncate(s, 2)", "bucket(wide, 4)"),
          List.of("truncate(wide, 50)", "truncate(medium, 7)"),
          List.of("r", "day(tz)", "bucket(u, 4)"),
          List.of("b", "hour(tz)", "bucket(clock, 3)"),
          List.of("clock", "bucket(b, 3)"),
          List.of("tz", "truncate(b, 2)"));

  private static final String LAST = Character.toString(Character.MAX_CODE_POINT);

  /** For each column after the first. */
  static final List<List<?>> VALUES =
      List.of(
          List.of(true, false),
          List.of(Integer.MIN_VALUE, Integer.MIN_VALUE + 3, -9, -1, 0, 8, 34, Integer.MAX_VALUE),
          List.of(Long.MIN_VALUE, -17L, -1L, 0L, 34L, 1L << 40, Long.MAX_VALUE),
          List.of(
              Double.NEGATIVE_INFINITY, -1.5, -0.0, 0.0, 2.5, Double.POSITIVE_INFINITY, Double.NaN),
          parsed(BigDecimal::new, "-99999.99 -0.01 0.00 1.28 14.20 99999.99"),
          parsed(BigDecimal::new, "-99999999999.999 -0.129 0.000 2.500 999999999999.999"),
          parsed(
              BigDecimal::new,
              "-99999999999999999999.9999 -0.0001 0.0000 14.2000 922337203685477.5808"
                  + " 999999999999999999999.9999"),
          List.of(
              "",
              "a",
              "iceberg",
              "a: b%3A+/é",
              "sixteen letters.",
              "sixteen letters. And more",
              "z".repeat(300),
              "\uFFFD",
              "\uD7FF".repeat(17),
              "😀".repeat(70),
              LAST.repeat(17)),
          parsed(
              LocalDate::parse,
              "0001-01-01 1968-12-31 1969-12-31 1970-01-01 2017-11-16 9999-12-31"),
          parsed(
              LocalDateTime::parse,
              "0001-01-01T00:00 1969-12-31T00:00 1969-12-31T23:59:59.999999 1970-01-01T00:00"
                  + " 1970-01-01T00:00:00.000001 2026-03-08T02:30 2026-12-31T23:59:59.999999"
                  + " 2027-01-01T00:00"),
          List.of(Float.NEGATIVE_INFINITY, -1.5f, -0f, 0f, 0.1f, Float.MAX_VALUE, Float.NaN),
          parsed(
              hex -> Binary.of(HexFormat.of().parseHex(hex)),
              " 00 7f80ff 80 c3 " + "01ff".repeat(9) + " " + "ff".repeat(300)),
          List.of(new UUID(0, 0), new UUID(1, -1), new UUID(Long.MIN_VALUE, 1), new UUID(-1, 5)),
          parsed(LocalTime::parse, "00:00 00:00:00.000001 12:30 23:59:59.999999"),
          parsed(
              ZonedDateTime::parse,
              "1969-12-31T23:59:59.999999Z 1970-01-01T00:00Z 2026-12-31T23:30Z 2027-01-01T00:00Z"));

  private EdgeRows() {}

  private static List<?> parsed(Function<String, ?> parser, String values) {
    return Stream.of(values.split(" ")).map(parser).toList();
  }

  /** Nested columns, with a null and an empty value at each level, between two plain ones. */
  static Plan.Values nested() {
    Type device =
        Type.parse("ROW(os VARCHAR, \"seen on\" ARRAY(DATE), apps MAP(VARCHAR, INTEGER))");
    Schema columns =
        Schema.of(
            new Schema.Column("id", Type.INTEGER),
            new Schema.Column("prices", Type.array(Type.decimal(25, 4))),
            new Schema.Column("devices", Type.map(Type.VARCHAR, device)),
            new Schema.Column("device", device),
            new Schema.Column("a name", Type.VARCHAR));
    Row phone = Row.of("android", Arrays.asList(LocalDate.EPOCH, null), Map.of("mail", 1));
    return new Plan.Values(
        columns,
        List.of(
            Row.of(
                1, Arrays.asList(new BigDecimal("-1.5"), null), Map.of("phone", phone), phone, "a"),
            Row.of(
                2,
                List.of(),
                Collections.singletonMap("none", null),
                Row.of(null, null, null),
                "b"),
            Row.of(3, null, Map.of(), Row.of("", List.of(), Map.of()), "b"),
            // pyiceberg 0.11 would turn a null map of rows into an empty one.
            Row.of(4, null, Map.of(), null, null)));
  }

  /** As few rows as hold every value of each column, and a null. */
  static Plan.Values eachValue() {
    List<Row> rows = new ArrayList<>();
    for (int id = 0; id <= VALUES.stream().mapToInt(List::size).max().orElseThrow(); id++) {
      List<Object> row = new ArrayList<>(List.of(id));
      for (List<?> choices : VALUES) {
        row.add(id < choices.size() ? choices.get(id) : null);
      }
      rows.add(Row.of(row.toArray()));
    }
    return new Plan.Values(COLUMNS, rows);
  }

  /** The ids repeat after 50 rows, since pyiceberg plans a scan for each different value. */
  static Plan.Values random(long seed, int count) {
    Random random = new Random(seed);
    List<Row> rows = new ArrayList<>();
    for (int id = 0; id < count; id++) {
      List<Object> row = new ArrayList<>(List.of(id % 50));
      VALUES.forEach(
          choices ->
              row.add(random.nextInt(8) == 0 ? null : choices.get(random.nextInt(choices.size()))));
      rows.add(Row.of(row.toArray()));
    }
    return new Plan.Values(COLUMNS, rows);
  }
}
