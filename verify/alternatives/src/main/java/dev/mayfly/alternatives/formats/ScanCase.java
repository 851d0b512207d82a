package dev.mayfly.alternatives.formats;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A query over one file, as the table {@code t}. Its result is one row of whole numbers. */
record ScanCase(String name, Path file, String columns, String query) {
  private static final String CLICKS =
      """
      SELECT 1767225600000 + i * 37 AS ts,
        floor(pow(1000000, pow(hash(i, 1) % 1000000 / 1e6, 1.5)))::BIGINT AS account_id,
        (hash(i, 2) % 50000000)::BIGINT AS user_id,
        md5((hash(i, 3) % 200000)::VARCHAR) AS session,
        'https://shop.example/c/' || hash(i, 4) % 1000 || '/item/' || hash(i, 5) % 100000 AS url,
        'https://search.example/?q=term+' || hash(i, 6) % 20000 AS referrer,
        'Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/'
          || 100 + hash(i, 7) % 40 || '.0.0.0 Safari/537.36' AS agent,
        ['US', 'DE', 'BR', 'IN', 'JP', 'FR', 'GB'][1 + (hash(i, 8) % 7)::INT] AS country,
        CASE WHEN hash(i, 9) % 3 = 0 THEN 'campaign-' || hash(i, 10) % 500 END AS campaign,
        ['view', 'click', 'scroll', 'add_to_cart'][1 + (hash(i, 11) % 4)::INT] AS event,
        '10.' || hash(i, 12) % 256 || '.' || hash(i, 13) % 256 || '.' || hash(i, 14) % 256 AS ip,
        (200 + hash(i, 15) % 200000)::BIGINT AS bytes,
        (hash(i, 16) % 5000)::BIGINT AS duration_ms,
        hash(i, 17) % 10000 / 100 AS scroll, hash(i, 18) % 2 = 0 AS mobile,
        TIMESTAMP '2027-01-04' + INTERVAL (i * 37) MILLISECOND AS seen,
        {'page': {'title': 'Item ' || hash(i, 5) % 100000, 'url': url}, 'width': 800 + i % 7 * 100,
         'tags': ['a' || i % 9, 'b' || i % 5]} AS props
      FROM range(ROWS) AS r(i)\
      """;
  private static final String COLUMNS =
      "ts BIGINT, account_id BIGINT, user_id BIGINT, session VARCHAR, url VARCHAR, country VARCHAR,"
          + " campaign VARCHAR, event VARCHAR, bytes BIGINT, props VARCHAR";
  private static final Map<String, String> QUERIES =
      Map.of(
          "sums",
          "SELECT sum(ts % 1000), sum(account_id), sum(bytes) FROM t",
          "one-sum",
          "SELECT sum(bytes) FROM t",
          "number-keys",
          grouped("account_id, ts / 86400000"),
          "few-strings",
          grouped("country, event, campaign"),
          "many-strings",
          grouped("session"),
          "filter",
          "SELECT count(*), sum(bytes) FROM t WHERE country = 'DE' AND event <> 'view'",
          "flat",
          "SELECT count(url) FROM t WHERE url >= 'https://shop.example/c/5'",
          "nested",
          "SELECT count(*) FROM t WHERE json_extract_string(props, '$.page.url') >="
              + " 'https://shop.example/c/5'");

  private static String grouped(String keys) {
    return "SELECT count(*), max(n), max(b) FROM (SELECT count(*) AS n, sum(bytes) AS b FROM t GROUP BY %s)"
        .formatted(keys);
  }

  /** Has DuckDB write clickstream of 17 fields into a folder, unless it is there. */
  static List<ScanCase> clickstream(Path folder, Statement duck) throws SQLException {
    List<ScanCase> cases = new ArrayList<>();
    for (String kind : List.of("jsonl", "jsonl.gz", "parquet")) {
      Path file = folder.resolve("clicks." + kind);
      if (!Files.exists(file)) {
        String rows = CLICKS.replace("ROWS", kind.equals("parquet") ? "4000000" : "500000");
        duck.execute("COPY (%s) TO '%s'".formatted(rows, file));
      }
      new TreeMap<>(QUERIES)
          .forEach(
              (name, query) -> cases.add(new ScanCase(kind + " " + name, file, COLUMNS, query)));
    }
    return cases;
  }

  String forMayfly() {
    return "CREATE EXTERNAL TABLE t (%s) LOCATION 't'; %s".formatted(columns, query);
  }

  /** The query as DuckDB runs it best: with the columns declared, and a struct read as one. */
  String forDuckDb(int copies) {
    List<String> files = Collections.nCopies(copies, "'" + file + "'");
    boolean parquet = file.toString().endsWith(".parquet");
    String source =
        parquet
            ? "read_parquet(%s)".formatted(files)
            : "read_json(%s, format = 'newline_delimited', columns = {%s})"
                .formatted(files, columns.replaceAll("(\\w+) (\\w+(\\(.*?\\))?)", "'$1': '$2'"));
    String text = query.replace(" / ", " // ");
    return "WITH t AS (FROM %s) %s"
        .formatted(
            source,
            parquet
                ? text.replaceAll("json_extract_string\\((\\w+), '\\$(.*?)'\\)", "$1$2")
                : text);
  }
}
