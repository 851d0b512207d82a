package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.tables.outside.OutsideTable;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Tables that Spark 4.1 replaced whole, moved with {@code rewrite_table_path}, or gave files with
 * {@code add_files}. The summaries of {@code refunds} were then edited to be like DuckDB's.
 */
class ReworkedOutsideTablesTest {
  private static final long CHARGES_AS_BIGINT = 883694311140996495L;
  private static final String VISITS = "visits_restored_for_disaster_recovery";

  private final SparkTables spark = new SparkTables();

  @BeforeEach
  void load() {
    spark.load("/spark-reworked.zip");
  }

  private String head(String table) throws IOException {
    return spark.keys("lake/d/" + table + "/", ".metadata.json").getLast();
  }

  private OutsideTable open(String table) throws IOException {
    return spark.at(head(table));
  }

  private void change(String table, String old, String changed) throws IOException {
    String text = new String(spark.store.get(head(table)), UTF_8);
    assertThat(text).contains(old);
    spark.store.put(head(table), text.replace(old, changed).getBytes(UTF_8));
  }

  private String answer(Plan table, String sum, String condition) throws IOException {
    String sql = "SELECT count(*) AS n, sum(%s) AS s FROM t WHERE %s".formatted(sum, condition);
    return spark.rows(SparkTables.query(sql, table)).getFirst().replaceAll("\"?[ns]\":|[{}]", "");
  }

  private static int filesRead(Plan table, String condition) throws IOException {
    Plan.Scan scan =
        Planner.scansOf(SparkTables.query("SELECT * FROM t WHERE " + condition, table)).getFirst();
    return scan.index().files(scan.conditions()).size();
  }

  @Test
  void anEarlierSnapshotIsFilteredByTheTypesThatItHad() throws IOException {
    Plan earlier = open("charges").scanVersion(CHARGES_AS_BIGINT);

    assertThat(answer(earlier, "amount", "amount > 1000")).isEqualTo("2,42500");
    assertThat(filesRead(earlier, "amount > 40000")).isZero();
    assertThat(filesRead(open("charges").scan(), "amount < -1e9")).isZero();
  }

  @Test
  void boundsOfAnotherTypePruneNothingAfterARollBackPastAReplace() throws IOException {
    change("charges", "628200209470503107,\"refs", CHARGES_AS_BIGINT + ",\"refs");
    change("charges", "628200209470503107,\"type", CHARGES_AS_BIGINT + ",\"type");
    change("charges", "snapshot-log", "unknown");

    assertThat(filesRead(open("charges").scan(), "amount > 1000")).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clicks   | id           | CAST(seen AS DATE) >= DATE '2027-01-05' | 2,6
          hits     | hour(seen)   | true                                    | 3,33
          invoices | cents        | true                                    | 3,750
          refunds  | cents        | true                                    | 4,1300
          signups  | hour(joined) | year(joined) > 2000                     | 2,26
          visits_restored_for_disaster_recovery | hits | true               | 8,380
          """)
  void theRowsAreThoseOfTheFiles(String table, String sum, String condition, String answer)
      throws IOException {
    assertThat(answer(open(table).scan(), sum, condition)).isEqualTo(answer);
  }

  @Test
  void aDeleteFileThatIsReallyCutOffIsRefused() throws IOException {
    String key = spark.keys("lake/d/" + VISITS + "/", "deletes.parquet").getFirst();
    byte[] whole = spark.store.get(key);
    spark.store.put(key, Arrays.copyOf(whole, whole.length - 1));

    assertThatThrownBy(() -> spark.rows(open(VISITS).scan())).hasMessageContainingAll(key, "cut");
  }

  @Test
  void aTotalThatDeleteFilesDoNotExplainIsRefused() throws IOException {
    change("refunds", "\"total-data-files\": \"2\"", "\"total-data-files\": \"3\"");

    assertThatThrownBy(() -> spark.rows(open("refunds").scan()))
        .hasMessageContainingAll("total-data-files is 3", "cut off");
  }
}
