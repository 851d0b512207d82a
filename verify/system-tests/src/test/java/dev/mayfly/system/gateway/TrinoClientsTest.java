package dev.mayfly.system.gateway;

import static dev.mayfly.system.gateway.Analyst.rows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.TestCluster;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trino's own clients, unchanged, over TLS and with only a token. */
class TrinoClientsTest {
  private static TestCluster cluster;
  private static Analyst admin;
  private static Analyst ana;
  private static Analyst bo;
  private static Analyst cy;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, spec -> spec.gateways(1).tls(true));
    admin = new Analyst(cluster, "admin", cluster.nodes().profile().token());
    ana = Analyst.untrusted(cluster, "ana");
    bo = Analyst.untrusted(cluster, "bo");
    cy = Analyst.untrusted(cluster, "cy");
    admin.run("CREATE SCHEMA sales AUTHORIZATION ana", "CREATE SCHEMA bo AUTHORIZATION bo");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void parametersStayValues(boolean explicitPrepare) throws Exception {
    String table = "typed_" + explicitPrepare;
    String text = "'); DROP TABLE x; -- ? $a \"é😀\\\n";
    Timestamp time = Timestamp.valueOf("2027-01-04 05:06:07");
    try (Connection connection = ana.connect("explicitPrepare", "" + explicitPrepare)) {
      connection.createStatement().execute("USE sales");
      connection
          .createStatement()
          .execute(
              "CREATE TABLE "
                  + table
                  + " (b boolean, i integer, l bigint, d double, m decimal(10,2), s varchar, day"
                  + " date, t timestamp(6), n bigint)");
      try (PreparedStatement insert =
          connection.prepareStatement(
              "INSERT INTO " + table + " VALUES (?, 1-?, ?, ?, ?, ?, ?, ?, ?) -- ?")) {
        insert.setBoolean(1, true);
        insert.setInt(2, -2);
        insert.setLong(3, Long.MIN_VALUE);
        insert.setDouble(4, 0.1);
        insert.setBigDecimal(5, new BigDecimal("12.50"));
        insert.setString(6, text);
        insert.setDate(7, Date.valueOf("2027-01-04"));
        insert.setTimestamp(8, time);
        insert.setNull(9, Types.BIGINT);
        assertThat(insert.executeUpdate()).isOne();
      }
      try (PreparedStatement select =
          connection.prepareStatement("SELECT * FROM " + table + " WHERE s = ? LIMIT ?")) {
        assertThat(select.getMetaData().getColumnTypeName(5)).isEqualTo("decimal(10,2)");
        select.setString(1, text);
        select.setLong(2, 5);
        ResultSet row = select.executeQuery();
        assertThat(row.next()).isTrue();
        Object[] expected = {
          true,
          3,
          Long.MIN_VALUE,
          0.1,
          new BigDecimal("12.50"),
          text,
          Date.valueOf("2027-01-04"),
          time,
          null
        };
        for (int column = 0; column < expected.length; column++) {
          assertThat(row.getObject(column + 1)).isEqualTo(expected[column]);
        }
        assertThat(row.next()).isFalse();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET SESSION mayfly.key = NULL",
        "SET SESSION mayfly.key = current_timestamp",
        "SET SESSION mayfly.key = \"name\"",
        "SET SESSION mayfly.key = ?",
        "SET SESSION mayfly.key = -'a'",
        "SET SESSION mayfly.param.day = current_date",
        "SET SESSION mayfly.param.day =",
        "EXECUTE IMMEDIATE 'SET SESSION mayfly.key = ?' USING NULL"
      })
  void aPropertyDoesNotTakeAWordForItsText(String sql) throws Exception {
    assertThat(ana.failureOf(sql).getMessage()).contains("a text in single quotes or a number");
  }

  @Test
  void aPropertyTakesALiteral() throws Exception {
    try (Connection connection = ana.connect()) {
      var statement = connection.createStatement();
      statement.execute("SET SESSION mayfly.param.a = 'NULL'");
      statement.execute("SET SESSION mayfly.param.b = -1.5");
      statement.execute("SET SESSION mayfly.param.c = true");

      assertThat(Analyst.rows(statement.executeQuery("SELECT $a, $b, $c")))
          .containsExactly("NULL|-1.5|true");
    }
  }

  @Test
  void aParameterIsNotTheNumberOfAColumn() throws Exception {
    String run = "EXECUTE IMMEDIATE 'SELECT %s FROM (VALUES 1, 2, 3) t (n) %s' USING 1";

    assertThat(ana.query(run.formatted("n", "ORDER BY ?, n DESC LIMIT 1"))).containsExactly("3");
    assertThat(ana.query(run.formatted("count(*)", "GROUP BY ?"))).containsExactly("3");
  }

  @Test
  void aQueryTimeoutEndsOnlyWhatOutlastsIt() throws Exception {
    try (Connection connection = ana.connect()) {
      var statement = connection.createStatement();
      statement.execute("SET SESSION mayfly.deadline = '1h'");
      statement.setQueryTimeout(Integer.MAX_VALUE);
      assertThat(Analyst.rows(statement.executeQuery("SELECT 1"))).containsExactly("1");

      statement.setQueryTimeout(1);
      assertThatThrownBy(
              () ->
                  Analyst.rows(
                      statement.executeQuery(
                          """
                          SELECT max(a * b % c) FROM UNNEST(sequence(1, 9000)) x (a),
                            UNNEST(sequence(1, 9000)) y (b), UNNEST(sequence(1, 9000)) z (c)
                          """)))
          .hasMessageContaining("deadline");
    }
  }

  @Test
  void aNullNeedsNoSizeForItsType() throws Exception {
    ana.run("CREATE TABLE sales.nulls (m decimal(9, 2), s varchar)");
    try (Connection connection = ana.connect();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO sales.nulls VALUES (?, ?), (?, 'a')")) {
      insert.setBigDecimal(1, null);
      insert.setNull(2, Types.CHAR);
      insert.setBigDecimal(3, new BigDecimal("1.25"));
      insert.execute();

      assertThat(ana.query("SELECT * FROM sales.nulls ORDER BY m"))
          .containsExactly("1.25|a", "null|null");
    } finally {
      ana.run("DROP TABLE sales.nulls");
    }
  }

  @Test
  void aWriteWarnsOfTheRecordsThatItLeftOut() throws Exception {
    cluster.store().put("dirty/a.csv", "n\n1\nx\ny\n".getBytes(UTF_8));
    admin.run(
        "CREATE SCHEMA dirty",
        "CREATE EXTERNAL TABLE dirty.files (n integer) LOCATION 'dirty' OPTIONS (max_bad_records"
            + " 2)");

    try (Connection connection = admin.connect()) {
      var write = connection.createStatement();
      write.execute("CREATE MATERIALIZED VIEW dirty.clean AS SELECT n FROM dirty.files");

      assertThat((Throwable) write.getWarnings()).hasMessageEndingWith("left out: 2");
    } finally {
      admin.run("DROP SCHEMA dirty CASCADE");
    }
  }

  @Test
  void theOtherTypesGoThroughATableAndTheSessionGivesItsZone() throws Exception {
    UUID id = UUID.fromString("f79c3e09-677c-4bbd-a479-3f349cb785e7");
    try (Connection connection = ana.connect()) {
      var statement = connection.createStatement();
      statement.execute("SET TIME ZONE 'Europe/Oslo'");
      statement.execute(
          "CREATE TABLE sales.others (s smallint, r real, b varbinary, u uuid, t time, tz timestamp"
              + " with time zone) WITH (partitioning = ARRAY['day(tz)'])");
      try (PreparedStatement insert =
          connection.prepareStatement(
              "INSERT INTO sales.others VALUES (?, ?, ?, CAST(? AS uuid), ?, ?)")) {
        insert.setShort(1, (short) -3);
        insert.setFloat(2, 0.1f);
        insert.setBytes(3, new byte[] {0, -1});
        insert.setString(4, id.toString());
        insert.setTime(5, Time.valueOf("05:06:07"));
        insert.setTimestamp(6, Timestamp.valueOf("2027-07-04 01:00:00"));
        assertThat(insert.executeUpdate()).isOne();
      }
      statement.execute(
          "CREATE TABLE sales.copied AS SELECT *, now() AS loaded, TINYINT '1' AS tiny FROM"
              + " sales.others");
      ResultSet row =
          statement.executeQuery(
              "SELECT s, r, b, u, t, tz, tz AT TIME ZONE 'Asia/Tokyo', CAST(tiny AS tinyint) FROM"
                  + " sales.copied WHERE date(tz) = DATE '2027-07-03'");
      assertThat(row.next()).isTrue();
      Object[] expected = {-3, 0.1f, new byte[] {0, -1}, id.toString(), Time.valueOf("05:06:07")};
      for (int column = 0; column < expected.length; column++) {
        assertThat(row.getObject(column + 1)).isEqualTo(expected[column]);
      }
      assertThat(row.getString(6)).isEqualTo("2027-07-03 23:00:00.000000 UTC");
      assertThat(row.getObject(7, ZonedDateTime.class))
          .hasToString("2027-07-04T08:00+09:00[Asia/Tokyo]");
      assertThat(row.getObject(8)).isEqualTo((byte) 1);
    }
  }

  @Test
  void aResultMayRepeatANameAndHoldNestedValues() throws Exception {
    try (Connection connection = ana.connect()) {
      ResultSet row =
          connection
              .createStatement()
              .executeQuery(
                  "SELECT ARRAY[1.5, NULL] AS a, MAP(ARRAY[1], ARRAY['x']) AS a, CAST(ROW(1, 'y')"
                      + " AS ROW(n bigint, s varchar)) AS r");

      assertThat(row.getMetaData().getColumnName(2)).isEqualTo("a");
      assertThat(rows(row)).containsExactly("[1.5, null]|{1=x}|{n=1, s=y}");
    }
  }

  @Test
  void aKeyCommitsOnce() throws Exception {
    ana.run("CREATE TABLE sales.keyed (n integer)");
    for (int sends = 0; sends < 2; sends++) {
      assertThat(
              ana.run(
                  "SET SESSION mayfly.key = 'load/1, a=b'", "INSERT INTO sales.keyed VALUES 1, 2"))
          .isEqualTo(2);
    }

    assertThatThrownBy(
            () ->
                ana.run(
                    "SET SESSION mayfly.key = 'load/1, a=b'", "INSERT INTO sales.keyed VALUES 3"))
        .hasMessageContaining("load/1, a=b");
    ana.run(
        "SET SESSION mayfly.key = 'load/1, a=b'",
        "RESET SESSION mayfly.key",
        "INSERT INTO sales.keyed VALUES 4");
    assertThat(ana.query("SELECT n FROM sales.keyed ORDER BY n")).containsExactly("1", "2", "4");
  }

  @Test
  void aSessionsLimitsReachItsJob() throws Exception {
    try (Connection connection =
        cy.connect(
            "sessionProperties", "mayfly.deadline:5m;mayfly.max_cost:2.5;mayfly.priority:7")) {
      assertThat(rows(connection.createStatement().executeQuery("SELECT 'limited' AS a")))
          .containsExactly("limited");
    }

    assertThat(cluster.client().api().jobs())
        .filteredOn(job -> job.name().contains("limited"))
        .singleElement()
        .extracting(
            JobStatus::analyst,
            job -> job.limits().deadlineMs(),
            job -> job.limits().maxDollars(),
            job -> job.limits().priority())
        .containsExactly("cy", 300_000L, 2.5, 7);
  }

  @Test
  void errorsHaveTrinosNumbersAndPlaces() throws Exception {
    assertThat((Throwable) ana.failureOf("SELECT 1\nFROM sales.nothing"))
        .hasMessageContaining("line 2:6");
    assertThat(ana.failureOf("SELECT * FROM sales.nothing").getErrorCode()).isEqualTo(46);
    assertThat(ana.failureOf("SELECT FROM").getErrorCode()).isEqualTo(1);
    assertThat(ana.failureOf("SET SESSION mayfly.kye = 'a'").getErrorCode()).isEqualTo(14);
    assertThat(ana.failureOf("START TRANSACTION").getErrorCode()).isEqualTo(13);
    assertThat(ana.failureOf("USE nowhere").getErrorCode()).isEqualTo(45);
    assertThat(ana.failureOf("SELECT '" + "x".repeat(5_000_000) + "'").getErrorCode())
        .isEqualTo(35);
    assertThat((Throwable) new Analyst(cluster, "ana", "wrong").failureOf("SELECT 1"))
        .hasMessageContaining("Authentication failed");
  }

  @Test
  void errorsOfRunningJobsHaveTrinosNames() throws Exception {
    ana.run(
        "CREATE TABLE sales.odd (n integer NOT NULL, s varchar)",
        "INSERT INTO sales.odd VALUES (0, 'x'), (2147483647, NULL)");
    try (RawClient raw = RawClient.of(cluster, ana.token())) {
      Map.of(
              "SELECT 1 / n FROM sales.odd", "DIVISION_BY_ZERO",
              "SELECT (SELECT max(1 / b.n) FROM sales.odd b WHERE b.s = a.s) FROM sales.odd a",
                  "DIVISION_BY_ZERO",
              "SELECT 1 / (ordinal_position - 1) FROM information_schema.columns",
                  "DIVISION_BY_ZERO",
              "SELECT n + n FROM sales.odd", "NUMERIC_VALUE_OUT_OF_RANGE",
              "SELECT CAST(s AS integer) FROM sales.odd", "INVALID_CAST_ARGUMENT",
              "SELECT ARRAY[1][n] FROM sales.odd", "INVALID_FUNCTION_ARGUMENT",
              "SELECT (SELECT n FROM sales.odd)", "SUBQUERY_MULTIPLE_ROWS",
              "INSERT INTO sales.odd SELECT nullif(n, 0), s FROM sales.odd", "CONSTRAINT_VIOLATION")
          .forEach(
              (sql, name) ->
                  assertThat(RawClient.errorOf(raw.finish(raw.post(1, sql), 1)))
                      .as(sql)
                      .isEqualTo(name));
    }
  }

  @Test
  void aBrowserSeesOnlyWhatItsUserMayAndStartsNoJob() throws Exception {
    ana.run(
        "CREATE TABLE sales.shown (id bigint NOT NULL, price decimal(8,2))",
        "CREATE TABLE sales.shut (id bigint)",
        "GRANT SELECT ON sales.shown TO cy");
    int jobs = cluster.client().api().jobs().size();

    try (Connection connection = cy.connect("validateConnection", "true")) {
      DatabaseMetaData browser = connection.getMetaData();
      assertThat(connection.isValid(60)).isTrue();
      assertThat(browser.getUserName()).isEqualTo("cy");
      assertThat(browser.getDatabaseMajorVersion()).isPositive();
      assertThat(rows(browser.getCatalogs())).containsExactly("mayfly");
      assertThat(rows(browser.getSchemas())).contains("sales|mayfly");
      assertThat(rows(browser.getTables("mayfly", "sales", "sh%", new String[] {"TABLE"})))
          .singleElement()
          .asString()
          .startsWith("mayfly|sales|shown|TABLE|");
      assertThat(rows(browser.getColumns("mayfly", "sales", "sh%", null)))
          .satisfiesExactly(
              id ->
                  assertThat(id).startsWith("mayfly|sales|shown|id|-5|bigint|").contains("|1|NO|"),
              price ->
                  assertThat(price).startsWith("mayfly|sales|shown|price|3|decimal(8,2)|8|0|2|"));
      assertThat(rows(browser.getTableTypes())).containsExactly("TABLE", "VIEW");
      assertThat(rows(browser.getTypeInfo())).anyMatch(type -> type.startsWith("varchar|12|"));
      for (ResultSet none :
          List.of(
              browser.getProcedures(null, null, null),
              browser.getProcedureColumns(null, null, null, null),
              browser.getUDTs(null, null, null, null),
              browser.getSuperTypes(null, null, null),
              browser.getSuperTables(null, null, null),
              browser.getAttributes(null, null, null, null),
              browser.getPseudoColumns(null, null, null, null))) {
        assertThat(rows(none)).isEmpty();
      }
      assertThat(cluster.client().api().jobs()).hasSize(jobs);
      assertThat(rows(browser.getPrimaryKeys(null, "sales", "shown"))).isEmpty();
      assertThat(rows(browser.getImportedKeys(null, "sales", "shown"))).isEmpty();
    }
  }

  @Test
  void eachRightIsDeniedToTheWrongUser() throws Exception {
    ana.run("CREATE TABLE sales.pay AS SELECT 1 AS id, 'secret' AS amount");
    bo.isDenied(
        "SELECT * FROM sales.pay",
        "SELECT count(*) FROM sales.pay WHERE false",
        "DESCRIBE sales.pay",
        "SHOW CREATE TABLE sales.pay",
        "CREATE VIEW bo.peek AS SELECT * FROM sales.pay",
        "CREATE TABLE bo.peek AS SELECT * FROM sales.pay");

    ana.run("GRANT INSERT ON sales.pay TO bo");
    assertThat(bo.run("INSERT INTO sales.pay VALUES (2, 'more')")).isOne();
    bo.isDenied(
        "SELECT * FROM sales.pay",
        "SELECT count(*) FROM sales.pay",
        "INSERT INTO sales.pay SELECT * FROM sales.pay",
        "CREATE VIEW bo.peek AS SELECT * FROM sales.pay");

    // Not even a plan is made, whose stages would show which files' bounds hold a value.
    List<String> earlier = cluster.client().api().jobs().stream().map(JobStatus::id).toList();
    bo.isDenied(
        "INSERT INTO sales.pay SELECT * FROM sales.pay WHERE id = 1",
        "SELECT * FROM sales.pay FOR VERSION AS OF 5");
    assertThat(cluster.client().api().jobs())
        .allMatch(job -> earlier.contains(job.id()) || job.submittedAt() == 0);
    ana.run("REVOKE INSERT ON sales.pay FROM bo", "GRANT SELECT ON sales.pay TO bo");
    assertThat(bo.query("SELECT count(*) FROM sales.pay")).containsExactly("2");
    bo.isDenied(
        "INSERT INTO sales.pay VALUES (3, '')",
        "DELETE FROM sales.pay",
        "UPDATE sales.pay SET id = 0",
        "DROP TABLE sales.pay",
        "ALTER TABLE sales.pay ADD COLUMN x integer",
        "ALTER TABLE sales.pay RENAME TO bo.pay",
        "CREATE OR REPLACE TABLE sales.pay AS SELECT 1 AS id",
        "GRANT SELECT ON sales.pay TO cy",
        "REVOKE SELECT ON sales.pay FROM bo",
        "CREATE TABLE sales.mine (n integer)");
    assertThat(ana.query("SELECT * FROM sales.pay ORDER BY id"))
        .containsExactly("1|secret", "2|more");
  }

  @Test
  void onlyATrustedUserNamesALocationOrASchema() throws Exception {
    cluster.store().put("raw/a.csv", "n\n7\n".getBytes(UTF_8));

    bo.isDenied(
        "CREATE EXTERNAL TABLE t (n INTEGER) LOCATION 'raw/a.csv'; SELECT * FROM t",
        "CREATE EXTERNAL TABLE bo.t (n INTEGER) LOCATION 'raw/a.csv'",
        "CREATE SCHEMA trap");
    assertThat(
            admin.query(
                "CREATE EXTERNAL TABLE t (n INTEGER) LOCATION 'raw/a.csv'; SELECT * FROM t"))
        .containsExactly("7");
  }

  @Test
  void aViewReadsWithItsOwnersRightsAndItsErrorsHideTheRest() throws Exception {
    ana.run(
        "CREATE TABLE sales.cards AS SELECT * FROM (VALUES (1, 'visa-5500')) t (id, card)",
        "GRANT SELECT ON sales.cards TO bo WITH GRANT OPTION");
    bo.run(
        "CREATE VIEW bo.masked AS SELECT id, substr(card, 8) AS tail FROM sales.cards",
        "GRANT SELECT ON bo.masked TO cy",
        "CREATE VIEW bo.broken AS SELECT CAST(card AS integer) % 10 AS digit FROM sales.cards",
        "GRANT SELECT ON bo.broken TO cy");

    assertThat(cy.query("SELECT * FROM bo.masked")).containsExactly("1|00");
    cy.isDenied("SELECT card FROM bo.masked, sales.cards");
    assertThat((Throwable) bo.failureOf("SELECT * FROM bo.broken"))
        .hasMessageContaining("visa-5500");
    assertThat((Throwable) cy.failureOf("SELECT * FROM bo.broken")).hasMessageNotContaining("visa");
    try (RawClient raw = RawClient.of(cluster, cy.token())) {
      String jobs =
          raw.send(1, "GET", cluster.nodes().url(TestCluster.SCHEDULER) + "/v1/jobs", "").body();
      assertThat(jobs)
          .contains("bo.broken")
          .doesNotContain("visa", "mayfly.sales.cards", "INVALID_CAST");
    }
    ana.run("REVOKE GRANT OPTION FOR SELECT ON sales.cards FROM bo");
    cy.isDenied("SELECT * FROM bo.masked");
    assertThat(bo.query("SELECT * FROM bo.masked")).containsExactly("1|00");
  }

  @Test
  void onlyItsOwnerLearnsWhyAViewIsInvalid() throws Exception {
    ana.run(
        "CREATE TABLE sales.layoffs (n integer)",
        "CREATE VIEW sales.plans AS SELECT n FROM sales.layoffs",
        "GRANT SELECT ON sales.plans TO cy",
        "DROP TABLE sales.layoffs");

    assertThat(ana.failureOf("SELECT * FROM sales.plans").getMessage()).contains("layoffs");
    assertThat(cy.failureOf("SELECT * FROM sales.plans").getMessage())
        .contains("ask its owner")
        .doesNotContain("layoffs");
  }

  @Test
  void aTeamOwnsASchemaThroughARole() throws Exception {
    admin.run(
        "CREATE ROLE finance",
        "GRANT finance TO bo",
        "GRANT finance TO cy",
        "CREATE SCHEMA books AUTHORIZATION ROLE finance");
    bo.run("CREATE TABLE books.days (n integer)");

    assertThat(cy.run("INSERT INTO books.days VALUES 1")).isOne();
    admin.run("REVOKE finance FROM Cy");
    cy.isDenied("SELECT * FROM books.days", "GRANT finance TO cy", "CREATE ROLE ana");
  }

  @ParameterizedTest
  @CsvSource({"checks, trino_client.py", "pandas, pandas_client.py"})
  void pythonsClientsWork(String tools, String script, @TempDir Path dir) throws Exception {
    try (var python =
        PythonScript.start(
            tools,
            script,
            dir,
            List.of(ana, bo),
            cluster.nodes().url("gateway-1"),
            cluster.folder().resolve("tls/public.crt"))) {
      python.awaitSuccess();
    }
  }
}
