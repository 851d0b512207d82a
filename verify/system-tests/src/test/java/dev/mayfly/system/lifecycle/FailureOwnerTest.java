package dev.mayfly.system.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.fixture.WorkerProxy;
import dev.mayfly.system.jobs.FlakyJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Only a job's own failures may end it. For the rest it tries elsewhere or waits, and says why. */
@Execution(ExecutionMode.CONCURRENT)
class FailureOwnerTest {
  @TempDir Path folder;

  @Test
  void aHostWithAWrongStorageKeyFailsNoJob() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.hosts(2))) {
      cluster.nodes().stop("host-1");
      cluster.nodes().start("host-1", Map.of("MAYFLY_STORAGE_SECRET_KEY", "wrong"));
      for (int job = 0; job < 3; job++) {
        cluster.runExactly(Counting.of(folder, 4));
      }
      assertThat(cluster.metric("mayfly_leases_ended_total{ending=\"failed")).isPositive();
    }
  }

  @Test
  void theSlotsOfAHostThatIsCutOffAreFilledOnAnother() throws Exception {
    Counting counting = Counting.of(folder, 4).holdingFrom(0);
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.hosts(2).platformOption("host-timeout", "9m"))) {
      RunningJob job = cluster.submit(counting);
      counting.awaitHeld(4);
      assertThat(job.attempts()).extracting(Attempt::host).contains("host-1");

      // Its workers dial through its relays.
      cluster.nodes().pause("host-1");
      Eventually.until(
          "the other host runs every task",
          () ->
              job.attempts().stream()
                  .filter(each -> each.endedAt() == 0 && each.host().equals("host-2"))
                  .count(),
          running -> running == 4);
      counting.release();
      job.awaitExact(counting);
      cluster.nodes().resume("host-1");
    }
  }

  @Test
  void anExpiredTokenIsWaitedOut() throws Exception {
    Counting counting = Counting.of(folder, 1);
    try (HttpProxy proxy = new HttpProxy();
        TestCluster cluster = TestCluster.start(folder)) {
      proxy.interceptStorage(cluster);
      proxy.follow(
          request ->
              request.matches("PUT .*\\.txt.*")
                  ? HttpProxy.Fate.EXPIRED_TOKEN
                  : HttpProxy.Fate.PASS);
      RunningJob job = cluster.submit(counting);
      JobStatus waiting =
          job.await("three tries have failed", status -> status.counts().failures() >= 3);
      assertThat(waiting.waitingFor()).startsWith("storage: ").contains("ExpiredToken");
      proxy.follow(_ -> HttpProxy.Fate.PASS);
      job.awaitExact(counting);
    }
  }

  @Test
  void workersThatCannotDialAreWaitedFor() throws Exception {
    Counting counting = Counting.of(folder, 2);
    try (WorkerProxy proxy = new WorkerProxy();
        TestCluster cluster =
            proxy.startCluster(folder, spec -> spec.schedulerOption("dial-timeout", "5s"))) {
      proxy.fromWorkers((_, _) -> false);
      RunningJob job = cluster.submit(counting);
      job.await(
          "it says why it waits", status -> String.valueOf(status.waitingFor()).contains("dial"));
      Eventually.until(
          "many have given up", () -> cluster.client().api().cluster().neverDialled() >= 6);
      proxy.fromWorkers((_, _) -> true);
      job.awaitExact(counting);
    }
  }

  @Test
  void aFunctionThatRefusesIsPassedOverAndReportedUntilItIsMended() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            folder,
            spec ->
                spec.schedulerOption("function", "a,b,c")
                    .platformOption("broken-functions", "b=pending"))) {
      Command doctor = Command.run(cluster.folder(), "doctor");
      assertThat(doctor.status()).isOne();
      assertThat(doctor.out())
          .containsPattern("ok +probe job")
          .containsPattern("FAIL +functions +the function b .* 409 ResourceConflictException");
      cluster.runExactly(Counting.of(folder, 8));

      cluster.platform().changeProfile(Map.of("brokenFunctions", Map.of()));
      Eventually.until(
          "the doctor finds nothing wrong",
          () -> Command.run(cluster.folder(), "doctor").status() == 0);
    }
  }

  @Test
  void anInputThatMayNotBeReadFailsTheJobWithThatCause() throws Exception {
    try (HttpProxy proxy = new HttpProxy();
        TestCluster cluster = TestCluster.countingAttempts(folder)) {
      proxy.interceptStorage(cluster);
      proxy.follow(
          request ->
              request.contains("/ids.csv") ? HttpProxy.Fate.ACCESS_DENIED : HttpProxy.Fate.PASS);
      RunningJob job = submitFlaky(cluster, 0);
      assertThat(job.awaitFailure().message()).contains("ids.csv", "AccessDenied");
      assertThat(job.attempts()).hasSize(2);
    }
  }

  @Test
  void aFunctionThatThrowsHasThreeTries() throws Exception {
    try (TestCluster cluster = TestCluster.countingAttempts(folder)) {
      assertThat(submitFlaky(cluster, 3).awaitFailure().message())
          .startsWith("The job's function failed at ")
          .contains("ids.csv", "the rates service is busy");

      JobStatus passed = submitFlaky(cluster, 2).await("it ends", job -> job.state().ended());
      assertThat(passed.counts().failures()).isEqualTo(2);
      assertThat(cluster.lines(passed.output())).containsExactly("1", "2");
    }
  }

  private RunningJob submitFlaky(TestCluster cluster, int times) throws IOException {
    cluster.store().put("in/ids.csv", "1\n2\n".getBytes(UTF_8));
    Path count = Files.createTempFile(folder, "throws", "");
    List<String> arguments = List.of("in/ids.csv", count.toString(), "" + times);
    return cluster.submit(
        Submission.of(TestJar.path(), FlakyJob.class.getName(), arguments, "out-" + times));
  }
}
