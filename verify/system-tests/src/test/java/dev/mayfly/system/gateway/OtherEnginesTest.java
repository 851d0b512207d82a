package dev.mayfly.system.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.Installation;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Other engines read Mayfly's tables, and Mayfly reads theirs. */
class OtherEnginesTest {
  private static final Path HOME = Installation.find().home();

  private static TestCluster cluster;
  private static Analyst admin;
  private static Analyst ana;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, spec -> spec.gateways(1));
    admin = new Analyst(cluster, "admin", cluster.nodes().profile().token());
    ana = Analyst.untrusted(cluster, "ana");
    admin.run(
        "CREATE SCHEMA lake",
        "CREATE SCHEMA ana AUTHORIZATION ana",
        "CREATE SCHEMA shop",
        "USE shop",
        "CREATE TABLE orders WITH (partitioning = ARRAY['day']) AS SELECT * FROM (VALUES (1, DATE"
            + " '2027-01-01', ARRAY['a']), (2, DATE '2027-01-02', ARRAY['b']), (3, DATE"
            + " '2027-01-02', ARRAY['é'])) t (id, day, tags)",
        "DELETE FROM orders WHERE id = 2",
        "CREATE TABLE inbox (id bigint)",
        "CREATE TABLE \"a b/é+\" (id bigint)",
        "CREATE VIEW shown AS SELECT * FROM \"a b/é+\"",
        "GRANT SELECT ON orders TO ana",
        "GRANT SELECT ON shown TO ana",
        "GRANT INSERT ON inbox TO ana");
    Path tables = HOME.resolve("dataflow/sql/src/test/resources/spark-tables.zip");
    try (var zip = new ZipInputStream(Files.newInputStream(tables))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (entry.getName().matches(".*/(positions|equality|adopted)/.*")) {
          cluster.store().put(entry.getName(), zip.readAllBytes());
        }
      }
    }
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void pyicebergAndMayflyReadEachOthersTables(@TempDir Path dir) throws Exception {
    Path python = HOME.resolve(".tools/pyiceberg/bin/python");
    assumeTrue(Files.exists(python) || Boolean.getBoolean("mayfly.ci"), "run scripts/get-checks");
    var command =
        new ProcessBuilder(
            python.toString(),
            HOME + "/verify/system-tests/src/test/python/iceberg_client.py",
            cluster.nodes().url("gateway-1").resolve("/iceberg").toString());
    command.environment().clear();
    command.environment().putAll(cluster.nodes().profile().environment());
    command
        .environment()
        .putAll(
            Map.of(
                "TRUSTED",
                admin.token(),
                "UNTRUSTED",
                ana.token(),
                "AWS_EC2_METADATA_DISABLED",
                "true"));
    Path printed = dir.resolve("out");
    Process process = command.redirectErrorStream(true).redirectOutput(printed.toFile()).start();
    try {
      int status = Eventually.get("pyiceberg ends", process.onExit()).exitValue();
      assertThat(status).as("%s", Files.readString(printed)).isZero();
    } finally {
      process.destroyForcibly();
    }

    assertThat(admin.query(declare("t", "python") + "; SELECT number, day, tags[1] FROM t"))
        .containsExactly("3|2027-01-02|é", "3|2027-01-02|é");
  }

  @ParameterizedTest
  @CsvSource({
    "POST, namespaces, to create a namespace",
    "POST, namespaces/shop/tables, to create a table",
    "POST, namespaces/shop/tables/orders, to commit to a table",
    "POST, transactions/commit, to commit to a table",
    "DELETE, namespaces/shop/tables/orders, to drop a table"
  })
  void theCatalogRefusesWritesByName(String method, String path, String name) throws Exception {
    try (RawClient client = RawClient.of(cluster, admin.token())) {
      HttpResponse<String> response = client.send(1, method, "/iceberg/v1/" + path, "{}");

      assertThat(response.statusCode()).isEqualTo(403);
      assertThat(response.body()).contains("read-only", name);
    }
  }

  @Test
  void anIncrementalReaderFindsEverySnapshotSinceItsLast() throws Exception {
    admin.run("CREATE TABLE ana.busy (id bigint)");
    var _ =
        Parallel.map(
            IntStream.range(0, 130).boxed().toList(),
            26,
            id ->
                new Statements(cluster.client())
                    .execute("INSERT INTO ana.busy VALUES " + id, Session.DEFAULT));

    try (RawClient client = RawClient.of(cluster, admin.token())) {
      String answer = client.send(1, "GET", "/iceberg/v1/namespaces/ana/tables/busy", "").body();
      TableMetadata table = LoadTableResponseParser.fromJson(answer).tableMetadata();

      assertThat(table.properties()).containsKey("mayfly.history");
      assertThat(SnapshotUtil.ancestorIds(table.currentSnapshot(), table::snapshot)).hasSize(130);
      assertThat(table.snapshotLog()).hasSize(130);
    }
  }

  @Test
  void theCatalogGivesNobodyKeys() throws Exception {
    Map<String, String> store = cluster.nodes().profile().environment();
    for (Analyst user : List.of(admin, ana)) {
      try (RawClient client = RawClient.of(cluster, user.token())) {
        String answers =
            client.send(1, "GET", "/iceberg/v1/config", "").body()
                + client.send(1, "GET", "/iceberg/v1/namespaces/shop/tables/orders", "").body();

        assertThat(answers)
            .contains("current-snapshot-id")
            .doesNotContain(store.get("MAYFLY_STORAGE_SECRET_KEY"));
        assertThat(answers.contains("s3.endpoint")).isEqualTo(user.equals(admin));
      }
    }
  }

  @Test
  void anUntrustedUserReadsSparksTableOnlyByAGrant() throws Exception {
    admin.run(declare("lake.events", "spark/db/positions"));
    ana.isDenied(
        "SELECT * FROM lake.events",
        declare("ana.events", "spark/db/positions"),
        declare("t", "spark/db/positions") + "; SELECT * FROM t");
    admin.run("GRANT SELECT ON lake.events TO ana");

    assertThat(ana.query("SELECT * FROM lake.events ORDER BY 1, 2, 3"))
        .isEqualTo(sparksRows("positions"));
    String first = metadataOf("positions").replaceFirst(".*\"snapshot-log\":[^}]*:(\\d+)}.*", "$1");
    assertThat(ana.query("SELECT count(*) FROM lake.events FOR VERSION AS OF " + first))
        .containsExactly("1200");
    for (String write :
        List.of(
            "INSERT INTO lake.events VALUES (1, 'a', 'b')",
            "DELETE FROM lake.events",
            "ALTER TABLE lake.events ADD COLUMN more bigint")) {
      assertThat(admin.failureOf(write).getMessage()).contains("is an external table");
    }
  }

  @Test
  void aViewsReaderLearnsNoLocationFromAWriteThatCannotBePlanned() throws Exception {
    String head = "hidden/metadata/last.metadata.json";
    cluster.store().put(head, metadataOf("positions").getBytes(UTF_8));
    cluster.store().put("hidden/files/a.csv", "id\n1\n".getBytes(UTF_8));
    admin.run(
        "USE lake",
        declare("lake.iceberg", "hidden"),
        "CREATE EXTERNAL TABLE lake.files (id bigint) LOCATION 'hidden/files/'",
        "CREATE VIEW of_iceberg AS SELECT id FROM iceberg",
        "CREATE VIEW of_files AS SELECT id FROM files",
        "GRANT SELECT ON of_iceberg TO ana",
        "GRANT SELECT ON of_files TO ana");
    ana.run("CREATE MATERIALIZED VIEW ana.kept AS SELECT count(*) AS n FROM lake.of_iceberg");
    cluster.store().put(head, metadataOf("positions").replace("/snap-", "/gone-").getBytes(UTF_8));
    cluster.store().delete(List.of("hidden/files/a.csv"));

    for (String sql :
        List.of(
            "CREATE TABLE ana.copied AS SELECT * FROM lake.of_iceberg",
            "CREATE TABLE ana.copied AS SELECT * FROM lake.of_files",
            "CREATE MATERIALIZED VIEW ana.copied AS SELECT * FROM lake.of_iceberg",
            "REFRESH MATERIALIZED VIEW ana.kept",
            "EXPLAIN REFRESH MATERIALIZED VIEW ana.kept")) {
      assertThat(admin.failureOf(sql).getMessage()).contains("hidden");
      assertThat(ana.failureOf(sql).getMessage()).doesNotContain("hidden").contains("log says why");
    }
    String ownMistake =
        "CREATE TABLE ana.copied WITH (partitioning = ARRAY['typo']) AS SELECT * FROM"
            + " lake.of_files";
    assertThat(ana.failureOf(ownMistake).getMessage()).contains("typo");
  }

  @Test
  void aTableInACatalogIsReadAsItIsNowAndShowsNoSecret() throws Exception {
    var served = new AtomicReference<>("equality");
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String sent = exchange.getRequestHeaders().getFirst("Authorization");
            boolean known = sent.equals("Bearer hunter2");
            exchange.sendResponseHeaders(known ? 200 : 401, 0);
            String body =
                known
                    ? "{\"metadata\":" + metadataOf(served.get()) + "}"
                    : "{\"error\":{\"message\":\"" + sent + " is unknown\"}}";
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
    server.start();
    try {
      cluster.store().put("secrets/lake", "hunter2\n".getBytes(UTF_8));
      admin.run(
          "CREATE EXTERNAL TABLE lake.live LOCATION 'db.t' OPTIONS (format 'iceberg', token_file 'secrets/lake', catalog 'http://localhost:%d')"
              .formatted(server.getAddress().getPort()),
          "GRANT SELECT ON lake.live TO ana");
      assertThat(ana.query("SELECT * FROM lake.live ORDER BY 1, 2, 3"))
          .isEqualTo(sparksRows("equality"));

      served.set("adopted");
      assertThat(ana.query("SELECT label, region, tier FROM lake.live WHERE id = 1"))
          .containsExactly("one|eu|basic");
      assertThat(ana.query("DESCRIBE lake.live")).hasSize(9);
      assertThat(ana.query("SHOW CREATE TABLE lake.live").getFirst())
          .contains("secrets/lake")
          .doesNotContain("hunter");

      cluster.store().put("secrets/lake", "hunter3".getBytes(UTF_8));
      assertThat(ana.failureOf("SELECT * FROM lake.live").getMessage())
          .contains("answered 401: Bearer *** is unknown");
      assertThat(ana.query("DESCRIBE lake.live")).hasSize(3);
    } finally {
      server.stop(0);
    }
  }

  private static String declare(String name, String folder) {
    return "CREATE EXTERNAL TABLE %s LOCATION '%s/metadata/last.metadata.json' OPTIONS (format 'iceberg')"
        .formatted(name, folder);
  }

  private static String metadataOf(String table) throws IOException {
    return new String(
        cluster.store().get("spark/db/" + table + "/metadata/last.metadata.json"), UTF_8);
  }

  private static List<String> sparksRows(String table) throws Exception {
    return admin.query(
        "CREATE EXTERNAL TABLE t LOCATION 'expected/%s/now.parquet'; SELECT * FROM t ORDER BY 1, 2, 3"
            .formatted(table));
  }
}
