package dev.mayfly.benchmarks.fullsize;

import static dev.mayfly.benchmarks.pool.Dimension.GRADES;
import static dev.mayfly.benchmarks.pool.Dimension.PLANS;
import static dev.mayfly.benchmarks.pool.Dimension.REGIONS;
import static dev.mayfly.benchmarks.pool.Dimension.plan;
import static dev.mayfly.benchmarks.pool.Dimension.rate;
import static dev.mayfly.benchmarks.pool.Dimension.region;

import dev.mayfly.benchmarks.pool.Click;
import dev.mayfly.benchmarks.pool.ClickTable;
import dev.mayfly.benchmarks.pool.Dimension;
import dev.mayfly.benchmarks.pool.Table;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A query, and the same grouping in plain Java. Every result has its keys and then {@code clicks},
 * {@code bytes} and, after a join, {@code cost}.
 */
enum Shape {
  /** The main job. */
  NIGHTLY,
  /** An answer of 200 rows, with no join. */
  TINY,
  /** The main job with a filter on each side of its join. */
  FILTERED,
  /** Also counts the users of each group. */
  DISTINCT,
  /** A condition on both sides stops grouping below the join, and billing has 50 million rows. */
  LARGE_JOIN,

  /** The same join by users, whose keys have no skew. */
  EVEN_JOIN,
  /** Four joins, each on another key. */
  DIMENSIONS;

  /** What {@link #group} gives a row that the query leaves out. */
  static final int NONE = -1;

  private static final int TINY_GROUPS = 200;
  private static final int LEAST_FILTERED_MS = 2_500;

  /** 100, in ten-thousandths. */
  private static final long LEAST_COST = 1_000_000;

  /** The fewest bytes that name a user and a group, or an account and a size. */
  private static final int USER_BYTES = 4;

  private static final int JOINED_ROW_BYTES = 6;

  /** Those that it joins with these clicks. */
  List<Dimension> dimensions(ClickTable clicks) {
    return switch (this) {
      case TINY -> List.of();
      case NIGHTLY, FILTERED, DISTINCT, LARGE_JOIN, EVEN_JOIN -> List.of(clicks.billing());
      case DIMENSIONS ->
          List.of(clicks.billing(), Dimension.COHORTS, Dimension.SIZES, Dimension.SPEEDS);
    };
  }

  /** All that it reads. */
  List<Table> tables(ClickTable clicks) {
    return Stream.<Table>concat(Stream.of(clicks), dimensions(clicks).stream()).toList();
  }

  Dimension billing() {
    return this == LARGE_JOIN || this == EVEN_JOIN ? Dimension.LARGE_BILLING : Dimension.BILLING;
  }

  String sql(ClickTable clicks) {
    return declare("clicks", clicks.columns(), clicks.folder())
        + dimensions(clicks).stream()
            .map(table -> declare(table.table(), table.columns(), table.folder()))
            .collect(Collectors.joining())
        + query()
            .replace(
                "TOTALS", "count(*) AS clicks, sum(bytes) AS bytes, sum(bytes * rate) AS cost");
  }

  static String declare(String table, String columns, String folder) {
    return "CREATE EXTERNAL TABLE %s (%s) LOCATION '%s';\n".formatted(table, columns, folder);
  }

  private String query() {
    return switch (this) {
      case NIGHTLY ->
          """
          SELECT account_id, ts / 86400000 AS day, TOTALS
          FROM clicks JOIN billing USING (account_id) GROUP BY account_id, day;
          """;
      case TINY ->
          """
          SELECT duration_ms % 200 AS bucket, count(*) AS clicks, sum(bytes) AS bytes
          FROM clicks GROUP BY bucket;
          """;
      case FILTERED ->
          """
          SELECT account_id, ts / 86400000 AS day, TOTALS
          FROM clicks JOIN billing USING (account_id)
          WHERE duration_ms >= 2500 AND plan <> 'free' GROUP BY account_id, day;
          """;
      case DISTINCT ->
          """
          SELECT region, plan, TOTALS, count(DISTINCT user_id) AS users
          FROM clicks JOIN billing USING (account_id) GROUP BY region, plan;
          """;
      case LARGE_JOIN ->
          """
          SELECT region, plan, TOTALS FROM clicks JOIN billing USING (account_id)
          WHERE bytes * rate > 100 GROUP BY region, plan;
          """;
      case EVEN_JOIN ->
          LARGE_JOIN.query().replace("USING (account_id)", "ON user_id = billing.account_id");
      case DIMENSIONS ->
          """
          SELECT region, cohort, size_class, speed, TOTALS
          FROM clicks JOIN billing USING (account_id) JOIN cohorts ON user_id / 50 = cohort_id
          JOIN sizes USING (bytes) JOIN speeds USING (duration_ms)
          GROUP BY region, cohort, size_class, speed;
          """;
    };
  }

