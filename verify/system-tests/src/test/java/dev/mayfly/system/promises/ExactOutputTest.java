package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Audit;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.Nightly;
import dev.mayfly.system.fixture.Remedies;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.Totals;
import dev.mayfly.system.jobs.Gates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        cluster.strike(Injection.any(kind));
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

  @Test
  void aLongAggregationIsExactAcrossManyLifetimesUnderFaults() throws Exception {
    Totals totals = new Totals(2, 16, Duration.ofSeconds(25));
    try (TestCluster cluster =
        TestCluster.start(
            folder,
            spec ->
                spec.lifetime(Duration.ofSeconds(6))
                    .faults("20%")
                    .platformOption("fault-duration", "2s-5s")
                    .seed(2))) {
      JobStatus status = cluster.runExactly(totals);

      assertThat(status.counts().handoffs()).isGreaterThanOrEqualTo(5);
      assertThat(cluster.platform().faults().midTask()).isPositive();
    }
  }

  @Test
  void theMainJobIsExactWhenStorageLosesRepliesAndWritesLate() throws Exception {
    Path profile = folder.resolve("storage.json");
    Files.writeString(
        profile,
        """
        {"slowDown": 0.1, "lostReply": 0.1, "lateWrite": 0.1, "lateBy": "2s", "stall": 0.03, "stallFor": "2s"}
        """);
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.storageProfile(profile).seed(3))) {
      cluster.runExactly(new Nightly("in", 40, 1000));

      assertThat(Files.readString(cluster.nodes().log("storage-1")))
          .contains("lostReply")
          .contains("lateWrite");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "platform, 0, ON", "platform, 0, OFF",
    "host-1, 4, ON", "host-1, 4, OFF",
    "storage-1, 0, ON", "storage-1, 0, OFF"
  })
  void aNodeDiesAndComesBack(String node, int itsWorkers, Remedies remedies) throws Exception {
    Counting counting = Counting.of(folder, 12).withStoredState().holdingFrom(4);
    counting.gates().timeSteps();
    try (TestCluster cluster = TestCluster.start(folder, remedies)) {
      RunningJob job = cluster.submit(counting);
      counting.awaitHeld(4);
      job.awaitCheckpointAt(counting.middle(4));

      cluster.nodes().kill(node);
      assertThat(cluster.nodes().nodes()).anyMatch(each -> each.name().equals(node) && !each.up());
      Thread.sleep(TestCluster.LEASE);
      cluster.nodes().start(node);
      counting.release();

      JobStatus status = job.awaitExact(counting);
      // A worker that stands still for a second is rightly overtaken, and then counts as lost.
      long overtaken = remedies == Remedies.ON ? overtakenWhileStill(job.audit(), counting) : 0;
      assertThat(status.counts().lost())
          .as("workers lost, of %s", job.audit().done("end_lease"))
          .isBetween((long) itsWorkers, itsWorkers + overtaken);
      // Only a new invocation shows that the platform is in use again.
      Eventually.until("the workers have left", () -> cluster.client().api().workers().isEmpty());
      cluster.runExactly(Counting.of(folder, 1));
    }
  }

  private static long overtakenWhileStill(Audit log, Counting counting) throws IOException {
    long count = 0;
    for (Audit.Entry end : log.endedByRemedies()) {
      Audit.Entry grant = log.grantOf(end.token());
      // A held task takes a step every 20 ms.
      if (counting.gates().longestStandstill(grant.task(), grant.at(), end.at()).toMillis() > 250) {
        count++;
      }
    }
    return count;
  }
}
