package dev.mayfly.benchmarks.pool;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Clicks with 100 columns and text keys, which compress about as well as ClickBench's real page
 * views. Most columns describe a visit, and so repeat over its clicks.
 */
final class WideRows {
  static final int BLOCKS = 272;
  static final int USERS_PER_BLOCK = 512;

  /** A value is a {@code Long} or a {@code String} that JSON need not escape. */
  record Column(String name, boolean isText, Function<Row, Object> value) {}

  /** Each source of chance gives a row's columns their values in turn. */
  record Row(Click click, SplittableRandom ofVisit, SplittableRandom ofClick) {}

  private static final Clicks CLICKS = new Clicks(Dimension.TEXT_BILLING.rows());
  private static final List<String> WORDS = words();
  private static final List<String> TOPICS =
      List.of("browser", "device", "screen", "page", "campaign", "network", "search", "session");

  static final List<Column> COLUMNS = columns();

  static final String DECLARED =
      COLUMNS.stream()
          .map(column -> column.name() + (column.isText() ? " VARCHAR" : " BIGINT"))
          .collect(Collectors.joining(", "));

  private WideRows() {}

  /** A block's clicks, whose users are numbered across the pool. */
  static List<Click> clicks(int block) {
    List<Click> pooled = CLICKS.pooled(block);
    int perUser = Clicks.BLOCK_ROWS / USERS_PER_BLOCK;
    return IntStream.range(0, pooled.size())
        .mapToObj(
            row ->
                pooled
                    .get(row)
                    .by(pooled.get(row).account(), block * USERS_PER_BLOCK + row / perUser))
        .toList();
  }

  /** The values of a block's rows, with blanks for a {@link Tag}. */
  static Stream<List<Object>> values(int block) {
    SplittableRandom ofClick = new SplittableRandom(block);
    return clicks(block).stream()
        .map(click -> new Row(click, new SplittableRandom(click.user()).split(), ofClick))
        .map(row -> COLUMNS.stream().map(column -> column.value().apply(row)).toList());
  }

  /**
   * The columns that the main query reads lie far apart, so that Parquet can't serve them as one
   * range. Each key follows a random number, or deflate's longest match could end inside a tag.
   */
  private static List<Column> columns() {
    List<Column> columns = new ArrayList<>();
    for (int i = 0; i < 94; i++) {
      columns.add(filler(TOPICS.get(i % TOPICS.size()), i));
    }
    columns.add(2, new Column("ts", false, row -> row.click().ts()));
    columns.add(3, new Column("user_id", true, row -> userKey(row.click())));
    columns.add(20, new Column("url", true, row -> row.click().url()));
    columns.add(41, new Column("account_id", true, row -> accountKey(row.click())));
    columns.add(73, new Column("bytes", false, row -> (long) row.click().bytes()));
    columns.add(41, new Column("duration_ms", false, row -> (long) row.click().durationMs()));
    return List.copyOf(columns);
  }

  private static Column filler(String topic, int number) {
    Function<String, String> name = kind -> topic + "_" + kind + "_" + number;
    return switch (number % 19) {
      case 0 -> new Column(name.apply("title"), true, row -> phrase(row.ofClick(), 3));
      case 1, 9, 14 -> new Column(name.apply("name"), true, row -> phrase(row.ofVisit(), 1));
      case 5 -> new Column(name.apply("hash"), false, row -> row.ofVisit().nextLong() >>> 1);
      case 7 -> new Column(name.apply("time"), false, row -> skewed(row.ofClick(), 2_000));
      case 3, 11, 16, 18 ->
          new Column(name.apply("code"), false, row -> skewed(row.ofVisit(), 300));
      default ->
          new Column(name.apply("flag"), false, row -> row.ofVisit().nextInt(20) == 0 ? 1L : 0L);
    };
  }

  private static String userKey(Click click) {
    return "user" + Tag.BLANKS + HexFormat.of().toHexDigits(click.user() * 0x9E3779B9);
  }

  private static String accountKey(Click click) {
    return click.shiftsAccount()
        ? TextKeys.withMiddle(click.account(), Tag.ACCOUNT_BLANKS)
        : TextKeys.of(click.account());
  }

  private static long skewed(SplittableRandom random, int limit) {
    return (long) StrictMath.pow(limit, random.nextDouble()) - 1;
  }

  private static String phrase(SplittableRandom random, int length) {
    return Stream.generate(() -> WORDS.get((int) skewed(random, WORDS.size())))
        .limit(length)
        .collect(Collectors.joining(" "));
  }

  private static List<String> words() {
    SplittableRandom random = new SplittableRandom(1);
    return Stream.generate(
            () ->
                random
                    .ints(random.nextInt(4, 14), 'a', 'z' + 1)
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining()))
        .limit(200)
        .toList();
  }
}
