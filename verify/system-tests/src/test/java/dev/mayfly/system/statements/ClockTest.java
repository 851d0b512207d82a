package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.statements.PreparedSql;
import dev.mayfly.statements.ResultFiles;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement reads its clock once, and a key never passes one day off as another. */
class ClockTest {
  private static final Instant MONDAY = Instant.parse("2027-01-04T23:30:00.123456Z");

  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  private static Analyst at(Analyst sql, Instant time, String zone) {
    Session session = sql.session().at(time);
    return new Analyst(
        sql.statements(), session.withSql(session.sql().inTimeZone(ZoneId.of(zone))));
  }

  @Test
  void aViewHasItsReadersClockAndZoneAndAKeyIsSpentForAllDays() throws IOException {
    Analyst monday = at(Analyst.inNewSchema(cluster, "clock"), MONDAY, "UTC");
    monday.run("CREATE VIEW today AS SELECT current_date AS day, localtimestamp AS t");
    assertThat(
            at(monday, MONDAY, "Europe/Oslo").rows("SELECT * FROM today WHERE t = localtimestamp"))
        .containsExactly("2027-01-05 2027-01-05T00:30:00.123");
    assertThat(monday.rows("SELECT current_date FROM (VALUES 7) t (current_date)"))
        .containsExactly("7");

    monday.run("CREATE TABLE days (day DATE)");
    String insert = "INSERT INTO days SELECT day FROM today";
    assertThat(monday.withKey("day").run(insert).repeat()).isFalse();
    assertThat(at(monday, MONDAY.plusSeconds(3600), "UTC").withKey("day").run(insert).repeat())
        .isTrue();
    assertThat(monday.rows("SELECT * FROM days")).containsExactly("2027-01-04");
  }

