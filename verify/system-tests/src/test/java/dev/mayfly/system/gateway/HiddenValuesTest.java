package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.testports.KnownBug;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Two users with only a token send the same requests, about tables that differ only in what they
 * may not read. Their answers must be equal.
 */
class HiddenValuesTest {
  /** The table {@code staff} is behind the view {@code shop}, and {@code inbox} may be written. */
  private static final String STATEMENTS =
      """
      SELECT * FROM hr#.staff
      SELECT * FROM hr#."inbox$files"
      SELECT * FROM hr#."inbox$snapshots"
      SELECT * FROM hr#.inbox FOR TIMESTAMP AS OF DATE '2001-01-01'
      SELECT name FROM hr#.shop WHERE pay > 5000
      SELECT name FROM hr#.shop WHERE 1 / (pay - 9000) = 0
      SELECT name FROM hr#.listed WHERE 1 / (pay - 9000) = 0
      SELECT * FROM hr#.broken
      CREATE TABLE own#.kept AS SELECT * FROM hr#.broken
      CREATE TABLE own#.copy AS SELECT * FROM hr#.shop WHERE pay > 5000
      CREATE TABLE own#.shape AS SELECT * FROM hr#.staff WITH NO DATA
      INSERT INTO own#.copy SELECT * FROM hr#.shop WHERE pay > 5000
      CREATE VIEW own#.v AS SELECT * FROM hr#.inbox
      CREATE MATERIALIZED VIEW own#.m AS SELECT count(*) AS n FROM hr#.shop WHERE pay > 5000
      REFRESH MATERIALIZED VIEW own#.m
      EXPLAIN REFRESH MATERIALIZED VIEW own#.m
      SHOW CREATE TABLE hr#.inbox
      DESCRIBE hr#.inbox
      SHOW TABLES FROM hr#
      SHOW GRANTS ON hr#.inbox
      INSERT OVERWRITE hr#.inbox PARTITION (pay = 5000) SELECT 'a', 'b' WHERE false
      INSERT OVERWRITE hr#.inbox VALUES ('a', 'b', 1)
      DELETE FROM hr#.inbox WHERE pay = 5000
      DELETE FROM hr#.inbox
      TRUNCATE TABLE hr#.inbox
      UPDATE hr#.inbox SET pay = 0 WHERE pay = 5000
      MERGE INTO hr#.inbox USING (VALUES 9000) s (n) ON n = pay WHEN NOT MATCHED THEN INSERT (pay) VALUES (n)
      ALTER TABLE hr#.inbox EXECUTE optimize WHERE pay = 5000
      ALTER TABLE hr#.inbox EXECUTE rollback_to_snapshot(snapshot_id => 1)
      """;

  /** These tell only when a request was made, or how long it waited. */
  private static final Pattern OF_THE_MOMENT =
      Pattern.compile(
          "id|.*Uri|output|manifest|.*At|at|keptUntil|waited|wholeMs|(elapsed|queued)TimeMillis");

  private static final List<String> ROWS = List.of("1|100", "2|200");