  /** Those of the clicks that it reads. */
  private Set<String> columns() {
    return switch (this) {
      case NIGHTLY -> Set.of("ts", "account_id", "bytes");
      case TINY -> Set.of("bytes", "duration_ms");
      case FILTERED -> Set.of("ts", "account_id", "bytes", "duration_ms");
      case DISTINCT -> Set.of("account_id", "user_id", "bytes");
      case LARGE_JOIN -> Set.of("account_id", "bytes");
      case EVEN_JOIN -> Set.of("user_id", "bytes");
      case DIMENSIONS -> Set.of("account_id", "user_id", "bytes", "duration_ms");
    };
  }

  boolean looksAtUsers() {
    return columns().contains("user_id");
  }

  int groups() {
    return switch (this) {
      case NIGHTLY, FILTERED -> Click.DAYS * billing().rows();
      case TINY -> TINY_GROUPS;
      case DISTINCT, LARGE_JOIN, EVEN_JOIN -> 4 * 4;
      case DIMENSIONS -> 4 * 4 * 4 * 4;
    };
  }

  /** The row of billing that a click is joined with. */
  int account(Click click) {
    return this == EVEN_JOIN ? click.user() : click.account();
  }

  /** The number of a click's group. */
  int group(Click click) {
    int account = account(click);
    return switch (this) {
      case NIGHTLY -> click.day() * billing().rows() + account;
      case TINY -> click.durationMs() % TINY_GROUPS;
      case FILTERED ->
          click.durationMs() >= LEAST_FILTERED_MS && plan(account) != 0
              ? NIGHTLY.group(click)
              : NONE;
      case DISTINCT -> 4 * region(account) + plan(account);
      case LARGE_JOIN, EVEN_JOIN ->
          (long) click.bytes() * rate(account) > LEAST_COST
              ? 4 * region(account) + plan(account)
              : NONE;
      case DIMENSIONS ->
          64 * region(account)
              + 16 * plan(click.user() / 50)
              + 4 * plan(click.bytes())
              + plan(click.durationMs());
    };
  }

  /** The number of the group that a row of the result claims to be. {@link #keys} confirms it. */
  int group(String[] row, Dimension accounts) {
    return switch (this) {
      case NIGHTLY, FILTERED ->
          (int) (Long.parseLong(row[1]) - Click.FIRST_DAY) * billing().rows()
              + accounts.idOf(row[0]);
      case TINY -> Integer.parseInt(row[0]);
      case DISTINCT, LARGE_JOIN, EVEN_JOIN -> 4 * REGIONS.indexOf(row[0]) + PLANS.indexOf(row[1]);
      case DIMENSIONS ->
          64 * REGIONS.indexOf(row[0])
              + 16 * GRADES.indexOf(row[1])
              + 4 * GRADES.indexOf(row[2])
              + GRADES.indexOf(row[3]);
    };
  }

  /** The start of a group's row in the result. */
  String keys(int group, Dimension accounts) {
    return switch (this) {
      case NIGHTLY, FILTERED ->
          accounts.keyOf(group % billing().rows())
              + ","
              + (Click.FIRST_DAY + group / billing().rows());
      case TINY -> Integer.toString(group);
      case DISTINCT, LARGE_JOIN, EVEN_JOIN -> REGIONS.get(group / 4) + "," + PLANS.get(group % 4);
      case DIMENSIONS ->
          String.join(
              ",",
              REGIONS.get(group / 64),
              GRADES.get(group / 16 % 4),
              GRADES.get(group / 4 % 4),
              GRADES.get(group % 4));
    };
  }

  /**
   * The bytes that must come down the workers' links together: the clicks, each small table once
   * for each worker that joins rows with it, and what no plan can keep out of the exchange. The
   * main job's ideal is its clicks alone.
   */
  double leastBytes(ClickTable clicks, int workers) {
    double joined = dimensions(clicks).stream().mapToLong(Dimension::bytes).sum();
    double rows = (double) clicks.rows();
    double besidesClicks =
        switch (this) {
          case NIGHTLY, TINY, FILTERED -> 0;
          case DIMENSIONS -> joined * workers;
          case LARGE_JOIN, EVEN_JOIN -> joined + rows * JOINED_ROW_BYTES;
          case DISTINCT -> {
            // A worker may send a list of the users that it met, or a bitmap for each group.
            double bitmaps = (double) groups() * Click.USERS / Byte.SIZE;
            yield (joined + Math.min(rows / workers * USER_BYTES, bitmaps)) * workers;
          }
        };
    return (double) clicks.bytesOf(columns()) + besidesClicks;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
