package dev.mayfly.benchmarks.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Seeded CSV files: a week of clicks whose accounts follow Zipf 1.1, and a rate for each account.
 */
public final class Clickstream {
  public static final int DAYS = 7;
  static final long DAY_MS = 86_400_000;
  static final long FIRST_DAY = 20_454;

  /** A row of clicks is at least this long on average, with any number of accounts. */
  public static final int ROW_BYTES = 72;

  private static final String[] PLANS = {"free", "pro", "team", "enterprise"};
  private static final String[] REGIONS = {"us-east", "us-west", "eu", "apac"};

  private final long seed;
  private final double[] cumulative;

  public Clickstream(long seed, int accounts) {
    this.seed = seed;
    cumulative = new double[accounts];
    Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, -1.1));
    Arrays.parallelPrefix(cumulative, Double::sum);
  }

  /** The one billing file. */
  public byte[] billing() {
    SplittableRandom random = new SplittableRandom(seed);
    StringBuilder csv = new StringBuilder("account_id,plan,region,rate\n");
    for (int account = 1; account <= cumulative.length; account++) {
      csv.append(account).append(',').append(PLANS[random.nextInt(4)]).append(',');
      csv.append(REGIONS[random.nextInt(4)]).append(',');
      csv.append(BigDecimal.valueOf(random.nextInt(1, 10_000), 4).toPlainString()).append('\n');
    }
    return csv.toString().getBytes(US_ASCII);
  }

  /** One file of clicks. Thread-safe. */
  public byte[] clicks(int file, int rows) {
    return clicks(file, rows, 0, DAYS);
  }

  /** The same for one day of the week, counted from 0. */
  public byte[] clicksOfDay(int day, int rows) {
    return clicks(day, rows, day, 1);
  }

  public static LocalDate date(int day) {
    return LocalDate.ofEpochDay(FIRST_DAY + day);
  }

  private byte[] clicks(int file, int rows, int fromDay, int days) {
    SplittableRandom random = new SplittableRandom(seed * 1_000_003 + file + 1).split();
    StringBuilder csv =
        new StringBuilder(rows * 80).append("ts,account_id,user_id,url,bytes,duration_ms\n");
    for (int row = 0; row < rows; row++) {
      int found =
          Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
      csv.append((FIRST_DAY + fromDay) * DAY_MS + random.nextLong(days * DAY_MS)).append(',');
      csv.append(found < 0 ? -found : found + 1).append(',').append(random.nextInt(1, 50_000_000));
      csv.append(",https://shop.example/c/").append(random.nextInt(1000));
      csv.append("/item/").append(random.nextInt(100_000)).append(',');
      csv.append(random.nextInt(200, 200_000))
          .append(',')
          .append(random.nextInt(1, 5000))
          .append('\n');
    }
    return csv.toString().getBytes(US_ASCII);
  }
}
