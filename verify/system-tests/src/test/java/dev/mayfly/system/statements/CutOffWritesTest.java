package dev.mayfly.system.statements;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes to a table that lose their workers go on from a checkpoint, and write each row once. */
class CutOffWritesTest {
  private static final int ROWS = 400_000;
  private static final String TOTALS = "SELECT count(*), count(DISTINCT id), sum(n) FROM t";

  @TempDir Path folder;

  @Test
  void aLoadAndAMergeResumeFromTheirCheckpoints() throws Exception {
    Random random = new Random(1);
    StringBuilder csv = new StringBuilder("id,text\n");
    for (int id = 0; id < ROWS; id++) {
      csv.append("%d,%x%x\n".formatted(id, random.nextLong(), random.nextLong()));
    }
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.workers(1))) {
      cluster.store().put("raw/a.csv", csv.toString().getBytes(UTF_8));
      Analyst analyst = Analyst.inNewSchema(cluster, "s");
      analyst.run("CREATE EXTERNAL TABLE s.raw (id BIGINT, text VARCHAR) LOCATION 'raw'");
      analyst.run("CREATE TABLE t (id BIGINT, text VARCHAR, n BIGINT)");

      cutOff(cluster, analyst, "INSERT INTO t SELECT id, text, 1 FROM raw WHERE id % 4 > 0");
      assertThat(analyst.rows(TOTALS)).containsExactly("300000 300000 300000");

      cutOff(
          cluster,
          analyst,
          """
          MERGE INTO t USING raw ON t.id = raw.id WHEN MATCHED THEN UPDATE SET n = n + 1
          WHEN NOT MATCHED THEN INSERT VALUES (raw.id, raw.text, 1)\
          """);
      assertThat(analyst.rows(TOTALS)).containsExactly("400000 400000 700000");
    }
  }

  /** The link is so slow that no task ends before the kill. */
  private static void cutOff(TestCluster cluster, Analyst analyst, String sql) throws Exception {
    cluster.platform().changeProfile(Map.of("bandwidthMbit", 4));
    // A sandbox keeps the link that it began with, so no warm one may be left.
    cluster.nodes().stop("host-1");
    cluster.nodes().start("host-1");
    var write = new FutureTask<>(() -> analyst.run(sql));
    Thread.startVirtualThread(write);
    JobStatus saved =
        Eventually.until(
                "it has saved some work",
                () ->
                    cluster.client().api().jobs().stream()
                        .filter(job -> !job.state().ended() && job.counts().checkpoints() > 0)
                        .findAny(),
                Optional::isPresent)
            .orElseThrow();
    cluster.platform().changeProfile(Map.of("bandwidthMbit", 625));
    cluster.killEveryWorker();
    var _ = Eventually.get("it commits", write);

    JobStatus.Counts counts = new RunningJob(cluster, saved.id()).status().counts();
    assertThat(counts.lost()).as("lost attempts").isPositive();
    assertThat(counts.resumes()).as("resumed attempts").isPositive();
  }
}
