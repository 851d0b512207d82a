package dev.mayfly.system.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the access log says of requests that start no job. */
class AccessLogTest {
  @TempDir Path folder;

  @Test
  void itSaysWhoChangedALimitOrACapAndWhoCancelledButOnlyIfThatCounted() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder);
        MayflyClient ana = connect(cluster, "ana");
        MayflyClient bo = connect(cluster, "bo")) {
      String job = ana.submit(Counting.of(folder, 2).holdingFrom(0).submission("held")).id();
      var higher = new JobLimits(null, 300.0, null);

      assertThatThrownBy(() -> bo.api().raiseLimits(job, higher)).hasMessageContaining("to ana");
      var _ = cluster.client().api().raiseLimits(job, higher);
      var _ = cluster.client().api().setCap("bo", 2.5);
      var _ = cluster.client().api().setCap("bo", null);
      var _ = cluster.client().api().cancel(job);

      Path file = cluster.nodes().folder(TestCluster.SCHEDULER).resolve("access.jsonl");
      String text =
          Eventually.until(
              "the end is logged",
              () -> Files.exists(file) ? Files.readString(file) : "",
              all -> all.contains("CANCELLED") && all.endsWith("\n"));
      assertThat(text.replace(job, "J").replace("\"", "").lines())
          .map(
              line ->
                  line.substring(line.indexOf("event:"), line.length() - 1)
                      .replaceAll(",id:\\w+", ""))
          .containsExactly(
              "event:user,user:the cluster's secret,name:ana,standing:TRUSTED",
              "event:user,user:the cluster's secret,name:bo,standing:TRUSTED",
              "event:start,job:J,user:ana,text:,output:held",
              "event:limits,job:J,user:admin,maxDollars:300.0",
              "event:cap,user:admin,analyst:bo,dollars:2.5",
              "event:cap,user:admin,analyst:bo,dollars:null",
              "event:end,job:J,user:ana,state:CANCELLED,cancelledBy:admin");
    }
  }

  private static MayflyClient connect(TestCluster cluster, String user) throws Exception {
    return MayflyClient.connect(
        cluster.nodes().profile().withToken(cluster.nodes().addUser(user, false)));
  }
}
