package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.statements.Statements;
import dev.mayfly.statements.local.LocalRun;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A keyed file is whole or absent, so no run meets another's staged rows. */
class KeyedFilesTest {
  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  private static Command mayfly(Object... arguments) throws Exception {
    return Command.run(cluster.folder(), arguments);
  }

  /** It fails until the table {@code gate} is made. */
  private static final String LOAD =
      "INSERT INTO total SELECT day FROM stage WHERE day NOT IN (SELECT day FROM gate)";

  private static final String OPEN = "CREATE TABLE gate (day INT)";
  private static final AtomicInteger SCHEMAS = new AtomicInteger();

  private static Analyst withATotal() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "s" + SCHEMAS.incrementAndGet());
    sql.run("CREATE TABLE total (day INT)");
    return sql;
  }

  private static String file(String outline) {
    return outline
        .replace("STAGE", "CREATE TABLE IF NOT EXISTS stage (day INT)")
        .replace("SETTINGS", "CREATE TABLE IF NOT EXISTS stage (id, day) AS VALUES (1, 0), (2, 4)")
        .replace("DAY", "SELECT CAST($day AS INT) AS day")
        .replace("LOAD", LOAD);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "STAGE; INSERT OVERWRITE stage DAY; LOAD | true",
        "STAGE; TRUNCATE TABLE stage; INSERT INTO stage DAY; LOAD | true",
        "STAGE; BEGIN; DELETE FROM stage; INSERT INTO stage DAY; COMMIT; BEGIN; LOAD; DELETE FROM"
            + " stage WHERE day > 0; COMMIT | false",
        "CREATE TABLE IF NOT EXISTS stage AS SELECT 0 AS day; UPDATE stage SET day = CAST($day AS"
            + " INT); LOAD | false",
        "CREATE OR REPLACE VIEW stage AS DAY; LOAD | true",
        "STAGE; DELETE FROM stage WHERE abs(day) > 0; INSERT INTO stage DAY; LOAD | true",
        "SETTINGS; UPDATE stage SET day = CAST($day AS INT) WHERE id = 1; LOAD AND id = 1 | false",
        "SETTINGS; UPDATE stage SET day = CAST($day AS INT) WHERE id = 2; LOAD AND id = 2 | false",
        "STAGE; INSERT OVERWRITE stage DAY; INSERT OVERWRITE stage SELECT * FROM stage WHERE day"
            + " NOT IN (SELECT day FROM gate); LOAD | true",
        "CREATE TABLE IF NOT EXISTS raw (day INT); CREATE OR REPLACE VIEW stage AS SELECT * FROM"
            + " raw; INSERT OVERWRITE raw DAY; LOAD | true",
        "CREATE TEMPORARY TABLE stage AS DAY; LOAD | false"
      })
  void aRetryDoesNotLoadAnotherDaysRows(String outline, boolean meetsNewerWork) throws IOException {
    Analyst sql = withATotal();
    sql.onDay(4).assertRefused(file(outline), "gate");
    assertThat(sql.rows("SHOW TABLES")).containsExactly("total");
    sql.run(OPEN);
    sql.onDay(5).run(file(outline));

    if (meetsNewerWork) {
      sql.onDay(4).assertRefused(file(outline), "since an earlier try of this key failed");
      assertThat(sql.rows("SELECT * FROM total")).containsExactly("5");
    }
    assertThat(sql.onDay(5).run(file(outline)).repeat()).isTrue();
    (meetsNewerWork ? sql.replacingNewer() : sql).onDay(4).run(file(outline));

    assertThat(sql.rows("SELECT * FROM total")).containsExactlyInAnyOrder("4", "5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE TABLE stage; INSERT INTO stage DAY; LOAD",
        "DELETE FROM stage WHERE day > 0; INSERT INTO stage DAY; LOAD"
      })
  void twoDaysThatOverlapDoNotLoadEachOthersRows(String outline) throws IOException {
    Analyst sql = withATotal();
    sql.run(file("STAGE; " + OPEN));

    try (Proxied slow = Proxied.to(cluster).overtakenInPhase(1, sql.onDay(5), file(outline))) {
      slow.as(sql).onDay(4).run(file(outline));
    }

    assertThat(sql.rows("SELECT * FROM total")).containsExactlyInAnyOrder("4", "5");
    assertThat(sql.rows("SELECT * FROM stage")).containsExactly("4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE stage DAY; LOAD AND day = CAST($day AS INT)",
        "INSERT INTO stage DAY; LOAD AND day NOT IN (SELECT day FROM total)"
      })
  void aRetryGoesOnIfOthersHaveLeftItsRowsAlone(String outline) throws IOException {
    Analyst sql = withATotal();
    sql.run("CREATE TABLE stage (day INT) WITH (partitioning = ARRAY['day'])");
    sql.onDay(4).assertRefused(file(outline), "gate");
    sql.run(OPEN);
    sql.onDay(5).run(file(outline));

    sql.onDay(4).run(file(outline));
    assertThat(sql.rows("SELECT * FROM total")).containsExactlyInAnyOrder("4", "5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UPDATE stage SET day = 4 WHERE id = 1; LOAD | UPDATE stage SET day = 7 WHERE id = 2 | 11",
        "INSERT INTO stage VALUES (3, 4, 0); LOAD | DELETE FROM stage WHERE id = 2 | 5",
        "DELETE FROM stage WHERE id = 1; LOAD | INSERT INTO stage VALUES (1, 7, 0) | refused, then"
            + " 2",
        "DELETE FROM stage WHERE id % 2 = 1; INSERT INTO stage VALUES (1, 4, 0); LOAD | UPDATE"
            + " stage SET day = 7 WHERE id = 2 | refused, then 11",
        "INSERT OVERWRITE stage VALUES (3, 4, 4); LOAD | INSERT OVERWRITE stage VALUES (4, 5, 5) |"
            + " 12",
        "INSERT INTO stage VALUES (3, 4, 0); LOAD; DELETE FROM stage WHERE day < 2 | INSERT INTO"
            + " stage VALUES (4, 5, 0) | 12",
        "UPDATE stage SET day = 4; INSERT INTO stage SELECT 3, max(day), 0 FROM stage WHERE day NOT"
            + " IN (SELECT day FROM gate); INSERT INTO total VALUES 1 | UPDATE stage SET day = 7 |"
            + " 1"
      })
  void aFileReadsATableThatItSharesAsItIsNow(String outline, String rival, String sum)
      throws IOException {
    Analyst sql = withATotal();
    sql.run(
        "CREATE TABLE stage (id, day, part) WITH (partitioning = ARRAY['part']) AS VALUES (1, 1,"
            + " 0), (2, 2, 0)");
    sql.onDay(4).assertRefused(file(outline), "gate");
    sql.run(OPEN + "; " + rival);

    if (sum.startsWith("refused")) {
      sql.onDay(4).assertRefused(file(outline), ".stage has been written since");
      sql = sql.replacingNewer();
    }
    sql.onDay(4).run(file(outline));

    assertThat(sql.rows("SELECT sum(day) FROM total"))
        .containsExactly(sum.replace("refused, then ", ""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOAD; TRUNCATE TABLE stage",
        "LOAD; DELETE FROM stage WHERE day > 0",
        "LOAD; DROP TABLE stage",
        "LOAD; DELETE FROM stage WHERE abs(day) = CAST($day AS INT)",
        "LOAD; CREATE OR REPLACE TABLE stage AS SELECT * FROM stage LIMIT 0",
        "LOAD; INSERT OVERWRITE stage SELECT * FROM stage WHERE false",
        "LOAD; DELETE FROM stage WHERE day IN (SELECT day FROM total)",
        "COMMENT ON TABLE gate IS 'passed'; ALTER TABLE stage RENAME TO taken; INSERT INTO total"
            + " SELECT * FROM taken; DROP TABLE taken",
        "LOAD; DELETE FROM stage WHERE day = CAST($day AS INT)",
        "CREATE OR REPLACE TABLE stage AS SELECT DISTINCT * FROM stage; LOAD; TRUNCATE TABLE stage",
        "UPDATE stage SET day = abs(day); LOAD; CREATE OR REPLACE TABLE stage (day INT)",
        "LOAD; DELETE FROM stage WHERE day < 0; COMMENT ON TABLE gate IS 'passed'; TRUNCATE TABLE"
            + " stage",
        "LOAD; DELETE FROM stage WHERE day = CAST($day AS INT); INSERT INTO stage SELECT * FROM"
            + " gate"
      })
  void aFileThatEmptiesItsTableAfterwardsDoesNotLoadWhatAStoppedRunLeft(String rest)
      throws IOException {
    Analyst sql = withATotal();
    String file = file("STAGE; INSERT INTO stage DAY; " + rest);
    sql.onDay(4).assertRefused(file, "gate");
    sql.run(OPEN);

    sql.onDay(5).run(file);
    assertThat(sql.rows("SELECT * FROM total")).containsExactly("5");

    // The next day has made the table that these would replace or drop.
    if (rest.contains("CREATE OR REPLACE")) {
      sql.onDay(4).assertRefused(file, ".stage has been created or replaced since");
      sql = sql.replacingNewer();
    }
    sql.onDay(4).run(file);
    assertThat(sql.rows("SELECT * FROM total")).containsExactlyInAnyOrder("4", "5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOAD AND day = CAST($day AS INT); DELETE FROM stage WHERE day = CAST($day AS INT)",
        "LOAD AND day = CAST($day AS INT); DELETE FROM stage WHERE day IN (SELECT day FROM total)",
        "LOAD AND abs(day) = CAST($day AS INT); DELETE FROM stage WHERE abs(day) = CAST($day AS"
            + " INT)",
        "LOAD AND day > 4; DELETE FROM stage WHERE abs(day) = CAST($day AS INT) - 90",
        "LOAD AND day > 4; DELETE FROM stage WHERE day IN (SELECT day FROM gate)",
        "LOAD AND day = CAST($day AS INT); DELETE FROM stage WHERE day < CAST($day AS INT) - 1"
      })
  void aStoppedRunDoesNotStopAFileThatLeavesItsRows(String rest) throws IOException {
    Analyst sql = withATotal();
    String file = file("STAGE; INSERT INTO stage DAY; " + rest);
    sql.onDay(4).assertRefused(file, "gate");
    sql.run(OPEN);

    sql.onDay(5).run(file);

    assertThat(sql.rows("SELECT * FROM total")).containsExactly("5");
  }

  @Test
  void aFileThatOverlapsAnotherGoesOnOnceThatHasDroppedItsTable() throws IOException {
    Analyst sql = withATotal();
    String file = file("STAGE; INSERT INTO stage DAY; LOAD; DROP TABLE stage");
    sql.run(file("STAGE; " + OPEN));

    try (Proxied slow = Proxied.to(cluster).overtakenInPhase(1, sql.onDay(4), file)) {
      slow.as(sql).onDay(5).run(file);
    }

    assertThat(sql.rows("SELECT * FROM total")).containsExactlyInAnyOrder("4", "5");
    assertThat(sql.rows("SHOW TABLES")).containsExactlyInAnyOrder("gate", "total");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoppedRunWhoseIdIsLongStopsNoFile(boolean namesItsRun) throws IOException {
    Analyst sql = withATotal();
    sql.run("CREATE TABLE stage (day INT, run VARCHAR)");
    String file =
        file("INSERT INTO stage SELECT *, RUN FROM (DAY); LOAD %s; DELETE FROM stage WHERE run ="
                + " RUN")
            .formatted(namesItsRun ? "AND run = RUN" : "");
    sql.onDay(4).assertRefused(file.replace("RUN", "'scheduled__2027-01-04'"), "gate");
    sql.run(OPEN);

    String next = file.replace("RUN", "'scheduled__2027-01-05'");
    sql.onDay(5).run(next);

    assertThat(sql.rows("SELECT * FROM total")).containsExactly("5");
  }

  @Test
  void aStoppedRunDoesNotStopAFileThatCleansATableWhichKeepsRows() throws IOException {
    Analyst sql = withATotal();
    sql.run("CREATE TABLE stage AS SELECT 1 AS day");
    String file =
        file(
            "INSERT INTO stage DAY; LOAD; DELETE FROM stage WHERE -day IN (SELECT day FROM total)");
    sql.onDay(4).assertRefused(file, "gate");
    sql.run(OPEN);

    sql.onDay(5).run(file);

    assertThat(sql.rows("SELECT * FROM stage")).containsExactlyInAnyOrder("1", "5");
  }

  @Test
  void rowsThatAFileLeavesWhenItClearsUpAreOrdinaryOnes() throws IOException {
    Analyst sql = withATotal();
    sql.run(OPEN + "; INSERT INTO gate VALUES 4");
    String file =
        file(
            "STAGE; INSERT INTO stage DAY; LOAD; DELETE FROM stage WHERE day IN (SELECT day FROM"
                + " total)");
    sql.onDay(4).run(file);
    sql.run("DELETE FROM gate");

    sql.onDay(5).run(file);

    assertThat(sql.rows("SELECT * FROM total")).containsExactlyInAnyOrder("4", "5");
  }

  @Test
  void rowsThatAFileHasRenamedIntoPlaceAreOrdinaryOnes() throws IOException {
    Analyst sql = withATotal();
    sql.onDay(4).run(file("STAGE; INSERT INTO stage DAY; ALTER TABLE stage RENAME TO inbox"));

    sql.onDay(5)
        .run(
            file(
                "INSERT INTO inbox DAY; INSERT INTO total SELECT * FROM inbox; DELETE FROM inbox"));

    assertThat(sql.rows("SELECT * FROM total")).containsExactlyInAnyOrder("4", "5");
  }

  @Test
  void aFileThatNeverReadsItsRowsHasNotStagedThem() throws IOException {
    Analyst sql = withATotal();
    String file =
        file(
            "STAGE; INSERT INTO stage DAY; INSERT INTO total SELECT count(*) FROM gate; DELETE FROM"
                + " stage WHERE day > 0");
    sql.onDay(4).assertRefused(file, "gate");
    sql.run(OPEN);

    sql.onDay(5).run(file);

    assertThat(sql.rows("SELECT * FROM total")).containsExactly("0");
  }

  @Test
  void aFileReadsItsOwnRowsThroughAView() throws IOException {
    Analyst sql = withATotal();
    sql.run("CREATE TABLE raw (day INT); CREATE VIEW stage AS SELECT * FROM raw");
    String file = file("INSERT INTO raw DAY; LOAD; TRUNCATE TABLE raw");
    sql.onDay(4).assertRefused(file, "gate");
    sql.run(OPEN);

    sql.onDay(5).run(file);

    assertThat(sql.rows("SELECT * FROM total")).containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE stage EXECUTE expire_snapshots(retention_threshold => '0s')",
        "ALTER TABLE stage EXECUTE optimize",
        "CREATE MATERIALIZED VIEW v AS SELECT * FROM stage",
        "REFRESH MATERIALIZED VIEW v"
      })
  void upkeepBeforeAChangeIsRefusedBeforeTheFileStarts(String upkeep) throws IOException {
    Analyst sql = withATotal();

    sql.onDay(4)
        .assertRefused(
            file("STAGE; INSERT OVERWRITE stage DAY;\n" + upkeep + "; LOAD"),
            "line 2",
            "Put it after all other changes");

    assertThat(sql.rows("SHOW TABLES")).containsExactly("total");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE stage RENAME TO old; CREATE TABLE stage AS SELECT DISTINCT * FROM old; DROP"
            + " TABLE old; LOAD | 8",
        "LOAD AND day > 2; DELETE FROM stage WHERE day > 2 | 7",
        "LOAD; TRUNCATE TABLE stage | 8"
      })
  void aFileThatHasNotEmptiedItsTableReadsTheRowsThatWereThere(String rest, String sum)
      throws IOException {
    Analyst sql = withATotal();
    sql.run(OPEN + "; CREATE TABLE stage (day) AS VALUES 1, 3");

    sql.onDay(4).run(file("INSERT INTO stage DAY; " + rest));

    assertThat(sql.rows("SELECT sum(day) FROM total")).containsExactly(sum);
  }

  @Test
  void anothersOptimizeDoesNotStopAFile() throws IOException {
    Analyst sql = withATotal();
    sql.run(file("STAGE") + "; INSERT INTO stage VALUES 4; INSERT INTO stage VALUES 4");
    String file = file("LOAD; TRUNCATE TABLE stage");
    sql.onDay(4).assertRefused(file, "gate");
    sql.run(OPEN + "; ALTER TABLE stage EXECUTE optimize");
    assertThat(sql.rows("SELECT operation FROM \"stage$snapshots\"")).contains("replace");

    sql.onDay(4).run(file);

    assertThat(sql.rows("SELECT * FROM total")).containsExactly("4", "4");
  }

  @Test
  void aFileThatDeletesOtherDaysAfterItsInsertDoesNotLoadALaterOne() throws IOException {
    Analyst sql = withATotal();
    sql.run("CREATE TABLE stage AS SELECT 4 AS day");
    String file = file("INSERT INTO stage DAY; DELETE FROM stage WHERE day <> 5; LOAD");
    sql.onDay(5).assertRefused(file, "gate");
    sql.run(OPEN + "; INSERT INTO stage VALUES 6");

    sql.onDay(5).assertRefused(file, ".stage has been written since");
    assertThat(sql.rows("SELECT * FROM total")).isEmpty();
  }

  @Test
  void aRetryDoesNotLoadATableThatAnotherDayHasRenamedToItsName() throws IOException {
    Analyst sql = withATotal();
    sql.run("CREATE TABLE day_4 AS SELECT 4 AS day; CREATE TABLE day_5 AS SELECT 5 AS day");
    String file = file("DROP TABLE IF EXISTS stage; ALTER TABLE day_N RENAME TO stage; LOAD");
    sql.onDay(4).assertRefused(file.replace("_N", "_4"), "gate");
    sql.onDay(5).assertRefused(file.replace("_N", "_5"), "gate");
    sql.run(OPEN);

    sql.onDay(5).run(file.replace("_N", "_5"));
    sql.onDay(4).assertRefused(file.replace("_N", "_4"), ".stage has been created or replaced");

    assertThat(sql.rows("SELECT * FROM total")).containsExactly("5");
  }

  @Test
  void aRetryDoesNotRenameAnotherDaysRowsIntoPlace() throws IOException {
    Analyst sql = withATotal();
    String file =
        file(
            "STAGE; INSERT OVERWRITE stage DAY; COMMENT ON TABLE gate IS 'passed'; ALTER TABLE"
                + " stage RENAME TO done");
    sql.onDay(4).assertRefused(file, "gate");
    sql.onDay(5).assertRefused(file, "gate");
    sql.run(OPEN);

    sql.onDay(5).run(file);
    sql.onDay(4).assertRefused(file, "done", "already exists");

    assertThat(sql.rows("SELECT * FROM done")).containsExactly("5");
  }

  @Test
  void aFilesOwnUpkeepDoesNotStopIt() throws IOException {
    Analyst sql = withATotal();
    sql.run(OPEN);
    sql.onDay(4)
        .run(
            file(
                """
                STAGE; INSERT OVERWRITE stage DAY; INSERT INTO stage DAY;
                COMMENT ON TABLE stage IS 'staged';
                ALTER TABLE stage ADD COLUMN IF NOT EXISTS day INT;
                ALTER TABLE stage ADD COLUMN note VARCHAR;
                LOAD;
                ALTER TABLE stage EXECUTE optimize;
                ALTER TABLE stage EXECUTE expire_snapshots(retention_threshold => '0s')
                """));
    assertThat(sql.rows("SELECT * FROM total")).containsExactly("4", "4");
  }

  @Test
  void aFileGoesOnPastItsOwnScratchSchema() throws IOException {
    Analyst sql = withATotal();
    String file =
        """
        CREATE SCHEMA scratch; CREATE TABLE scratch.t AS SELECT 1 AS day;
        INSERT INTO total SELECT * FROM scratch.t; DROP SCHEMA scratch CASCADE;
        INSERT INTO total SELECT count(*) FROM gate
        """;
    sql.onDay(4).assertRefused(file, "gate");
    sql.run(OPEN);
    sql.onDay(4).run(file);

    assertThat(sql.rows("SELECT * FROM total")).containsExactlyInAnyOrder("0", "1");
    assertThat(sql.rows("SHOW SCHEMAS")).doesNotContain("scratch");
  }

  @Test
  void aFileGoesOnOnceALaterStatementsDeclarationIsMended() throws IOException {
    Analyst sql = withATotal();
    cluster.store().put("orders/a.csv", "day\n4\n".getBytes(StandardCharsets.UTF_8));
    cluster.store().put("refunds/a.csv", "at\n24/01/2027\n".getBytes(StandardCharsets.UTF_8));
    String file =
        """
        CREATE EXTERNAL TABLE orders (day INT) LOCATION 'orders/' %s;
        CREATE EXTERNAL TABLE refunds ("at" DATE) LOCATION 'refunds/' %s;
        INSERT INTO total SELECT * FROM "Orders";
        INSERT INTO total SELECT extract(DAY FROM "at") FROM refunds
        """;
    String option = "OPTIONS (date_format 'dd/MM/yyyy')";
    sql.onDay(4).assertRefused(file.formatted("", ""), "date_format");

    sql.onDay(4).run(file.formatted("", option));
    sql.onDay(4).assertRefused(file.formatted(option, option), "another statement");
    assertThat(sql.rows("SELECT * FROM total")).containsExactlyInAnyOrder("4", "24");
  }

  @Test
  void aColleagueGoesOnWithAFileAndAStrangerLearnsNoCount() throws IOException {
    Profile profile = cluster.nodes().profile();
    try (MayflyClient colleague =
            MayflyClient.connect(profile.withToken(cluster.nodes().addUser("bo", false)));
        MayflyClient stranger =
            MayflyClient.connect(profile.withToken(cluster.nodes().addUser("eve", false)))) {
      Analyst sql = withATotal().onDay(4);
      Analyst unkeyed = new Analyst(sql.statements(), sql.session().withKey(null));
      unkeyed.run("GRANT ALL PRIVILEGES ON SCHEMA " + sql.session().sql().schema() + " TO bo");
      String first = "CREATE TABLE kept AS SELECT 1 AS n";
      String file =
          first
              + """
              ; ALTER TABLE kept ADD COLUMN note VARCHAR;
              CREATE TABLE scratch AS SELECT 4 AS day; INSERT INTO total SELECT * FROM scratch; DROP TABLE scratch;
              INSERT INTO total SELECT count(*) FROM gate
              """;
      sql.assertRefused(file, "gate");
      unkeyed.run(OPEN);

      new Analyst(new Statements(colleague), sql.session()).run(file);
      new Analyst(new Statements(stranger), sql.session()).assertRefused(file, "eve");
      assertThat(sql.rows("SELECT * FROM total")).containsExactlyInAnyOrder("4", "0");
    }
  }

  @Test
  void aRerunIsRefusedOnceAnEarlierStatementHasCommitted() throws Exception {
    Analyst sql = withATotal();
    Object[] rerun = {
      "sql",
      "CREATE OR REPLACE TABLE scratch AS SELECT * FROM total; SELECT count(*) FROM scratch",
      "--schema=" + sql.session().sql().schema(),
      "--output=count",
      "--replace",
      "--key=count",
      "--retry",
      "--on-change=rerun"
    };
    mayfly(rerun).assertSucceeded();
    sql.run("INSERT INTO total VALUES (1)");

    mayfly(rerun).assertFailedWith("CREATE TABLE has committed under its key", "give a new key");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE scratch AS SELECT * FROM total",
        "CREATE TEMP TABLE t (day INT); CREATE OR REPLACE TABLE scratch AS SELECT * FROM t UNION"
            + " ALL SELECT * FROM files",
        "CREATE OR REPLACE TABLE scratch AS SELECT day, localtimestamp AS seen FROM files",
        "CREATE TABLE t (day INT); CREATE TABLE scratch AS SELECT * FROM t UNION ALL SELECT * FROM"
            + " files; DROP TABLE t",
        "CREATE EXTERNAL TABLE OWN.e (day INT) LOCATION 'OWN/'; CREATE TABLE scratch AS SELECT *"
            + " FROM e; DROP TABLE e",
        "CREATE MATERIALIZED VIEW IF NOT EXISTS scratch AS SELECT * FROM files; REFRESH"
            + " MATERIALIZED VIEW scratch"
      })
  void aRetryNoticesNewInputOfAnEarlierStatement(String earlier) throws Exception {
    Analyst sql = withATotal();
    String name = sql.session().sql().schema();
    byte[] day = "day\n4\n".getBytes(StandardCharsets.UTF_8);
    cluster.store().put(name + "/a.csv", day);
    sql.run("CREATE EXTERNAL TABLE %s.files (day INT) LOCATION '%1$s/'".formatted(name));
    Object[] retry = {
      "sql",
      earlier.replace("OWN", name) + "; SELECT count(*) FROM scratch",
      "--schema=" + name,
      "--output=out/" + name,
      "--key=" + name,
      "--retry"
    };
    mayfly(retry).assertSucceeded();
    mayfly(retry).assertSucceeded();

    sql.run("INSERT INTO total VALUES (1)");
    cluster.store().put(name + "/late.csv", day);

    mayfly(retry).assertFailedWith("an earlier statement", "--on-change keep");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADD COLUMN c INT", "DROP COLUMN b", "RENAME COLUMN b TO c"})
  void aKeyWhoseMarkNamesNoTableIsRefusedOnceItsColumnsAreRolledBack(String change)
      throws IOException {
    Analyst sql = withATotal();
    sql.run("CREATE TABLE t AS SELECT 1 AS a, 2 AS b");
    String snapshot = sql.rows("SELECT snapshot_id FROM \"t$snapshots\"").getFirst();
    String alter = "ALTER TABLE t " + change;
    // 0.5.0 planned it in the same way with a key as without.
    Submission.Transacting asBefore =
        storage -> {
          PlannedTransaction plain =
              sql.statements().prepare(alter, sql.session()).plan(storage, LocalRun::asParquet);
          CommitKey key =
              sql.statements()
                  .prepare(alter, sql.onDay(4).session())
                  .plan(storage, LocalRun::asParquet)
                  .transaction()
                  .key();
          return PlannedTransaction.ofDefinitions(
              new Transaction(List.of(), plain.transaction().writes(), key), plain.uploads());
        };
    String job =
        cluster
            .client()
            .submit(Submission.transacting("alter", List.of(alter), asBefore, Submission.NO_OUTPUT))
            .id();
    cluster.client().await(job);
    sql.run("INSERT INTO t (a) VALUES 3");
    assertThat(sql.onDay(4).run(alter).job()).isEqualTo(job);

    sql.run("ALTER TABLE t EXECUTE rollback_to_snapshot(" + snapshot + ")");

    sql.onDay(4).assertRefused(alter, job, "rolled back");
  }
}
