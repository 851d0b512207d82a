package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.Catalog.RowsTaken;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.operators.planner.Planner;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the planner says that a query takes from a total {@code t} and a table {@code s}. */
final class RowsTakenTest {
  private static final String TABLES =
      """
      CREATE EXTERNAL TABLE t (k BIGINT, v BIGINT) LOCATION 't/';
      CREATE EXTERNAL TABLE s (k BIGINT, v BIGINT) LOCATION 's/';
      """;

  private record Listener(Map<String, RowsTaken> heard) implements Catalog {
    @Override
    public List<InputFile> resolve(String location) {
      return List.of(new InputFile(location + "a.csv", 1000, "tag"));
    }

    @Override
    public void willScan(String location, Predicate<InputFile> inFolder, RowsTaken rows) {
      heard.put(location, rows);
    }

    @Override
    public InputStream read(InputFile file, long offset, long length) {
      throw new AssertionError("Planning reads no data");
    }

    @Override
    public int slots() {
      return 1;
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALL     | ALL     | SELECT * FROM t UNION ALL SELECT * FROM s
          ALL     | ALL     | SELECT * FROM s UNION SELECT * FROM t ORDER BY k
          ALL     | ALL     | SELECT k, sum(v) FROM (SELECT * FROM t UNION ALL SELECT * FROM s) GROUP BY k
          ALL     | UNKNOWN | SELECT t.*, s.v AS w FROM t LEFT JOIN s ON t.k = s.k
          CHANGED | SOME    | SELECT coalesce(t.k, s.k), t.v + s.v FROM t FULL JOIN s ON t.k = s.k
          ALL     | SOME    | SELECT * FROM t UNION ALL SELECT * FROM s WHERE k NOT IN (SELECT k FROM t)
          NO      | SOME    | SELECT * FROM s WHERE EXISTS (SELECT 1 FROM t)
          NO      | SOME    | SELECT * FROM s WHERE k >= (SELECT min(k) FROM t)
          NO      | SOME    | SELECT * FROM s WHERE v > 0 OR k IN (SELECT k FROM t)
          NO      | SOME    | SELECT * FROM s WHERE v > 0 OR k NOT IN (SELECT k FROM t)
          NO      | SOME    | SELECT * FROM s WHERE (SELECT count(*) FROM t WHERE t.k = s.k) <= 1
          NO      | SOME    | SELECT * FROM s WHERE v > (SELECT v FROM t WHERE t.k = s.k)
          NO      | SOME    | SELECT s.* FROM t JOIN s ON t.k = s.k
          NO      | ALL     | SELECT s.* FROM s LEFT JOIN t ON t.k = s.k
          NO      | SOME    | SELECT s.* FROM t LEFT JOIN s ON t.k = s.k
          UNKNOWN | UNKNOWN | SELECT t.k, s.v FROM t JOIN s ON t.k = s.k
          CHANGED | UNKNOWN | SELECT t.k, coalesce(s.v, t.v) FROM t LEFT JOIN s ON t.k = s.k
          CHANGED | CHANGED | SELECT k, max(v) FROM (SELECT * FROM t UNION ALL SELECT * FROM s) GROUP BY k
          CHANGED | UNKNOWN | SELECT t.k, s.v FROM t LEFT JOIN s ON t.k = s.k
          UNKNOWN | UNKNOWN | SELECT count(*) FROM t JOIN s ON t.k = s.k
          UNKNOWN | ALL     | SELECT *, (SELECT count(*) FROM t) AS n FROM s
          SOME    | ALL     | SELECT * FROM t WHERE k = 0 UNION ALL SELECT * FROM s
          SOME    | ALL     | (SELECT * FROM t LIMIT 1) UNION ALL SELECT * FROM s
          CHANGED | ALL     | SELECT k, 0 FROM t UNION ALL SELECT * FROM s
          SOME    | ALL     | SELECT max(k), max(v) FROM t UNION ALL SELECT * FROM s
          SOME    | NO      | SELECT * FROM t INTERSECT SELECT * FROM s
          SOME    | SOME    | SELECT * FROM (SELECT * FROM t UNION ALL SELECT * FROM s) QUALIFY row_number() OVER (PARTITION BY k) = 1
          """)
  void onlyWhatProvablyKeepsEveryRowIsSaidTo(String total, String other, String query)
      throws IOException {
    Listener catalog = new Listener(new HashMap<>());
    var _ = Planner.plan(new Output(Sql.compile(TABLES + query), "csv"), catalog);

    assertThat(List.of(catalog.heard().get("t/"), catalog.heard().get("s/")))
        .containsExactly(RowsTaken.valueOf(total + "_ROWS"), RowsTaken.valueOf(other + "_ROWS"));
  }
}
