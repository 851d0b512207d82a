package dev.mayfly.system.commands;

import static dev.mayfly.system.fixture.TestCluster.SCHEDULER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.times.Account;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.api.times.Part;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.Nightly;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real workers' accounts, as the command shows them. */
class TimesTest {
  @TempDir Path folder;

  @Test
  void theAccountsHaveEveryRowAndByteAndOutliveTheScheduler() throws Exception {
    try (TestCluster cluster = TestCluster.countingAttempts(folder)) {
      Nightly nightly = new Nightly("in", 2, 10_000);
      JobStatus job = cluster.runExactly(nightly);
      List<Attempt> attempts = cluster.client().api().accounts(job.id());
      JobTimes times = cluster.client().api().times(job.id());

      assertThat(attempts)
          .filteredOn(attempt -> "FINISHED".equals(attempt.ending()))
          .isNotEmpty()
          .allSatisfy(
              attempt ->
                  assertThat(attempt.account().wholeMicros())
                      .isEqualTo(1000 * (attempt.endedAt() - attempt.startedAt())));
      Account all =
          times.stages().stream().map(JobTimes.Stage::account).reduce(Account::plus).orElseThrow();
      assertThat(all.fileBytes()).isGreaterThanOrEqualTo(job.counts().inputBytes()).isPositive();
      assertThat(all.rowsIn()).isGreaterThanOrEqualTo(20_000);
      assertThat(times.stages().getLast().account().rowsOut())
          .isGreaterThanOrEqualTo(nightly.expected().size() - 1);
      assertThat(all.micros())
          .as("its workers are cold")
          .containsKeys(Part.COMPUTING, Part.COMPILING, Part.LOG);
      assertThat(times.reads().count()).isPositive();
      assertThat(times.writes().count()).isPositive();
      String table = Command.run(cluster.folder(), "status", job.id(), "--times").assertSucceeded();
      assertThat(table).contains("from its submit", "| Half done ", "| Computing ");

      Eventually.until(
          "the timeline is stored",
          () -> cluster.store().head(Layout.timelineKey(job.id())).isPresent());
      cluster.crashAndRestart(SCHEDULER);
      assertThat(cluster.client().api().times(job.id())).isEqualTo(times);
      assertThat(cluster.client().api().accounts(job.id())).isEqualTo(attempts);
    }
  }
}
