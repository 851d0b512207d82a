package dev.mayfly.system.statements;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the {@link Pipeline} under faults. {@code -Dmayfly.pipeline.days=30} makes it a month, and
 * {@code -Dmayfly.pipeline.cluster=FOLDER} runs it on a cluster that is up, which keeps its tables.
 */
class PipelineTest {
  private static final int DAYS = Integer.getInteger("mayfly.pipeline.days", 2);
  private static final long SEED = Long.getLong("mayfly.seed", 1);

  @TempDir Path folder;

  @Test
  void nightsWithFaultsAndRepeatsEqualOneRunOnOneMachine() throws Exception {
    String given = System.getProperty("mayfly.pipeline.cluster");
    if (given != null) {
      try (MayflyClient client = MayflyClient.connect(Profile.read(Path.of(given)))) {
        run(client, () -> true);
      }
      return;
    }
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.faults("5%"))) {
      run(
          cluster.client(),
          () -> {
            cluster.crashAndRestart(TestCluster.SCHEDULER);
            return true;
          });
    }
  }

  private static void run(MayflyClient client, Callable<?> nightlyFault) throws Exception {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        ExecutorService beside = Executors.newCachedThreadPool()) {
      Pipeline pipeline = new Pipeline(client, duckDb, SEED);
      for (int night = 0; night < DAYS; night++) {
        LocalDate day = Pipeline.FIRST_DAY.plusDays(night);
        pipeline.land(day);
        List<Future<?>> others =
            night == 0
                ? List.of()
                : List.of(beside.submit(() -> pipeline.tidy(day)), beside.submit(nightlyFault));
        runNight(pipeline, day, night);
        for (Future<?> other : others) {
          other.get();
        }
      }
      pipeline.tidy(Pipeline.FIRST_DAY.plusDays(DAYS));
      pipeline.assertEveryStepIsARepeat();
      pipeline.assertEqualsReference();
    }
  }

  private static void runNight(Pipeline pipeline, LocalDate day, int night) throws Exception {
    pipeline.run("load", day, Map.of());
    if (night == DAYS / 2) {
      pipeline.loadTwiceAndRollBack(day);
      pipeline.run("add-column", day, Map.of());
    }
    int daysAgain = night == DAYS - 1 ? 30 : 3;
    pipeline.run("reload", day, Map.of("first", day.minusDays(daysAgain).toString()));
    pipeline.run("customers", day, Map.of());
    if (night % 3 == 1) {
      pipeline.run("forget", day, Map.of("customer", String.valueOf(night)));
    }
    pipeline.run("week", day, Map.of());
  }
}