  private static TestCluster cluster;
  private static Analyst admin;
  private static Analyst eve;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, spec -> spec.gateways(1).schedulers(1));
    admin = new Analyst(cluster, "admin", cluster.nodes().profile().token());
    eve = Analyst.untrusted(cluster, "eve");
    admin.run("CREATE SCHEMA bank");
    for (String privilege : List.of("SELECT", "INSERT", "UPDATE", "DELETE")) {
      admin.run(
          "CREATE TABLE bank.may_%s (id, n) AS VALUES (1, 100), (2, 200)".formatted(privilege),
          "GRANT SELECT, %s ON bank.may_%<s TO eve".formatted(privilege));
    }
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void theCurrentUserIsWhoeverAsksAndIsNeverMaterialized() throws Exception {
    admin.run(
        "CREATE SCHEMA people",
        "CREATE VIEW people.who AS SELECT current_user AS name",
        "GRANT SELECT ON people.who TO eve");

    assertThat(eve.query("SELECT name, current_user FROM people.who")).containsExactly("eve|eve");
    assertThat(admin.query("SELECT name FROM people.who"))
        .isEqualTo(admin.query("SELECT current_user"));
    assertThat(
            admin
                .failureOf("CREATE MATERIALIZED VIEW people.m AS SELECT * FROM people.who")
                .getMessage())
        .contains("CURRENT_USER in a materialized view");
  }

  @Test
  void theWorkOfAQueryDoesNotShowWhetherAHiddenRowMeetsItsCondition() throws Exception {
    admin.run(
        "CREATE SCHEMA IF NOT EXISTS pay",
        "CREATE TABLE pay.staff (seen, dept, pay) WITH (partitioning = ARRAY['month(seen)']) AS"
            + " VALUES (DATE '2026-01-05', 'shop', 1), (DATE '2026-01-06', 'board', 9000), (DATE"
            + " '2026-02-05', 'shop', 2)",
        "CREATE VIEW pay.shop AS SELECT seen, pay FROM pay.staff WHERE dept = 'shop'",
        "CREATE VIEW pay.amounts AS SELECT pay FROM pay.staff",
        "GRANT SELECT ON pay.shop TO eve",
        "GRANT SELECT ON pay.amounts TO eve");

    long all = bytesRead("shop WHERE pay > 8999 AND seen < DATE '2027-01-01'");

    assertThat(bytesRead("shop WHERE pay > 9000 AND seen < DATE '2027-01-01'")).isEqualTo(all);
    assertThat(bytesRead("shop WHERE pay > 9000 AND seen < DATE '2026-01-02'"))
        .isBetween(1L, all - 1);
    assertThat(bytesRead("amounts WHERE pay > 9000")).isZero();
    admin.run("GRANT SELECT ON pay.staff TO eve");
    assertThat(bytesRead("shop WHERE pay > 9000")).isZero();
  }

  @Test
  void theWorkOfAQueryDoesNotShowAHiddenPartition() throws Exception {
    admin.run(
        "CREATE SCHEMA IF NOT EXISTS pay",
        "CREATE TABLE pay.bands (dept, pay) WITH (partitioning = ARRAY['pay']) AS VALUES ('shop',"
            + " 1), ('board', 9)",
        "CREATE VIEW pay.shop_bands AS SELECT pay FROM pay.bands WHERE dept = 'shop'",
        "GRANT SELECT ON pay.shop_bands TO eve");
    long ofNoRow = bytesRead("shop_bands WHERE pay = 8");
    long ofAHiddenRow = bytesRead("shop_bands WHERE pay = 9");

    KnownBug.shows(
        "l58-bytes-read-tell-a-hidden-rows-value",
        "bytes read",
        () -> assertThat(ofAHiddenRow).as("bytes read").isEqualTo(ofNoRow));
  }

  @Test
  void aHiddenTableIsLikeNone() throws Exception {
    admin.run("CREATE SCHEMA deals", "CREATE TABLE deals.merger (n int)");
    String ofNone = eve.failureOf("SELECT * FROM deals.absent").getMessage();
    String ofHidden = eve.failureOf("SELECT * FROM deals.merger").getMessage();

    KnownBug.shows(
        "l65-names-of-hidden-tables-can-be-guessed",
        "denied",
        () ->
            assertThat(ofHidden.contains("Denied"))
                .as("denied")
                .isEqualTo(ofNone.contains("Denied")));
  }

  /** As an administrator sees them. */
  private static long bytesRead(String from) throws Exception {
    assertThat(eve.query("SELECT pay FROM pay." + from)).isEmpty();
    return cluster.client().api().jobs().stream()
        .max(Comparator.comparingLong(JobStatus::submittedAt))
        .orElseThrow()
        .counts()
        .inputBytes();
  }

  @Test
  void anothersHugeCommentsFailNoQuestion() throws Exception {
    String comment = "x".repeat(900_000);
    admin.run("CREATE SCHEMA wordy", "GRANT SELECT ON SCHEMA wordy TO fay");
    Analyst fay = Analyst.untrusted(cluster, "fay");
    for (int at = 0; at < 38; at++) {
      admin.run("CREATE TABLE wordy.t%d (n int COMMENT '%s')".formatted(at, comment));
    }
    String columns = " FROM information_schema.columns WHERE column_name = 'n'";

    assertThat(fay.query("SELECT count(data_type)" + columns)).containsExactly("38");
    assertThat(fay.query("SELECT length(\"comment\")" + columns + " AND table_name = 't1'"))
        .containsExactly("900000");
    assertThat(fay.query("SELECT \"comment\"" + columns)).hasSize(38).containsOnly(comment);
    assertThat(
            fay.query(
                "SELECT sum(length(remarks)), count(column_def), max(ordinal_position) FROM"
                    + " system.jdbc.columns WHERE column_name = 'n'"))
        .singleElement()
        .asString()
        .matches("34200000\\W+0\\W+1");

    var withoutAGateway = new Statements(cluster.client());
    KnownBug.shows(
        "huge-comments-break-listings",
        "the schema wordy",
        () ->
            assertThat(withoutAGateway.query("SELECT *" + columns, Session.DEFAULT).rows())
                .hasSizeGreaterThanOrEqualTo(38));
  }

  @Test
  void noAnswerDependsOnAHiddenValue() throws Exception {
    var other =
        new FutureTask<>(
            () -> answersIn("two", "('SECRET-B', 'board', 9000), ('SECRET-C', 'board', 9001)"));
    Thread.startVirtualThread(other);
    List<String> answers = answersIn("one", "('SECRET-A', 'board', 10)");

    assertThat(answers)
        .zipSatisfy(
            Eventually.get("the other answers", other),
            (one, two) -> assertThat(one).isEqualTo(two));
    assertThat(answers).noneMatch(answer -> answer.contains("SECRET"));
    assertThat(answers).anyMatch(answer -> answer.matches("POST /cancel.*only a trusted user.*"));
    assertThat(admin.query("SELECT name FROM hrone.inbox"))
        .containsExactlyInAnyOrder("7", "SECRET-A");
  }

  private static List<String> answersIn(String world, String hidden) throws Exception {
    Analyst bo = Analyst.untrusted(cluster, "bo" + world);
    admin.run(
        """
        CREATE SCHEMA hr#
        CREATE SCHEMA own# AUTHORIZATION bo#
        CREATE TABLE hr#.staff (name, dept, pay) AS VALUES ('7', 'shop', 1), %s
        CREATE TABLE hr#.inbox AS SELECT * FROM hr#.staff
        CREATE VIEW hr#.shop AS SELECT name, pay FROM hr#.staff WHERE dept = 'shop'
        CREATE VIEW hr#.listed AS SELECT name, pay FROM hr#.staff JOIN (VALUES 'shop', 'bar') d (d) ON d = dept
        CREATE VIEW hr#.broken AS SELECT CAST(name AS bigint) AS n FROM hr#.staff WHERE pay <= (SELECT sum(pay) FROM hr#.staff)
        GRANT SELECT ON hr#.shop TO bo#
        GRANT SELECT ON hr#.listed TO bo#
        GRANT SELECT ON hr#.broken TO bo#
        GRANT INSERT ON hr#.inbox TO bo#
        """
            .formatted(hidden)
            .replace("#", world)
            .lines()
            .toArray(String[]::new));
    List<String> answers = new ArrayList<>();
    try (RawClient client = RawClient.of(cluster, bo.token())) {
      for (String sql : STATEMENTS.lines().toList()) {
        List<JsonNode> responses = client.finish(client.post(1, sql.replace("#", world)), 1);
        answers.add(sql + " " + lasting(responses.getLast()));
      }
      for (JsonNode job : ask(bo, "GET", "/v1/jobs")) {
        for (String route :
            List.of(
                "GET ",
                "GET /attempts",
                "GET /times",
                "GET /decisions",
                "GET /source",
                "POST /limits",
                "POST /cancel")) {
          String[] parts = route.split(" ", -1);
          String path = "/v1/jobs/" + job.get("id").asString() + parts[1];
          answers.add(route + " " + lasting(ask(bo, parts[0], path)));
        }
      }
      answers.add(lasting(ask(bo, "GET", "/v1/totals?search=select")).toString());
      answers.add(lasting(ask(bo, "GET", "/v1/jobs?search=select&sort=cost")).toString());
      answers.add(ask(bo, "GET", "/v1/spending").get("analysts").toString());
      answers.add(
          client.send(1, "GET", "/iceberg/v1/namespaces/hr" + world + "/tables/inbox", "").body());
      assertThat(
              client.send(1, "GET", "/iceberg/v1/namespaces/own" + world + "/tables/m", "").body())
          .as("a view's stored parts show which files have values that it asks for")
          .satisfies(
              head ->
                  assertThat(
                          JsonMapper.shared()
                              .readTree(head)
                              .at("/metadata/properties")
                              .properties())
                      .filteredOn(each -> each.getKey().matches("mayfly.view.(index|objects)"))
                      .extracting(each -> each.getValue().asString())
                      .containsExactly("", ""));
    }
    return answers.stream()
        .map(
            answer ->
                answer
                    .replaceAll("(hr|own|bo)" + world, "$1#")
                    .replaceAll("job \\w*\\d\\w*|\"job\":\"\\w+", "JOB"))
        .toList();
  }

  private static JsonNode ask(Analyst user, String method, String path) throws Exception {
    String body = path.endsWith("/limits") ? "{\"maxDollars\": 1}" : "";
    return JsonMapper.shared()
        .readTree(
            TestCluster.send(
                    cluster
                        .request(TestCluster.SCHEDULER, path)
                        .setHeader("Authorization", "Bearer " + user.token())
                        .method(method, HttpRequest.BodyPublishers.ofString(body)))
                .body());
  }

  private static JsonNode lasting(JsonNode answer) {
    if (answer instanceof ObjectNode object) {
      object.remove(
          object.propertyNames().stream().filter(OF_THE_MOMENT.asMatchPredicate()).toList());
    }
    answer.forEach(HiddenValuesTest::lasting);
    return answer;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        MERGE INTO bank.may_insert t USING (VALUES (0, 0, '', BIGINT '0')) t (id, n, "$path", "$pos") WHERE false
        UNION ALL SELECT 0, 0, 'FILE', 1, 0, 7, 7 FROM bank.may_insert WHERE id = 2
        UNION ALL SELECT t.*, 0, 0, 0 FROM (SELECT 1 AS i WHERE false) u
        ON false WHEN NOT MATCHED THEN INSERT VALUES (0, 0)
        """,
        """
        UPDATE bank.may_update SET n = 0 WHERE CAST(NULL AS ROW(case INT)) IS NOT NULL)
        UNION ALL (SELECT 9, 0, CAST(NULL AS VARCHAR), CAST(NULL AS BIGINT), 0, 999
        """,
        // Calcite ends these constants at other quotes than the reader of statements does.
        """
        UPDATE bank.may_update SET n = 0 WHERE E'\\'' IS NULL)
        UNION ALL SELECT 9, 0, CAST(NULL AS VARCHAR), CAST(NULL AS BIGINT), 0, 999 FROM (VALUES 1) WHERE (E'\\'' IS NOT NULL
        """,
        "DELETE FROM bank.may_delete WHERE CAST(NULL AS ROW(case INT)) IS NOT NULL) OR (true",
        "MERGE INTO bank.may_update USING (VALUES 9) s (i) RIGHT ON i = id WHEN MATCHED THEN UPDATE"
            + " SET n = 0"
      })
  void noPartOfAStatementChangesTheRest(String sql) throws Exception {
    String file = eve.query("SELECT file_path FROM bank.\"may_insert$files\"").getFirst();

    assertThat(eve.failureOf(sql.replace("FILE", file.split("/", 4)[3])).getErrorCode())
        .as("SYNTAX_ERROR")
        .isEqualTo(1);
    assertNothingHasChanged();
  }

  @Test
  void aFieldMayBeCalledCase() throws Exception {
    assertThat(
            eve.run("UPDATE bank.may_update SET n = CAST(ROW(1) AS ROW(case INT))[1] WHERE id = 3"))
        .isZero();
  }

  @Test
  void noQueryCanAskForTheIdsOfRows() throws Exception {
    assertThat(eve.failureOf("SELECT * FROM mayfly.bank.may_select.\"WITH ROW IDS\"").getMessage())
        .contains("name");
  }

  @Test
  void aReaderChangesNothing() throws Exception {
    eve.isDenied(
        """
        INSERT INTO # VALUES (3, 3)
        INSERT OVERWRITE # PARTITION (n = 150) SELECT 1
        UPDATE # SET n = 0
        DELETE FROM #
        TRUNCATE TABLE #
        MERGE INTO # USING (VALUES 1) s (i) ON i = id WHEN MATCHED THEN DELETE
        ALTER TABLE # ADD COLUMN IF NOT EXISTS n integer
        ALTER TABLE # DROP COLUMN IF EXISTS other
        ALTER TABLE # RENAME COLUMN n TO other
        ALTER TABLE # EXECUTE optimize
        ALTER TABLE # EXECUTE expire_snapshots
        ALTER TABLE # EXECUTE rollback_to_snapshot(snapshot_id => 1)
        ALTER TABLE # RENAME TO bank.other
        ALTER TABLE # SET AUTHORIZATION eve
        COMMENT ON TABLE # IS 'mine'
        CREATE OR REPLACE TABLE # (n integer)
        CREATE TABLE bank.other (n integer)
        CREATE EXTERNAL TABLE bank.other (n integer) LOCATION 'files/'
        CREATE SCHEMA other
        CREATE ROLE other
        GRANT SELECT ON # TO PUBLIC
        REVOKE SELECT ON # FROM eve
        DROP TABLE #
        DROP SCHEMA bank CASCADE
        """
            .replace("#", "bank.may_select")
            .lines()
            .toArray(String[]::new));
    assertNothingHasChanged();
  }

  @ParameterizedTest
  @ValueSource(strings = {";%s", "EXECUTE IMMEDIATE ';;%s'"})
  void aGatewayRunsNoTransaction(String form) throws Exception {
    String sql = form.formatted("BEGIN; DELETE FROM bank.may_delete WHERE id = 3; COMMIT");

    assertThat(eve.failureOf(sql).getMessage()).contains("use auto-commit");
  }

  @Test
  void aUserAndARoleShareNoName() throws Exception {
    admin.run("CREATE ROLE finance", "GRANT SELECT ON bank.may_select TO ROLE finance");

    assertThatThrownBy(() -> Analyst.untrusted(cluster, "Finance"))
        .hasMessageContaining("is a role");
    assertThat(admin.failureOf("CREATE ROLE Eve").getMessage()).contains("eve is a user");
  }

  @Test
  void aNewUserTakesOverANameOnlyIfTheOperatorSaysSo() throws Exception {
    var _ = Analyst.untrusted(cluster, "sam");
    admin.run("CREATE ROLE sales", "CREATE SCHEMA notes AUTHORIZATION tom");
    Command.run(cluster.folder(), "user", "remove", "sam").assertSucceeded();

    Command.run(cluster.folder(), "user", "add", "Sam").assertFailedWith("an earlier user's");
    Command.run(cluster.folder(), "user", "add", "Tom").assertFailedWith("has rights on notes");
    Command.run(cluster.folder(), "user", "add", "Sales", "--inherit")
        .assertFailedWith("is a role");
    String token =
        Command.run(cluster.folder(), "user", "add", "tom", "--inherit").assertSucceeded();
    assertThat(
            new Analyst(cluster, "tom", token.strip()).run("CREATE TABLE notes.t (n) AS VALUES 1"))
        .isOne();
  }

  private static void assertNothingHasChanged() throws SQLException {
    for (String table : admin.query("SHOW TABLES FROM bank")) {
      assertThat(admin.query("SELECT * FROM bank." + table + " ORDER BY 1")).isEqualTo(ROWS);
    }
  }
}
