package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.testkit.JobTester;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Parquet stores a duration as a bare integer. Only Arrow's schema in the footer has its unit. */
final class DurationsTest {
  /** What pyarrow writes for {@code c: struct<a: int64, d: duration[s]>, d: duration[s]}. */
  private static final String SECONDS =
      """
      /////wABAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAAAwAAAABAAAAHz///8A
      AAESEAAAABQAAAAEAAAAAAAAAAEAAABkAAAAqv///wAAAACk////AAABDRgAAAAgAAAABAAAAAIAAABUAAAAFAAAAAEA
      AABjAAAABAAEAAQAAADU////AAABEhAAAAAYAAAABAAAAAAAAAABAAAAZAAGAAgABgAGAAAAAAAAABAAFAAIAAYABwAM
      AAAAEAAQAAAAAAABAhAAAAAcAAAABAAAAAAAAAABAAAAYQAAAAgADAAIAAcACAAAAAAAAAFAAAAA
      """;

  private static final String NANOSECONDS =
      """
      /////wABAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAAAwAAAABAAAAHz///8A
      AAESEAAAABQAAAAEAAAAAAAAAAEAAABkAAAAqv///wAAAwCk////AAABDRgAAAAgAAAABAAAAAIAAABUAAAAFAAAAAEA
      AABjAAAABAAEAAQAAADU////AAABEhAAAAAYAAAABAAAAAAAAAABAAAAZAAGAAgABgAGAAAAAAADABAAFAAIAAYABwAM
      AAAAEAAQAAAAAAABAhAAAAAcAAAABAAAAAAAAAABAAAAYQAAAAgADAAIAAcACAAAAAAAAAFAAAAA
      """;

  @TempDir Path folder;
  private final JobTester tester = new JobTester();

  @Test
  void durationsInTwoUnitsAreRefusedWhereTheyAreRead() throws Exception {
    put("a", SECONDS, "90");
    put("b", NANOSECONDS, "89500000000");

    assertThatThrownBy(() -> run("sum(d)"))
        .hasMessageContainingAll(
            "column d ", " seconds in t/a.parquet", "nanoseconds in t/b.parquet");
    assertThatThrownBy(() -> run("max(c->>'d')")).hasMessageContaining("column c.d ");
    // The statistics of the first file show that it has no such row, but in the wrong unit.
    assertThatThrownBy(() -> run("count(*)", "d > 60000000000")).hasMessageContaining("column d ");
    assertThat(run("max(c->>'a'), count(*)")).containsExactly("1,2");
  }

  @Test
  void aFileOfOnlyNullsOrWithNoKnownUnitAgreesWithAny() throws Exception {
    put("a", SECONDS, "90");
    put("b", SECONDS, "10");
    put("c", NANOSECONDS, "NULL");
    put("d", "bm90IGEgc2NoZW1h", "1");

    assertThat(run("sum(d)")).containsExactly("101");
  }

  @Test
  void aFileOfOnlyNullsAgreesWithAnyEvenWithNoStatistics() throws Exception {
    put("a", SECONDS, "90");
    tester.put("t/b.parquet", DriftingFilesTest.withoutStatistics(file(NANOSECONDS, "NULL")));
    assertThat(run("sum(d)")).containsExactly("90");

    tester.put("t/b.parquet", DriftingFilesTest.withoutStatistics(file(NANOSECONDS, "1")));
    assertThatThrownBy(() -> run("sum(d)")).hasMessageContaining("nanoseconds in t/b.parquet");
  }

  private void put(String name, String schema, String value) throws Exception {
    tester.put("t/" + name + ".parquet", file(schema, value));
  }

  private byte[] file(String schema, String value) throws Exception {
    Path file = folder.resolve("a");
    try (DuckDb duck = new DuckDb(List.of())) {
      duck.execute(
          "COPY (SELECT {'a': 1::BIGINT, 'd': %1$s::BIGINT} AS c, %1$s::BIGINT AS d) TO '%2$s' (FORMAT parquet, KV_METADATA {'ARROW:schema': '%3$s'})"
              .formatted(value, file, schema.replace("\n", "")));
    }
    return Files.readAllBytes(file);
  }

  private List<String> run(String items) throws Exception {
    return run(items, "true");
  }

  private List<String> run(String items, String condition) throws Exception {
    String script =
        "CREATE EXTERNAL TABLE t (c VARCHAR, d BIGINT) LOCATION 't'; SELECT "
            + items
            + " FROM t WHERE "
            + condition;
    return tester.run(new Output(Sql.compile(script), "csv")).sortedLines();
  }
}
