package dev.mayfly.system.lifecycle;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.max;
import static dev.mayfly.api.dataflow.Term.column;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A join on a link that can't carry its right side within one worker's life. */
class SlowJoinTest {
  private static final int ROWS = 12_000;

  @TempDir Path folder;

  /** The right side has 12 MB that do not compress, and a life moves 10 MB at most. */
  @Test
  void theRightSideIsJoinedInPartsThatALifeCanLoad() throws Exception {
    Random random = new Random(1);
    List<String> texts = Stream.generate(() -> noise(random)).limit(ROWS).toList();
    try (TestCluster cluster =
        TestCluster.start(
            folder,
            spec ->
                spec.lifetime(Duration.ofSeconds(10))
                    .schedulerOption("stuck-after", "10s")
                    .schedulerOption("link-mbit", "8")
                    .platformOption("bandwidth-mbit", "8"))) {
      for (int file = 0; file < 4; file++) {
        String rows =
            IntStream.range(file * ROWS / 4, (file + 1) * ROWS / 4)
                .mapToObj(key -> key + "," + texts.get(key) + "\n")
                .collect(Collectors.joining("", "k,s\n", ""));
        cluster.store().put("right/" + file + ".csv", rows.getBytes(UTF_8));
      }
      String keys =
          IntStream.range(-100, ROWS)
              .mapToObj(key -> key + "\n")
              .collect(Collectors.joining("", "id\n", ""));
      cluster.store().put("left/0.csv", keys.getBytes(UTF_8));
      Output joined =
          Dataflow.read("left/", Schema.parse("id BIGINT"))
              .leftJoin(
                  Dataflow.read("right/", Schema.parse("k BIGINT, s VARCHAR")),
                  On.pair("id", "k").broadcast())
              .aggregate(
                  count().as("rows"), count(column("s")).as("matches"), max(column("s")).as("last"))
              .write("csv");
      TaskGraph plan = Planner.plan(joined, cluster.client().catalog());
      JobStatus ended =
          cluster
              .submit(Submission.of("join", TestJar.path(), plan, "out"))
              .await("it ends", job -> job.state().ended());

      assertThat(ended.state()).as("%s", ended.failure()).isEqualTo(JobState.SUCCEEDED);
      assertThat(ended.counts().handoffs()).isPositive();
      assertThat(cluster.lines("out"))
          .contains(
              (ROWS + 100)
                  + ","
                  + ROWS
                  + ","
                  + texts.stream().max(String::compareTo).orElseThrow());
    }
  }

  private static String noise(Random random) {
    byte[] bytes = new byte[999];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
