package dev.mayfly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Installation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The command does the same for a user with only a token as for one with the bucket's keys. */
@Timeout(300)
class GatewaySqlIT {
  private static final String EVERY_TYPE =
      """
      SELECT *, ARRAY[ROW(b, t, r, d, nan, z, m, s, e, j, raw, bare, u, dt, early, far, clock, ts,
        twice, mean, late), NULL] AS nested, MAP(ARRAY[late, ts AT TIME ZONE 'UTC'], ARRAY[1, 2]) AS by_instant
      FROM (SELECT true b, TINYINT '7' t, SMALLINT '7' sm, 9007199254740993 l, REAL '0.1' r,
        REAL '3.4028235E38' big, 1e300 d, nan() nan, -infinity() inf, -0e0 z, 0.000000010 m,
        ' é",' || chr(10) s, '' e, 'null' word, JSON '{"a":[1]}' j, JSON '"x"' js, X'00ff' raw, X'' bare,
        UUID 'f79c3e09-677c-4bbd-a479-3f349cb785e7' u, DATE '2027-01-05' dt,
        DATE '0001-01-01' - INTERVAL '2' YEAR early, DATE '9999-12-31' + INTERVAL '1' DAY far,
        TIME '01:02:03.5' clock, TIMESTAMP '2027-01-05 01:02:03.25' ts,
        TIMESTAMP '2027-10-31 01:30 UTC' AT TIME ZONE 'Europe/Oslo' twice,
        TIMESTAMP '1800-01-01 12:00 America/New_York' mean,
        TIMESTAMP '9999-12-31 23:59:59 UTC' AT TIME ZONE 'Europe/Oslo' late,
        MAP(ARRAY[10, 2], ARRAY[2.50, NULL]) p, MAP(ARRAY['', 'null'], ARRAY[JSON '"x"', JSON 'null']) q,
        CAST(ROW(1, 'x') AS ROW(id bigint, "o s" varchar)) f, CAST(NULL AS array(date)) nothing)
      """;

  private static Shell mayfly;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    mayfly = new Shell(Installation.find().home().resolve("mayfly"), folder);
    mayfly.ok("up", "--schedulers=1", "--workers=2");
    mayfly.ok("user", "add", "ana", "--profile-dir", "ana");
    mayfly.ok("sql", "CREATE SCHEMA s AUTHORIZATION ana");
  }

  @AfterAll
  static void stop() throws Exception {
    mayfly.ok("down");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--format=csv", "--format=jsonl"})
  void rowsArePrintedAlike(String format) throws Exception {
    assertThat(mayfly.ok("sql", EVERY_TYPE, format, "--cluster=ana"))
        .isEqualTo(mayfly.ok("sql", EVERY_TYPE, format, "--dialect=trino"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--cluster=ana", "--dialect=trino"})
  void aNestedValueIsOneCellOnAScreen(String way) throws Exception {
    String query = "SELECT ARRAY[1.50, 2] AS a, MAP(ARRAY['é'], ARRAY[3]) AS m, 4 AS n";
    String table =
        new Shell(Path.of("env"), mayfly.folder())
            .ok("MAYFLY_JAVA_OPTS=-Dmayfly.screen=true", mayfly.program() + "", "sql", query, way);

    assertThat(table.replaceAll(" +", " ")).isEqualTo("a m n\n[1.50,2.00] {\"é\":3} 4");
  }

  @Test
  void endingTheCommandCancelsAQueryButNotAWrite() throws Exception {
    String endless =
        "SELECT max(a * b % c) AS n FROM UNNEST(sequence(1, 9000)) x (a),"
            + " UNNEST(sequence(1, 9000)) y (b), UNNEST(sequence(1, 9000)) z (c)";

    assertThat(endDuring(endless).get("state").asString()).isEqualTo("CANCELLED");

    JsonNode write = endDuring("CREATE TABLE s.t AS " + endless);
    assertThat(write.get("state").asString()).isEqualTo("RUNNING");
    assertThat(Files.readString(mayfly.folder().resolve("said"))).contains("may still commit");
    mayfly.ok("cancel", write.get("id").asString(), "--cluster=ana");
  }

  @Test
  void aUserWithOnlyATokenWaitsForHerJob() throws Exception {
    mayfly.ok("sql", "CREATE TABLE s.awaited (n int)", "--cluster=ana");
    String job =
        mayfly
            .json("jobs", "--json")
            .valueStream()
            .filter(each -> each.get("name").asString().contains("s.awaited"))
            .findAny()
            .orElseThrow()
            .get("id")
            .asString();

    assertThat(mayfly.json("wait", job, "--json", "--cluster=ana").get("state").asString())
        .isEqualTo("SUCCEEDED");
  }

  /** Returns the status of a statement's job after its command has been told to end. */
  private static JsonNode endDuring(String sql) throws Exception {
    Process command =
        mayfly
            .builder("sql", sql, "--cluster=ana")
            .redirectError(mayfly.folder().resolve("said").toFile())
            .start();
    Optional<JsonNode> job = Optional.empty();
    try {
      while (job.isEmpty() && command.isAlive()) {
        job =
            mayfly
                .json("jobs", "--json")
                .valueStream()
                .filter(each -> each.get("state").asString().equals("RUNNING"))
                .findAny();
      }
    } finally {
      command.destroy();
    }
    command.waitFor();
    return mayfly.json("status", job.orElseThrow().get("id").asString(), "--json");
  }
}
