package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The guard of a key that has failed outlasts the history of jobs. */
class ForgottenSendsTest {
  @TempDir Path folder;

  @Test
  void aRetryKeepsNewerRowsLongAfterItsFirstSend() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            folder,
            spec -> spec.schedulerOption("max-history", "1").lifetime(Duration.ofSeconds(10)))) {
      Analyst sql = NewerWorkTest.withTables(cluster, "s");
      String job = NewerWorkTest.failedAndMended(sql.withKey("failed"), "INSERT OVERWRITE t ROWS");
      cluster.client().api().cancel(job);
      sql.withKey("unplanned").assertRefused("INSERT OVERWRITE t SELECT * FROM missing", "missing");
      sql.run("INSERT INTO t VALUES (4, 777)");
      Eventually.until(
          "both sends have left the history",
          () -> cluster.client().api().jobs(),
          jobs -> jobs.stream().allMatch(each -> each.state() == JobState.SUCCEEDED));

      sql.withKey("failed")
          .assertRefused("INSERT OVERWRITE t VALUES (4, 5)", ".t has been written since");
      sql.withKey("unplanned")
          .assertRefused("INSERT OVERWRITE t VALUES (4, 5)", ".t has been written since");

      assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "777");
    }
  }
}
