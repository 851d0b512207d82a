package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.platform.admin.FiredFault;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Audit;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Nightly;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.jobs.Gates;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The output equals a single-machine run's, whatever the platform does to the workers. */
@Execution(ExecutionMode.CONCURRENT)
class ExactOutputTest {
  @TempDir Path folder;

  @Test
  void theMainJobIsExactUnderEveryKindOfFault() throws Exception {
    Nightly nightly = new Nightly("in", 16, 40_000);
    try (TestCluster cluster =
        TestCluster.start(
            folder,
            spec ->
                spec.schedulers(3)
                    .hosts(2)
                    .workers(6)
                    .lifetime(Duration.ofSeconds(10))
                    .faults("20%")
                    .platformOption("fault-duration", "5s-8s")
                    .seed(1))) {
      RunningJob job = cluster.submit(nightly);
      for (FaultKind kind :
          List.of(
              FaultKind.KILL,
              FaultKind.DUPLICATE,
              FaultKind.CUT_RESET,
              FaultKind.CUT_SILENT,
              FaultKind.FREEZE)) {
        assertThat(cluster.platform().inject(Injection.any(kind)))
            .as(kind.label())
            .singleElement()
            .matches(FiredFault::midTask);
      }

      JobStatus status = job.awaitExact(nightly);

      assertThat(cluster.platform().faults().fired()).anyMatch(fault -> !fault.injected());
      assertThat(status.counts().lost()).isPositive();
      assertThat(status.counts().resumes()).isPositive();
    }
  }

  @Test
  void aTaskSpansAtLeastThreeWorkers() throws Exception {
    Counting counting = Counting.of(folder, 1).lasting(Duration.ofSeconds(13)).withStoredState();
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.lifetime(Duration.ofSeconds(6)))) {
      RunningJob job = cluster.submit(counting);

      JobStatus status = job.awaitExact(counting);

      assertThat(status.counts().handoffs()).isGreaterThanOrEqualTo(2);
      assertThat(job.audit().done("commit").stream().map(Audit.Entry::worker).distinct())
          .hasSizeGreaterThanOrEqualTo(3);
      assertThat(counting.starts(0).stream().map(Gates.Start::position)).isSorted();
    }
  }
}
