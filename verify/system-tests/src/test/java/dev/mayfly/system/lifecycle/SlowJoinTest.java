package dev.mayfly.system.lifecycle;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.max;
import static dev.mayfly.api.dataflow.Term.column;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join on a link that can't carry its right side within one worker's life. */
class SlowJoinTest {
  private static final int ROWS = 12_000;

  @TempDir Path folder;

  /** The right sides have 12 MB in all that do not compress, and a life moves 10 MB at most. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void theRightSidesAreJoinedInPartsThatALifeCanLoad(int joins) throws Exception {
    Random random = new Random(1);
    int count = ROWS / joins;
    List<String> texts = Stream.generate(() -> noise(random)).limit(count).toList();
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
            IntStream.range(file * count / 4, (file + 1) * count / 4)
                .mapToObj(key -> key + "," + texts.get(key) + "\n")
                .collect(Collectors.joining("", "k,s\n", ""));
        cluster.store().put("right/" + file + ".csv", rows.getBytes(UTF_8));
      }
      String keys =
          IntStream.range(-100, count)
              .mapToObj(key -> key + "\n")
              .collect(Collectors.joining("", "id\n", ""));
      cluster.store().put("left/0.csv", keys.getBytes(UTF_8));
      Dataflow right = Dataflow.read("right/", Schema.parse("k BIGINT, s VARCHAR"));
      Dataflow left = Dataflow.read("left/", Schema.parse("id BIGINT"));
      for (int more = 1; more < joins; more++) {
        // It drops no row, but must load the texts to know that.
        left =
            left.antiJoin(
                right,
                On.pair("id", "k")
                    .and(column("s").equalTo(column("id").cast(Type.VARCHAR)))
                    .broadcast());
      }
      Output joined =
          left.leftJoin(right, On.pair("id", "k").broadcast())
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
              (count + 100)
                  + ","
                  + count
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
