package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keyed retries that still leave wrong rows. Each is expected to fail. */
class OpenKeyBugsTest {
  /** It fails until {@code rates} is mended. */
  private static final String OVERWRITE =
      "INSERT OVERWRITE t SELECT 4, (SELECT sum(v + 1) FROM uses) * CAST(rate AS BIGINT) FROM"
          + " rates";

  @TempDir static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aColleaguesRetryKeepsNewerRows() throws IOException {
    Analyst sql = NewerWorkTest.withTables(cluster, "shift");
    String token = cluster.nodes().addUser("bo", false);
    sql.run("GRANT ALL PRIVILEGES ON SCHEMA shift TO bo");
    Analyst keyed = sql.withKey("shift");
    NewerWorkTest.failedAndMended(keyed, OVERWRITE);
    sql.run("INSERT INTO t VALUES (4, 777)");
    keyed.assertRefused(OVERWRITE, ".t has been written since");

    try (MayflyClient bo = MayflyClient.connect(cluster.nodes().profile().withToken(token))) {
      Analyst colleague = new Analyst(new Statements(bo), keyed.session());
      newerRowShouldStay(sql, catchThrowable(() -> colleague.run(OVERWRITE)));
    }
  }

  @Test
  void aRetriedFileThatReadsItsTableLaterKeepsNewerRows() throws IOException {
    Analyst sql = NewerWorkTest.withTables(cluster, "later");
    String file = OVERWRITE + "; CREATE TABLE copied AS SELECT * FROM t";
    NewerWorkTest.failedAndMended(sql.withKey("later"), file);
    sql.run("INSERT INTO t VALUES (4, 777)");

    newerRowShouldStay(sql, catchThrowable(() -> sql.withKey("later").run(file)));
  }

  private static void newerRowShouldStay(Analyst sql, Throwable refusal) throws IOException {
    List<String> rows = sql.rows("SELECT n FROM t");
    KnownBug.shows(
        "keyed-retry-replaces-newer-rows",
        "t has [6]",
        () -> {
          assertThat(rows).as("t has %s", rows).containsExactlyInAnyOrder("0", "777");
          assertThat(refusal).hasMessageContaining(".t has been written since");
        });
  }

  private static Analyst at(Analyst sql, String time) {
    var session = sql.session().at(Instant.parse(time));
    return new Analyst(
        sql.statements(), session.withSql(session.sql().inTimeZone(ZoneId.of("UTC"))));
  }

  @Test
  void aMendedStatementsRetryAfterMidnightLoadsTheDayOfItsKey() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "mended");
    sql.run("CREATE TABLE days (day DATE); CREATE TABLE gate AS SELECT 0 AS n");
    String load = "INSERT INTO days SELECT current_date FROM gate";
    at(sql, "2027-01-04T23:30:00Z")
        .withKey("mended")
        .assertRefused(load + " WHERE 1 % n = 0", "zero");

    at(sql, "2027-01-05T00:30:00Z").withKey("mended").run(load);

    List<String> days = sql.rows("SELECT * FROM days");
    KnownBug.shows(
        "l40-retry-after-midnight-spends-the-old-days-key",
        "2027-01-05",
        () -> assertThat(days).containsExactly("2027-01-04"));
  }

  @Test
  void aFilesOwnExpiryDoesNotHideAnothersCommit() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "expiry");
    sql.run("CREATE TABLE stage (day INT); CREATE TABLE total (day INT)");
    String file =
        """
        INSERT OVERWRITE stage VALUES 4;
        ALTER TABLE stage ADD COLUMN IF NOT EXISTS day INT;
        COMMENT ON TABLE gate IS 'passed';
        ALTER TABLE stage EXECUTE expire_snapshots(retention_threshold => '0s');
        INSERT INTO total SELECT day FROM stage
        """;
    sql.withKey("day/4").assertRefused(file, "gate");
    sql.run("CREATE TABLE gate (day INT); INSERT OVERWRITE stage VALUES 5");

    Throwable refusal = catchThrowable(() -> sql.withKey("day/4").run(file));

    List<String> days = sql.rows("SELECT * FROM total");
    KnownBug.shows(
        "keyed-file-loads-what-a-stopped-run-left",
        "day 4 loaded [5]",
        () -> {
          assertThat(days).as("day 4 loaded %s", days).isEmpty();
          assertThat(refusal).hasMessageContaining("another run's rows");
        });
  }
}
