package dev.mayfly.system.attached;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Role;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.IcebergServer;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.statements.Analyst;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints how much longer a keyed write takes at another catalog, with S3's latency and a catalog
 * that takes 50 ms for a call. It is no test, and runs only when it is named.
 */
class AttachedCommitTimes {
  private static final int RUNS = 15;
  private static final Duration CATALOGS_CALL = Duration.ofMillis(50);

  @Test
  void print(@TempDir Path dir) throws Exception {
    try (TestCluster cluster =
            TestCluster.start(dir, spec -> spec.gateways(1).option(Role.STORAGE, "aws", ""));
        IcebergServer server = IcebergServer.beside(cluster);
        CatalogProxy proxy = new CatalogProxy(server.url())) {
      Analyst sql = Analyst.inNewSchema(cluster, "own");
      sql.run(server.attaching("lake", proxy.url()));
      proxy.follow(
          "totals",
          call -> {
            Thread.sleep(CATALOGS_CALL);
            return call.forward();
          });
      sql.run(
          "CREATE TABLE clicks AS SELECT n % 100 AS account FROM UNNEST(sequence(1, 10000)) t (n)");
      List<String> tables = List.of("totals", "lake.db.totals");
      Map<String, List<Long>> whole = new TreeMap<>();
      Map<String, List<Long>> ofJob = new TreeMap<>();
      for (String table : tables) {
        sql.run("CREATE TABLE " + table + " (account bigint, clicks bigint)");
      }
      for (int run = 0; run < RUNS; run++) {
        for (String table : tables) {
          long began = System.nanoTime();
          String id =
              sql.withKey(table + run)
                  .run("INSERT INTO " + table + " SELECT account, count(*) FROM clicks GROUP BY 1")
                  .job();
          whole
              .computeIfAbsent(table, _ -> new ArrayList<>())
              .add((System.nanoTime() - began) / 1_000_000);
          JobStatus job = cluster.client().api().status(id);
          ofJob
              .computeIfAbsent(table, _ -> new ArrayList<>())
              .add(job.endedAt() - job.submittedAt());
        }
      }
      for (String table : tables) {
        assertThat(sql.rows("SELECT sum(clicks) FROM " + table)).containsExactly(RUNS + "0000");
        System.out.printf(
            "%s: statement %s; job %s%n",
            table, summary(whole.get(table)), summary(ofJob.get(table)));
      }
    }
  }

  private static String summary(List<Long> millis) {
    List<Long> later = millis.stream().skip(1).sorted().toList();
    return "first %d ms, then median %d and slowest %d"
        .formatted(millis.getFirst(), later.get(later.size() / 2), later.getLast());
  }
}
