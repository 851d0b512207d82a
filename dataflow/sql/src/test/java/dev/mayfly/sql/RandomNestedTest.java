package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * DuckDB writes nested files, runs the same queries, and reads the Parquet that Mayfly publishes.
 */
final class RandomNestedTest {
  private static final int QUERIES = Integer.getInteger("mayfly.nested.queries", 96);
  private static final String COLUMNS =
      "id INT, k INT, nums INT[], tags VARCHAR[], grid INT[][], attrs MAP(VARCHAR, INT), best"
          + " STRUCT(sku VARCHAR, n INT), items STRUCT(sku VARCHAR, n INT)[], device STRUCT(os"
          + " VARCHAR, screen STRUCT(w INT), sizes INT[])";

  @TempDir Path folder;
  private final Random random = new Random(5);

  private String json(Type type) {
    if (random.nextInt(7) == 0) {
      return "null";
    }
    return switch (type.kind()) {
      case VARCHAR ->
          '"' + List.of("", "a", "ios", "é\\u0001", "10", "9").get(random.nextInt(6)) + '"';
      case ARRAY ->
          Stream.generate(() -> json(type.field(0)))
              .limit(random.nextInt(4))
              .collect(Collectors.joining(",", "[", "]"));
      case MAP ->
          object(
              Stream.of("10", "a", "ios")
                  .filter(_ -> random.nextBoolean())
                  .map(key -> new Schema.Column(key, type.field(1))));
      case ROW -> object(type.fields().stream());
      default -> String.valueOf(List.of(-300, -1, 0, 9, 10, 256).get(random.nextInt(6)));
    };
  }

  private String object(Stream<Schema.Column> fields) {
    return fields
        .map(field -> '"' + field.name() + "\":" + json(field.type()))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static Plan compile(String location, String query) throws IOException {
    return Sql.compile(
        "CREATE EXTERNAL TABLE t (%s) LOCATION '%s'; %s".formatted(COLUMNS, location, query));
  }

  @Test
  void agreesWithDuckDbThroughKillsAndResumes() throws Exception {
    Schema schema = compile("t", "SELECT * FROM t").schema();
    Path lines =
        Files.write(
            folder.resolve("t.jsonl"),
            IntStream.range(0, 2500)
                .mapToObj(
                    id ->
                        "{\"id\":"
                            + id
                            + ","
                            + object(schema.columns().stream().skip(1)).substring(1))
                .toList());
    try (DuckDb duck = new DuckDb(List.of())) {
      duck.execute(
          "CREATE TABLE t (%s); COPY t FROM '%s'; COPY t TO '%s/t.parquet' (ROW_GROUP_SIZE 2048)"
              .formatted(COLUMNS, lines, folder));
      for (String macro : RandomNested.MACROS) {
        duck.execute("CREATE MACRO " + macro);
      }
      JobTester tester =
          new JobTester().put("jsonl/", lines).put("parquet/", folder.resolve("t.parquet"));
      int resumes = 0;
      int kills = 0;
      for (int seed = 0; seed < QUERIES; seed++) {
        RandomNested query = new RandomNested(seed);
        boolean isText = seed % 5 == 0;
        try {
          Plan plan = compile(isText ? "jsonl/" : "parquet/", query.ours());
          JobOutput output =
              tester
                  .withFaults(seed)
                  .run(
                      new Output(
                          plan, "parquet", Map.of(), new Tuning(isText ? 200_000 : 12_000, 3)));
          assertSame(duck, query.theirs(), output);
          resumes += output.faults().resumes();
          kills += output.faults().kills();
        } catch (Exception | AssertionError e) {
          throw new AssertionError("Seed " + seed + ": " + query.ours() + "\n" + e.getMessage(), e);
        }
      }
      assertThat(Math.min(resumes, kills)).isGreaterThan(QUERIES / 4);
    }
  }

  private void assertSame(DuckDb duck, String query, JobOutput output) throws Exception {
    String asText = "SELECT COLUMNS(*)::VARCHAR FROM ";
    List<List<Object>> rows = new ArrayList<>();
    for (JobOutput.DataFile file : output.files()) {
      Path copy = Files.write(Files.createTempFile(folder, "out", ".parquet"), file.bytes());
      rows.addAll(duck.query(asText + "'" + copy + "'"));
      Files.delete(copy);
    }
    assertThat(rows.stream().map(List::toString).sorted())
        .containsExactlyElementsOf(
            duck.query(asText + "(" + query + ")").stream().map(List::toString).sorted().toList());
  }
}
