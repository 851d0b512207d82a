package dev.mayfly.benchmarks.pool;

import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@link Events}. Each file is an hour, and its ids, times and users are those of the
 * file before plus a constant. One row in 100 is an event of the hour before, sent again a
 * millisecond later. A bot has a fifth of the rows, and so has one account. Any other user has
 * about three, in four hours.
 *
 * @param rows of each file
 */
public record Event(long file, int row, int rows) {
  public static final long HOUR_MS = 3_600_000;
  public static final long BOT = 0;

  /** In how many files a user may be. */
  public static final int USER_FILES = 4;

  public static final int MORE_COLUMNS = 91;

  private static final long FIRST_MS = Click.FIRST_DAY * Click.DAY_MS;
  private static final long SCATTER = 0x9E3779B97F4A7C15L;
  private static final int ONE_IN = 100;
  private static final List<String> SECTIONS = List.of("p", "c", "search", "cart", "help");
  private static final List<String> SOURCES = List.of("google", "mail", "direct", "ads");
  private static final List<String> COUNTRIES =
      List.of("US", "DE", "FR", "GB", "IN", "BR", "JP", "CA");
  private static final List<String> SYSTEMS =
      List.of(
          "Windows NT 10.0; Win64; x64",
          "Macintosh; Intel Mac OS X 10_15_7",
          "iPhone; CPU iPhone OS 17_5",
          "Linux; Android 14");

  private boolean isRepeat() {
    return row % ONE_IN == ONE_IN - 1;
  }

  private long firstFile() {
    return isRepeat() ? file - 1 : file;
  }

  private int firstRow() {
    return isRepeat() ? row - ONE_IN + 1 : row;
  }

  private int draw(int column, int bound) {
    return new SplittableRandom((long) firstRow() * 256 + column).nextInt(bound);
  }

  /** About as Zipf's law has it. */
  private int zipf(int column, int bound) {
    return (int) StrictMath.pow(bound, draw(column, 1 << 30) / (double) (1 << 30));
  }

  public long id() {
    return (firstFile() * rows + firstRow()) * SCATTER;
  }

  public long ts() {
    return FIRST_MS + (firstFile() + 1) * HOUR_MS + 3L * firstRow() + (isRepeat() ? 1 : 0);
  }

  public long user() {
    return draw(0, 5) == 0 ? BOT : (firstFile() + 2) * (rows / USER_FILES) + draw(1, rows);
  }

  public int account() {
    return draw(2, 5) == 0 ? 0 : zipf(3, Dimension.BILLING.rows());
  }

  public String url() {
    return "https://shop.example.com/"
        + SECTIONS.get(draw(4, SECTIONS.size()))
        + "/"
        + zipf(5, 2_000_000)
        + "?utm_source="
        + SOURCES.get(draw(6, SOURCES.size()));
  }

  public String agent() {
    return "Mozilla/5.0 ("
        + SYSTEMS.get(draw(7, SYSTEMS.size()))
        + ") Chrome/"
        + (100 + draw(8, 30));
  }

  public String country() {
    return COUNTRIES.get(draw(9, COUNTRIES.size()));
  }

  public int bytes() {
    return draw(10, 50_000);
  }

  public int durationMs() {
    return draw(11, 5_000);
  }

  /** A further column of a wide row. They are in turn a number, a text, and a text that is rare. */
  public @Nullable Object more(int column) {
    int seed = 16 + column;
    return switch (column % 3) {
      case 0 -> (long) draw(seed, (int) Math.pow(10, 1 + column % 5));
      case 1 -> "value-" + draw(seed, 100);
      default -> draw(seed, 10) == 0 ? "tag-" + draw(seed + MORE_COLUMNS, 100_000) : null;
    };
  }
}