  @Test
  void aRetryAfterMidnightLoadsTheDayOfItsKey() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "midnight");
    sql.run("CREATE TABLE days (day DATE); CREATE TABLE gate AS SELECT 0 AS n");
    String load = "INSERT INTO days SELECT current_date FROM gate WHERE 1 % n = 0";
    at(sql, MONDAY, "UTC").withKey("monday").assertRefused(load, "zero");
    sql.run("UPDATE gate SET n = 1");

    Analyst tuesday = at(sql, MONDAY.plusSeconds(3600), "UTC");
    tuesday.withKey("monday").run(load);
    tuesday.withKey("tuesday").run(load);
    assertThat(sql.rows("SELECT * FROM days"))
        .containsExactlyInAnyOrder("2027-01-04", "2027-01-05");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOAD",
        "COMMENT ON TABLE gate IS 'passed'; LOAD",
        "COMMENT ON TABLE days IS 'begun'; COMMENT ON TABLE gate IS 'passed'; LOAD"
      })
  void aRetryAfterMidnightKeepsTheDayOfASendThatHadNoJob(String outline) throws IOException {
    String name = "unplanned" + outline.length();
    Analyst sql = Analyst.inNewSchema(cluster, name);
    sql.run("CREATE TABLE days (day DATE)");
    String file = outline.replace("LOAD", "INSERT OVERWRITE days SELECT current_date FROM gate");
    at(sql, MONDAY, "UTC").withKey(name).assertRefused(file, "gate");
    sql.run("CREATE TABLE gate AS SELECT 1 AS n");

    at(sql, MONDAY.plusSeconds(3600), "UTC").withKey(name).run(file);

    assertThat(sql.rows("SELECT * FROM days")).containsExactly("2027-01-04");
  }

  @ParameterizedTest
  @ValueSource(strings = {"days SELECT current_date FROM gate WHERE 1 % n = 0", "dayz VALUES 1"})
  void aMendedStatementsRetryAfterMidnightLoadsTheDayOfItsKey(String mistake) throws IOException {
    String name = "mended" + mistake.length();
    Analyst sql = Analyst.inNewSchema(cluster, name);
    sql.run("CREATE TABLE days (day DATE); CREATE TABLE gate AS SELECT 0 AS n");
    at(sql, MONDAY, "UTC")
        .withKey(name)
        .assertRefused("INSERT INTO " + mistake, mistake.startsWith("dayz") ? "dayz" : "zero");

    at(sql, MONDAY.plusSeconds(3600), "UTC")
        .withKey(name)
        .run("INSERT INTO days SELECT current_date FROM gate");

    assertThat(sql.rows("SELECT * FROM days")).containsExactly("2027-01-04");
  }

  @Test
  void theDayOfASendThatHadNoJobReplacesNoNewerRows() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "newer");
    sql.run("CREATE TABLE days (day DATE)");
    String load = "INSERT OVERWRITE days SELECT current_date FROM gate";
    Instant then = Instant.parse("2020-01-01T23:30:00Z");
    at(sql, then, "UTC").withKey("newer").assertRefused(load, "gate");
    Analyst nextDay = at(sql, then.plusSeconds(3600), "UTC");
    nextDay.run("CREATE TABLE gate AS SELECT 1 AS n; " + load);

    nextDay.withKey("newer").assertRefused(load, "has been written since");

    assertThat(sql.rows("SELECT * FROM days")).containsExactly("2020-01-02");
  }

  @Test
  void aColleaguesRetryAfterMidnightLoadsTheDayOfItsKey() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "shift");
    String token = cluster.nodes().addUser("bo", false);
    sql.run(
        "CREATE TABLE days (day DATE); CREATE TABLE gate AS SELECT 0 AS n; GRANT ALL PRIVILEGES ON"
            + " SCHEMA shift TO bo");
    String load = "INSERT INTO days SELECT current_date FROM gate WHERE 1 % n = 0";
    at(sql, MONDAY, "UTC").withKey("shift").assertRefused(load, "zero");
    sql.run("UPDATE gate SET n = 1");

    try (MayflyClient bo = MayflyClient.connect(cluster.nodes().profile().withToken(token))) {
      at(new Analyst(new Statements(bo), sql.session()), MONDAY.plusSeconds(3600), "UTC")
          .withKey("shift")
          .run(load);
    }

    assertThat(sql.rows("SELECT * FROM days")).containsExactly("2027-01-04");
  }

  @Test
  void aRetryAfterMidnightKeepsTheDayOfASendThatWasDenied() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "denied");
    sql.run("CREATE TABLE days (day DATE)");
    String token = cluster.nodes().addUser("cy", false);
    String load = "INSERT INTO days SELECT current_date";
    try (MayflyClient cy = MayflyClient.connect(cluster.nodes().profile().withToken(token))) {
      Analyst keyed = new Analyst(new Statements(cy), sql.session()).withKey("denied");
      at(keyed, MONDAY, "UTC").assertRefused(load, "days");
      sql.run("GRANT ALL PRIVILEGES ON SCHEMA denied TO cy");

      at(keyed, MONDAY.plusSeconds(3600), "UTC").run(load);
    }

    assertThat(sql.rows("SELECT * FROM days")).containsExactly("2027-01-04");
  }

  private static Submission retry(Instant time) throws IOException {
    String text = "SELECT current_date AS day";
    PreparedSql sql = new Statements(cluster.client()).prepare(text, Session.DEFAULT.at(time));
    return Submission.transacting(
            "day",
            List.of(text),
            storage -> sql.plan(storage, rows -> new Output(rows, "csv")),
            "out/day")
        .replacing(true)
        .withKey("output")
        .retrying(true);
  }

  @Test
  void theRetryOfAnOutputFindsThatTheDayHasChanged() throws IOException {
    String job = cluster.client().submit(retry(MONDAY)).id();
    assertThat(cluster.client().await(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(cluster.client().submit(retry(MONDAY.plusSeconds(60))).id()).isEqualTo(job);

    Submission tuesday = retry(MONDAY.plusSeconds(3600));
    assertThatThrownBy(() -> cluster.client().submit(tuesday)).hasMessageContaining("--on-change");
    assertThat(cluster.client().submit(tuesday.onChange(OnChange.KEEP)).id()).isEqualTo(job);
  }

  @Test
  void theRetryOfAnOutputKeepsTheDayOfATryThatFailedInPlanning() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "early");
    Instant tuesday = MONDAY.plusSeconds(3600);
    for (String key : List.of("kept", "rerun")) {
      assertThatThrownBy(() -> publish(key, MONDAY, OnChange.REFUSE)).hasMessageContaining("gate");
    }
    assertThatThrownBy(() -> publish("kept", tuesday, OnChange.REFUSE))
        .hasMessageContaining("gate");
    sql.run("CREATE TABLE gate AS SELECT 1 AS n");

    assertThat(publish("kept", tuesday, OnChange.REFUSE)).containsExactly("2027-01-04");
    assertThat(publish("other", tuesday, OnChange.REFUSE)).containsExactly("2027-01-05");
    assertThat(publish("rerun", tuesday, OnChange.RERUN)).containsExactly("2027-01-05");
  }

  private static List<String> publish(String key, Instant time, OnChange onChange)
      throws IOException {
    var files = new ResultFiles("csv", true);
    PreparedSql sql =
        new Statements(cluster.client())
            .prepare("SELECT current_date FROM early.gate", Session.DEFAULT.at(time))
            .retrying(key, onChange);
    Submission send = sql.publishing(key, files, storage -> sql.plan(storage, files::write), key);
    cluster.client().await(cluster.client().submit(send.withKey(key).retrying(true)).id());
    return cluster.lines(key);
  }
}
