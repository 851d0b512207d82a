package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.pool.Dimension;
import dev.mayfly.benchmarks.pool.Events;
import dev.mayfly.benchmarks.pool.Table;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The heavy forms of the main job, over {@link Events}. {@link FormAnswers} checks them. */
enum Form {
  /** Totals of two tables together. */
  UNION(5.8e6, Set.of("url", "agent", "country", "bytes")),
  /** Keeps the accounts that have no clicks, while one has a fifth of them. */
  OUTER_JOIN(3.9e6, Set.of("account_id", "bytes", "duration_ms")),
  /** Cuts each user's clicks at gaps of half an hour, while a bot has a fifth of them. */
  SESSIONS(1.3e6, Set.of("user_id", "ts", "bytes")),
  /** Drops the events that were sent twice, from rows of 100 columns. */
  DUPLICATES(0.11e6, Set.of()),
  /** Three of them for each country. */
  DISTINCT_COUNTS(1.9e6, Set.of("country", "user_id", "account_id", "url")),
  /** One group for each four rows. */
  GROUPS(4.2e6, Set.of("user_id", "ts", "bytes")),
  /** Writes all rows into a table of seven partitions. */
  BY_DAY(0.65e6, Set.of()),
  /** Writes all rows in the order of their ids. */
  SORT(0.72e6, Set.of()),
  /**
   * Brings all rows together by their ids, to number the copies of each, and writes only totals.
   */
  EXCHANGE(1.0e6, Set.of());

  /** Stands in a statement for the name of the table that it makes. */
  static final String RESULT = "RESULT";

  private final double referenceRowsPerSecond;

  @SuppressWarnings("ImmutableEnumChecker") // It is from Set.of.
  private final Set<String> columns;

  /**
   * Describes a form.
   *
   * @param referenceRowsPerSecond of DuckDB 1.5.1, or 2.0.0 for the last, on one core of an AMD
   *     EPYC, from the same files to Parquet with zstd
   * @param columns those that it reads, or none for all
   */
  Form(double referenceRowsPerSecond, Set<String> columns) {
    this.referenceRowsPerSecond = referenceRowsPerSecond;
    this.columns = columns;
  }

  Events events(long bytesAsCsv) {
    return Events.sized(this == DUPLICATES, bytesAsCsv);
  }

  /** All that it reads. */
  List<Table> tables(Events events) {
    int half = events.files() / 2;
    return switch (this) {
      case UNION -> List.of(events.part(0, half), events.part(half, events.files()));
      case OUTER_JOIN -> List.of(events, Dimension.BILLING);
      default -> List.of(events);
    };
  }

  String sql(Events events) {
    List<Table> tables = tables(events);
    String second =
        switch (this) {
          case UNION -> Shape.declare("app", events.columns(), tables.get(1).folder());
          case OUTER_JOIN ->
              Shape.declare("billing", Dimension.BILLING.columns(), Dimension.BILLING.folder());
          default -> "";
        };
    return Shape.declare("clicks", events.columns(), tables.getFirst().folder())
        + second
        + query(events.columns().replaceAll(" [A-Z]+", ""));
  }

  private String query(String allColumns) {
    return switch (this) {
      case UNION ->
          """
          SELECT country, agent, count(*) AS clicks, sum(bytes) AS bytes, max(url) AS url
          FROM (SELECT * FROM clicks UNION ALL SELECT * FROM app) c GROUP BY country, agent
          """;
      case OUTER_JOIN ->
          """
          SELECT plan, count(*) AS n, count(c.account_id) AS clicks,
            sum(CASE WHEN plan = 'free' THEN duration_ms ELSE bytes END * rate) AS cost
          FROM billing b LEFT JOIN clicks c ON b.account_id = c.account_id GROUP BY plan
          """;
      case SESSIONS ->
          """
          SELECT user_id, s, min(ts) AS began, max(ts) AS ended, count(*) AS clicks,
            sum(bytes) AS bytes
          FROM (
            SELECT user_id, ts, bytes, sum(fresh) OVER (PARTITION BY user_id ORDER BY ts) AS s
            FROM (
              SELECT user_id, ts, bytes,
                CASE WHEN ts - lag(ts) OVER (PARTITION BY user_id ORDER BY ts) <= 1800000
                  THEN 0 ELSE 1 END AS fresh
              FROM clicks) a) b
          GROUP BY user_id, s
          """;
      case DUPLICATES ->
          "SELECT "
              + allColumns
              + " FROM (SELECT *, row_number() OVER (PARTITION BY event_id ORDER BY ts) AS n"
              + " FROM clicks) a WHERE n = 1";
      case DISTINCT_COUNTS ->
          """
          SELECT country, count(DISTINCT user_id) AS users, count(DISTINCT account_id) AS accounts,
            count(DISTINCT url) AS urls
          FROM clicks GROUP BY country
          """;
      case GROUPS ->
          """
          SELECT user_id, count(*) AS clicks, sum(bytes) AS bytes, max(ts) AS ended
          FROM clicks GROUP BY user_id
          """;
      case BY_DAY ->
          "CREATE TABLE "
              + RESULT
              + " WITH (partitioning = ARRAY['day']) AS SELECT *, ts / 3600000 % 7 AS day FROM"
              + " clicks";
      case SORT -> "SELECT * FROM clicks ORDER BY event_id";
      case EXCHANGE ->
          """
          SELECT country, count(*) AS clicks, sum(copy * bytes) AS bytes,
            sum(ts % 3600000 * length(url)) AS urls, sum(user_id % 256 * duration_ms) AS users,
            sum(account_id * length(agent)) AS accounts
          FROM (SELECT *, row_number() OVER (PARTITION BY event_id ORDER BY ts) AS copy FROM clicks) a
          GROUP BY country
          """;
    };
  }

  /** The bytes that must come down the links. Those of rows that must meet others count twice. */
  long leastBytes(Events events) {
    long read = columns.isEmpty() ? events.bytes() : events.bytesOf(columns);
    return this == UNION || this == OUTER_JOIN || this == DISTINCT_COUNTS || this == GROUPS
        ? read
        : 2 * read;
  }

  double referenceSeconds(Events events) {
    return (double) events.allRows() / referenceRowsPerSecond;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
