package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.sql.reference.Tpch;
import dev.mayfly.testkit.JobOutput;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** All of TPC-H against DuckDB, with restores and splits. */
final class TpchTest {
  private static Engines engines;
  private static int resumes;
  private static int splits;

  @BeforeAll
  static void load() throws Exception {
    engines = new Engines(Tpch.tables(0.01));
  }

  @AfterAll
  static void faultsFired() throws Exception {
    engines.close();
    assertThat(resumes).isPositive();
    assertThat(splits).isPositive();
  }

  static IntStream numbers() {
    return IntStream.rangeClosed(1, Tpch.QUERIES);
  }

  @ParameterizedTest
  @MethodSource("numbers")
  void agreesWithDuckDb(int number) throws Exception {
    JobOutput output =
        engines.assertAgree(Tpch.query(number), true, new Tuning(2 << 20, 3), number);
    assertThat(output.rows()).isPositive();
    resumes += output.faults().resumes();
    splits += output.faults().splits();
  }
}
