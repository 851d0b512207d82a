package dev.mayfly.system.attached;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Installation;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.IcebergServer;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Runs beside_spark.py, which CI does not. CONTRIBUTING.md has the command. */
@EnabledIfSystemProperty(named = "mayfly.spark.python", matches = ".+")
class BesideSparkTest {
  @Test
  @Timeout(value = 1, unit = TimeUnit.HOURS)
  void sparkAndMayflyShareTables(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, spec -> spec.gateways(1));
        IcebergServer server = IcebergServer.beside(cluster)) {
      var _ =
          new Statements(cluster.client())
              .execute(server.attaching("lake", server.url()), Session.DEFAULT);
      Path home = Installation.find().home();
      String python = System.getProperty("mayfly.spark.python");
      var command =
          new ProcessBuilder(
              python,
              "-Bu",
              home + "/verify/system-tests/src/test/python/beside_spark.py",
              server.url().toString(),
              cluster.nodes().url("gateway-1").toString(),
              System.getProperty("mayfly.spark.jars"),
              System.getProperty("mayfly.seed", "1"));
      command.environment().clear();
      command.environment().putAll(cluster.nodes().profile().environment());
      command
          .environment()
          .putAll(
              Map.of(
                  "ADMIN",
                  cluster.nodes().profile().token(),
                  "AWS_EC2_METADATA_DISABLED",
                  "true",
                  "JAVA_HOME",
                  System.getProperty("mayfly.spark.java"),
                  "PATH",
                  "/usr/bin:/bin",
                  "PYSPARK_PYTHON",
                  python,
                  "PYTHONPATH",
                  home + "/clients/python/src",
                  "SPARK_LOCAL_IP",
                  "127.0.0.1"));
      Path log = dir.resolve("spark.log");
      Process process = command.redirectError(log.toFile()).start();
      try {
        process.inputReader().lines().forEach(System.out::println);
        assertThat(process.waitFor()).as("see %s", log).isZero();
      } finally {
        process.destroyForcibly();
      }
    }
  }
}
