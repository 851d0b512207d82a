package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Storage is away for longer than a gateway waits for it. */
class StorageOutageTest {
  @Test
  void aWriteWaitsForStorage(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, spec -> spec.gateways(1));
        RawClient raw = RawClient.of(cluster, cluster.nodes().profile().token())) {
      var admin = new Analyst(cluster, "admin", raw.token());
      admin.run("CREATE SCHEMA s");
      admin.run("CREATE TABLE s.t AS SELECT 1 AS n");
      cluster.nodes().kill("storage-1");

      var last = new AtomicReference<JsonNode>(raw.post(1, "UPDATE s.t SET n = n + 1"));
      Eventually.until(
          "the gateway has given up on storage",
          () -> {
            HttpResponse<String> reply = raw.send(1, "GET", RawClient.nextPath(last.get()), "");
            if (reply.statusCode() == 200) {
              last.set(JsonMapper.shared().readTree(reply.body()));
              assertThat(last.get().has("error")).as(reply::body).isFalse();
            }
            return reply.statusCode() == 503 && reply.body().contains("storage");
          });
      cluster.nodes().start("storage-1");

      assertThat(raw.finish(last.get(), 1).getLast().path("updateCount").asInt(0)).isOne();
      assertThat(admin.query("SELECT n FROM s.t")).containsExactly("2");
    }
  }
}
