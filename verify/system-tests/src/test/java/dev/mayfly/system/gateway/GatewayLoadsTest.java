package dev.mayfly.system.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A user with only a token and grants loads files, and another engine reads the table. */
class GatewayLoadsTest {
  @Test
  void anAnalystLoadsThroughJdbcAndPython(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, spec -> spec.gateways(1))) {
      var admin = new Analyst(cluster, "admin", cluster.nodes().profile().token());
      Analyst ana = Analyst.untrusted(cluster, "ana");
      cluster.store().put("in/a.csv", "n\n1\n2\n".getBytes(UTF_8));
      admin.run(
          "CREATE SCHEMA web",
          "CREATE EXTERNAL TABLE web.raw (n INT) LOCATION 'in/'",
          "CREATE TABLE web.t (n INT)",
          "GRANT INSERT ON web.t TO ana");
      String copy = "COPY INTO web.t FROM web.raw";
      assertThat(ana.failureOf(copy).getMessage()).contains("web.raw");
      admin.run("GRANT SELECT ON web.raw TO ana");

      assertThat(ana.run(copy)).isEqualTo(2);
      ana.isDenied(
          "SELECT * FROM web.\"t$loads\"",
          "CREATE EXTERNAL TABLE own (n INT) LOCATION 'in/'; COPY INTO web.t FROM own");
      cluster.store().put("in/0.csv", "n\n3\n".getBytes(UTF_8));
      assertThat(ana.run(copy)).isEqualTo(1);

      cluster.store().put("in/b.csv", "n\n4\n5\n".getBytes(UTF_8));
      Map<String, String> store = cluster.nodes().profile().environment();
      try (var python =
          PythonScript.start(
              "pyiceberg",
              "loads.py",
              dir,
              List.of(admin, ana),
              cluster.nodes().url("gateway-1"),
              store.get("MAYFLY_STORAGE_ENDPOINTS"),
              store.get("MAYFLY_STORAGE_REGION"),
              store.get("MAYFLY_STORAGE_ACCESS_KEY"),
              store.get("MAYFLY_STORAGE_SECRET_KEY"))) {
        python.awaitSuccess();
      }
    }
  }
}
