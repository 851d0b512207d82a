package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Role;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Users who have only a token change rows cheaply, are told when they could have, and erase them.
 */
class DeleteFilesTest {
  private static final String ON_READ =
      "\"write.delete.mode\" = 'merge-on-read', extra_properties = MAP(ARRAY['write.update.mode',"
          + " 'write.merge.mode'], ARRAY['merge-on-read', 'merge-on-read'])";

  /** They are enough for workers to plan the later stages of a MERGE. */
  private static final String ROWS =
      """
      SELECT a * 1000 + b AS id, 0 AS v, md5(to_utf8(CAST(a * 1000 + b AS varchar))) AS noise
      FROM UNNEST(sequence(0, 299)) x(a), UNNEST(sequence(0, 999)) y(b)\
      """;

  private static final String MERGE =
      """
      MERGE INTO %s t USING (SELECT id * 3001 AS id FROM s.big WHERE id < 120) c ON t.id = c.id
      WHEN MATCHED THEN UPDATE SET v = t.v + 1 WHEN NOT MATCHED THEN INSERT (id, v) VALUES (c.id, 1)\
      """;

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Analyst admin;
  private static Analyst owner;
  private static Analyst writer;

  @BeforeAll
  static void start() throws Exception {
    cluster =
        TestCluster.start(
            folder,
            spec -> spec.gateways(1).schedulers(1).option(Role.GATEWAY, "result-lifetime", "20s"));
    admin = new Analyst(cluster, "admin", cluster.nodes().profile().token());
    owner = Analyst.untrusted(cluster, "bo");
    writer = Analyst.untrusted(cluster, "cy");
    admin.run("CREATE SCHEMA s AUTHORIZATION bo");
    owner.run(
        "CREATE TABLE s.big AS " + ROWS, "GRANT SELECT, INSERT, UPDATE, DELETE ON SCHEMA s TO cy");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  /** Runs a statement, and gives its warning or nothing. */
  private static String warningOf(Analyst user, String sql) throws SQLException {
    try (Connection connection = user.connect();
        Statement statement = connection.createStatement()) {
      statement.executeLargeUpdate(sql);
      return statement.getWarnings() == null ? "" : statement.getWarnings().getMessage();
    }
  }

  /** For each kind of file, how many there are and the rows that they hold. */
  private static List<String> filesOf(String table) throws SQLException {
    return owner.query(
        "SELECT content, sum(record_count) FROM s.\"" + table + "$files\" GROUP BY 1 ORDER BY 1");
  }

  @Test
  void smallChangesWriteDeleteFilesOnceTheTableAsksForThem() throws Exception {
    owner.run("CREATE TABLE s.t AS SELECT * FROM s.big");
    assertThat(warningOf(writer, MERGE.formatted("s.t")))
        .contains("To change 120 of the rows", "write.merge.mode");
    assertThat(filesOf("t")).containsExactly("0|300020");

    writer.isDenied("ALTER TABLE s.t SET PROPERTIES " + ON_READ);
    owner.run("ALTER TABLE s.t SET PROPERTIES " + ON_READ);
    assertThat(owner.query("SHOW CREATE TABLE s.t").getFirst())
        .contains("\"write.update.mode\" = 'merge-on-read'");
    assertThat(warningOf(writer, MERGE.formatted("s.t"))).isEmpty();
    assertThat(writer.run("UPDATE s.t SET v = 100 WHERE id IN (1, 2)")).isEqualTo(2);
    assertThat(writer.run("DELETE FROM s.t WHERE id BETWEEN 3 AND 7")).isEqualTo(5);
    assertThat(filesOf("t")).containsExactly("0|300142", "1|127");
    String total = "SELECT (SELECT count(*) FROM s.t), count(*), sum(v) FROM s.t WHERE v >= 0";
    assertThat(writer.query(total)).containsExactly("300015|300015|440");

    assertThat(warningOf(owner, "ALTER TABLE s.t EXECUTE expire_snapshots"))
        .contains("still hold 127 rows");
    owner.run("ALTER TABLE s.t EXECUTE optimize");
    assertThat(filesOf("t")).containsExactly("0|300015");
    assertThat(writer.query(total)).containsExactly("300015|300015|440");

    assertThat(writer.run("DELETE FROM s.t WHERE id % 10 > 0")).isGreaterThan(260_000);
    assertThat(filesOf("t")).as("most rows of each file have gone").hasSize(1);
  }

  @Test
  void aPropertyGoesBackToItsDefault() throws Exception {
    owner.run(
        "CREATE TABLE s.plain (n int)",
        "CREATE TABLE s.reset (n int) WITH (partitioning = ARRAY['n'], sorted_by = ARRAY['n'],"
            + " compression_codec = 'GZIP', \"write.merge.mode\" = 'merge-on-read',"
            + " snapshot_retention = '7d', auto_optimize = true)",
        "ALTER TABLE s.reset SET PROPERTIES partitioning = DEFAULT, sorted_by = DEFAULT, format ="
            + " DEFAULT, compression_codec = DEFAULT, \"write.merge.mode\" = default,"
            + " snapshot_retention = DEFAULT, auto_optimize = DEFAULT, format_version = DEFAULT");

    assertThat(owner.query("SHOW CREATE TABLE s.reset").getFirst().replace("reset", "plain"))
        .isEqualTo(owner.query("SHOW CREATE TABLE s.plain").getFirst());
    assertThat(owner.failureOf("ALTER TABLE s.reset SET PROPERTIES size = DEFAULT").getMessage())
        .contains("size is not supported");
  }

  @Test
  void aPropertyThatIsWrongIsRefused() throws Exception {
    Map<String, String> problems =
        Map.of(
            "\"write.merge.mode\" = 'lazy'", "can only be copy-on-write or merge-on-read",
            "compression_codec = 'LZ4'", "can only be ZSTD, SNAPPY, GZIP or NONE",
            "extra_properties = MAP(ARRAY['mayfly.history'], ARRAY['x'])",
                "mayfly.history is not supported",
            "extra_properties = MAP(ARRAY['write.merge.mode'], ARRAY[])",
                "as many values as names");
    for (Map.Entry<String, String> each : problems.entrySet()) {
      assertThat(
              owner
                  .failureOf("CREATE TABLE s.bad (n int) WITH (" + each.getKey() + ")")
                  .getMessage())
          .contains(each.getValue());
    }
  }

  /** The value is in an input, two tables, a view, a query's result and a failed job's work. */
  @Test
  void theGuidesStepsLeaveAnErasedValueInNoObject() throws Exception {
    // The least of each text column, so that bounds have it too. No statement spells it.
    String secret = "Aq7Zx9Kv2Wm5Jr8";
    putText("in/a.csv", "id,name\n1,%s\n2,bea\n3,cal\n4,dan\n5,eli\n".formatted(secret));
    admin.run("CREATE EXTERNAL TABLE s.raw (id int, name varchar) LOCATION 'in/'");
    owner.run(
        "CREATE TABLE s.people WITH (%s) AS SELECT id, name, name AS part FROM s.raw WHERE false"
            .formatted(ON_READ),
        "INSERT INTO s.people SELECT id, name, 'all' FROM s.raw",
        "ALTER TABLE s.people SET PROPERTIES partitioning = ARRAY['part']",
        "INSERT INTO s.people SELECT id + 10 * n, name, name FROM s.raw, UNNEST(sequence(1, 3))"
            + " x(n) WHERE id = 1",
        "UPDATE s.people SET id = 101 WHERE id = 11",
        "CREATE TABLE s.copy AS SELECT * FROM s.people",
        "CREATE MATERIALIZED VIEW s.names AS SELECT name, count(*) AS n FROM s.people GROUP BY"
            + " name");
    // It fails in its last stage, and keeps the rows of those before.
    assertThat(
            owner
                .failureOf(
                    "CREATE TABLE s.never WITH (partitioning = ARRAY['name']) AS SELECT name, 1 /"
                        + " (count(*) - count(id)) AS n FROM (SELECT * FROM s.people UNION ALL"
                        + " SELECT id, to_hex(noise), NULL FROM s.big) GROUP BY name")
                .getMessage())
        .contains("zero");
    assertThat(
            owner.query(
                "SELECT name FROM s.people UNION ALL SELECT to_hex(noise) FROM s.big WHERE id <"
                    + " 20000"))
        .contains(secret);

    assertThat(writer.run("DELETE FROM s.people WHERE id % 10 = 1")).isEqualTo(4);
    owner.run(
        "ALTER TABLE s.people EXECUTE expire_snapshots(retention_threshold => '0s', retain_last =>"
            + " 2)");
    assertThat(filesOf("people")).containsExactly("0|5", "1|1");
    putText("in/a.csv", "id,name\n2,bea\n");
    owner.run(
        "REFRESH MATERIALIZED VIEW s.names",
        "DELETE FROM s.copy WHERE id % 10 = 1",
        "ALTER TABLE s.copy EXECUTE expire_snapshots(retention_threshold => '0s')");
    String hiding =
        owner.query("SELECT file_path FROM s.\"people$files\" WHERE content = 0").getFirst();
    assertThat(objectsWith(secret)).anyMatch(hiding::endsWith);

    owner.run("ALTER TABLE s.people EXECUTE expire_snapshots(retention_threshold => '0s')");
    Eventually.until("no object to have the value", () -> objectsWith(secret), List::isEmpty);
    // The rows between stages may be compressed, so the search can't see into them.
    Eventually.until(
        "jobs to leave only the objects of tables and views",
        () ->
            cluster.keys("_mayfly/jobs/").stream()
                .filter(key -> !key.matches(".*(parquet|avro|json|part|released)"))
                .toList(),
        List::isEmpty);
    assertThat(owner.query("SELECT name FROM s.people ORDER BY id"))
        .containsExactly("bea", "cal", "dan", "eli");
  }

  private static void putText(String key, String text) throws IOException {
    cluster.store().put(key, text.getBytes(StandardCharsets.UTF_8));
  }

  private static List<String> objectsWith(String text) throws Exception {
    List<String> found = new ArrayList<>();
    for (String key : cluster.keys("")) {
      try {
        if (holds(key, cluster.store().get(key), text)) {
          found.add(key);
        }
      } catch (NoSuchObjectException deletedMeanwhile) {
        // It holds nothing.
      }
    }
    return found;
  }

  /** It looks at the bytes, and at the values of the formats that would hide them. */
  private static boolean holds(String key, byte[] bytes, String text) throws Exception {
    if (new String(bytes, StandardCharsets.ISO_8859_1).contains(text)) {
      return true;
    } else if (key.endsWith(".avro")) {
      try (var records =
          new DataFileStream<>(new ByteArrayInputStream(bytes), new GenericDatumReader<>())) {
        return StreamSupport.stream(records.spliterator(), false)
            .anyMatch(each -> each.toString().contains(text));
      }
    } else if (!key.endsWith(".parquet")) {
      return false;
    }
    Path file = Files.write(folder.resolve("searched.parquet"), bytes);
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement search = duck.createStatement()) {
      return search
          .executeQuery(
              "FROM '%s' t WHERE contains(t::VARCHAR, '%s') LIMIT 1".formatted(file, text))
          .next();
    }
  }
}
