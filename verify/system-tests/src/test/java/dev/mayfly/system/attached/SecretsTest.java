package dev.mayfly.system.attached;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Role;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.IcebergServer;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.statements.Analyst;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A catalog's secret goes from the gateways' settings to the catalog, and nowhere else. */
class SecretsTest {
  private static final String VARIABLE = "MAYFLY_CATALOG_LAKE_TOKEN";
  private static final String TOKEN = "correct-horse-battery";

  @Test
  void onlyGatewaysHaveIt(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, spec -> spec.gateways(1));
        IcebergServer server = IcebergServer.beside(cluster);
        HttpProxy proxy = new HttpProxy()) {
      proxy.answerItself(
          head ->
              Optional.of("HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n")
                  .filter(_ -> !head.contains("Bearer " + TOKEN)));
      String attach =
          server
              .attaching("lake", proxy.forwardTo(server.url()))
              .replace("prefixes", "\"iceberg.rest-catalog.security\" = 'OAUTH2', prefixes");
      Analyst sql = Analyst.inNewSchema(cluster, "own");
      sql.assertRefused(attach, "each gateway needs either " + VARIABLE);

      Path settings = cluster.folder().resolve(Secrets.FILE);
      Files.writeString(settings, VARIABLE + "=" + TOKEN + "\n", StandardOpenOption.APPEND);
      cluster.crashAndRestart("gateway-1");
      sql.run(attach + "; CREATE TABLE lake.db.t (a int); INSERT INTO lake.db.t VALUES 1");

      assertThat(sql.rows("SELECT * FROM lake.db.t")).containsExactly("1");
      assertThat(Role.values())
          .filteredOn(role -> role.needs(VARIABLE))
          .containsExactly(Role.GATEWAY);
      cluster.nodes().down();
      try (Stream<Path> all = Files.walk(cluster.folder())) {
        assertThat(all.filter(Files::isRegularFile).filter(SecretsTest::hasIt))
            .containsExactly(settings);
      }
    }
  }

  private static boolean hasIt(Path file) {
    try {
      return Files.readString(file, ISO_8859_1).contains(TOKEN);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
