package dev.mayfly.benchmarks.pool;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The CSV tables that clicks are joined with. Each has a row for every id from 0. */
public enum Dimension implements Table {
  BILLING(1_000_000),
  LARGE_BILLING(50_000_000),
  /** Its accounts are text. */
  TEXT_BILLING(1_000_000),
  /** A cohort is 50 users in a row. */
  COHORTS(Click.USERS / 50),
  SIZES(Click.MOST_BYTES),
  SPEEDS(Click.LONGEST_MS);

  public static final List<String> PLANS = List.of("free", "pro", "team", "enterprise");
  public static final List<String> REGIONS = List.of("us-east", "us-west", "eu", "apac");

  /** What the tables other than billing call their rows. */
  public static final List<String> GRADES = List.of("bronze", "silver", "gold", "platinum");

  private static final int FILE_ROWS = 1_000_000;
  private static final Map<Dimension, List<byte[]>> MADE = new ConcurrentHashMap<>();

  private final int rows;

  Dimension(int rows) {
    this.rows = rows;
  }

  static Optional<Table> at(String folder) {
    return Stream.<Table>of(values()).filter(table -> table.folder().equals(folder)).findFirst();
  }

  /** An index into {@link #PLANS}, or into {@link #GRADES}. */
  public static int plan(int id) {
    return (id * 0x9E3779B9) >>> 30;
  }

  public static int region(int account) {
    return (account * 0x85EBCA6B) >>> 30;
  }

  /** In ten-thousandths. */
  public static int rate(int account) {
    return (int) (1 + account * 7_919L % 9_999);
  }

  public int rows() {
    return rows;
  }

  /** How its files write an id. */
  public String keyOf(int id) {
    return this == TEXT_BILLING ? TextKeys.of(id) : Integer.toString(id);
  }

  public int idOf(String key) {
    return this == TEXT_BILLING ? TextKeys.account(key) : Integer.parseInt(key);
  }

  /** Its name in queries. */
  public String table() {
    return isBilling() ? "billing" : name().toLowerCase(Locale.ROOT);
  }

  /** As {@code CREATE EXTERNAL TABLE} lists them. */
  public String columns() {
    return switch (this) {
      case BILLING, LARGE_BILLING ->
          "account_id BIGINT, plan VARCHAR, region VARCHAR, rate DECIMAL(8,4)";
      case TEXT_BILLING -> BILLING.columns().replace("BIGINT", "VARCHAR");
      case COHORTS -> "cohort_id BIGINT, cohort VARCHAR";
      case SIZES -> "bytes BIGINT, size_class VARCHAR";
      case SPEEDS -> "duration_ms BIGINT, speed VARCHAR";
    };
  }

  @Override
  public String folder() {
    return PREFIX + name().toLowerCase(Locale.ROOT) + "/";
  }

  @Override
  public String extension() {
    return "csv";
  }

  @Override
  public int files() {
    return Math.ceilDiv(rows, FILE_ROWS);
  }

  @Override
  public long size(int file) {
    return text(file).length;
  }

  @Override
  public void send(int file, long from, long to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException {
    Table.writeRange(text(file), from, to, scratch, out);
  }

  private boolean isBilling() {
    return this == BILLING || this == LARGE_BILLING || this == TEXT_BILLING;
  }

  private byte[] text(int file) {
    return MADE.computeIfAbsent(
            this, _ -> IntStream.range(0, files()).parallel().mapToObj(this::render).toList())
        .get(file);
  }

  private byte[] render(int file) {
    StringBuilder csv = new StringBuilder(columns().replaceAll(" [A-Z]+(\\(.*?\\))?| ", "") + "\n");
    for (int id = file * FILE_ROWS; id < Math.min(rows, (file + 1) * FILE_ROWS); id++) {
      csv.append(keyOf(id)).append(',').append((isBilling() ? PLANS : GRADES).get(plan(id)));
      if (isBilling()) {
        csv.append(',').append(REGIONS.get(region(id))).append(",0.");
        csv.append(Integer.toString(10_000 + rate(id)), 1, 5);
      }
      csv.append('\n');
    }
    return csv.toString().getBytes(US_ASCII);
  }
}
