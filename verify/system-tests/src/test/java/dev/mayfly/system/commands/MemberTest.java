package dev.mayfly.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Users;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.SchedulerPorts;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An operator repairs the group of schedulers while a job runs. */
@Execution(ExecutionMode.CONCURRENT)
class MemberTest {
  private static final String LOST = "scheduler-3";
  private static final String OLD_HOST = "127.0.0.1";
  private static final String NEW_HOST = "127.0.0.2";

  @TempDir Path folder;

  @Test
  void anOverrideLetsARestartedMemberGoOnWithoutALostOne() throws Exception {
    Counting counting = Counting.of(folder, 4).holdingFrom(2);
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.schedulers(3))) {
      RunningJob job = cluster.submit(counting);
      job.awaitFinished(2);
      cluster.nodes().kill(LOST);
      cluster.crashAndRestart("scheduler-2");
      Eventually.until(
          "it waits for the lost member",
          () -> String.valueOf(cluster.member("scheduler-2").waitingFor()).contains(LOST));
      Eventually.until("nobody leads", () -> !cluster.member("scheduler-1").leader());

      Command.run(cluster.folder(), "member", "override", "scheduler-2").assertSucceeded();
      counting.release();

      job.awaitExact(counting);
      assertThat(job.audit().results()).hasSize(4);
    }
  }

  @Test
  void aReplacementOnAnotherHostCatchesUpAndMakesTheMajority() throws Exception {
    Counting counting = Counting.of(folder, 4).holdingFrom(2);
    try (TestCluster cluster =
        TestCluster.countingAttempts(
            folder, spec -> spec.schedulers(3).schedulerOption("snapshot-entries", "3"))) {
      RunningJob job = cluster.submit(counting);
      job.awaitFinished(2);
      SchedulerPorts moved = loseAndReplace(cluster);

      Process replacement = startReplacement(cluster, moved, Map.of());
      try {
        awaitCatchUp(cluster, "http", moved);
        cluster.nodes().kill(cluster.nodes().leader());
        counting.release();

        job.awaitExact(counting);
        assertThat(counting.starts(0)).hasSize(1);
      } finally {
        replacement.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void aReplacementOnAHostThatTheCertificateLacksGetsOneOfItsOwn() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.schedulers(3).tls(true))) {
      SchedulerPorts moved = loseAndReplace(cluster);
      Path keystore = cluster.folder().resolve("tls/member-" + LOST + ".p12");

      Process replacement =
          startReplacement(cluster, moved, Map.of(Tls.KEYSTORE, keystore.toString()));
      try {
        cluster.crashAndRestart("scheduler-1");
        cluster.crashAndRestart("scheduler-2");
        awaitCatchUp(cluster, "https", moved);
        cluster.nodes().kill("scheduler-1");

        cluster.runExactly(Counting.of(folder, 2));
      } finally {
        replacement.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void aReplacementThatNotAllHaveHeardOfGetsItsCertificateAndEveryStep() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.schedulers(3).tls(true))) {
      cluster.nodes().kill(LOST);
      cluster.nodes().kill("scheduler-2");

      Command replace =
          Command.run(
              cluster.folder(),
              "member",
              "replace",
              LOST,
              NEW_HOST + ":" + (cluster.nodes().url("storage-1").getPort() + 1));

      replace.assertFailedWith("scheduler-2 has not");
      Path keystore = cluster.folder().resolve("tls/member-" + LOST + ".p12");
      assertThat(keystore).exists();
      assertThat(replace.out()).contains("the gateways");

      byte[] first = Files.readAllBytes(keystore);
      Command.run(cluster.folder(), "member", "certify", LOST, NEW_HOST).assertSucceeded();
      assertThat(keystore).hasBinaryContent(first);
    }
  }

  @Test
  void aReplacementWithItsOwnCertificateFollowsBeforeTheOthersRestart() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.schedulers(3).tls(true))) {
      SchedulerPorts moved = loseAndReplace(cluster);
      Path keystore = cluster.folder().resolve("tls/member-" + LOST + ".p12");

      Process replacement =
          startReplacement(cluster, moved, Map.of(Tls.KEYSTORE, keystore.toString()));
      try {
        awaitCatchUp(cluster, "https", moved);
      } finally {
        replacement.destroyForcibly().waitFor();
      }
    }
  }

  private static SchedulerPorts loseAndReplace(TestCluster cluster) throws Exception {
    SchedulerPorts old = SchedulerPorts.of(cluster, LOST);
    // A port of the cluster's own block that only a larger store would use.
    int raft = cluster.nodes().url("storage-1").getPort() + 1;
    cluster.nodes().kill(LOST);
    Command.run(cluster.folder(), "member", "replace", LOST, NEW_HOST + ":" + raft)
        .assertSucceeded();
    return new SchedulerPorts(raft, old.workers(), old.api());
  }

  private static void awaitCatchUp(TestCluster cluster, String scheme, SchedulerPorts moved)
      throws Exception {
    URI url = URI.create(scheme + "://" + NEW_HOST + ":" + moved.api());
    Eventually.until("it takes part", () -> cluster.member(url).waitingFor() == null);
    for (String survivor : List.of("scheduler-1", "scheduler-2")) {
      Eventually.until(
          survivor + " takes part", () -> cluster.member(survivor).waitingFor() == null);
      long applied = cluster.member(survivor).appliedIndex();
      Eventually.until("it has caught up", () -> cluster.member(url).appliedIndex() >= applied);
    }
  }

  private Process startReplacement(
      TestCluster cluster, SchedulerPorts ports, Map<String, String> environment)
      throws IOException {
    return Command.start(
        cluster.folder(),
        folder.resolve("replacement"),
        environment,
        "scheduler",
        "--id=" + LOST,
        "--bind=" + NEW_HOST,
        "--dir=" + cluster.folder().resolve("new-disk"),
        "--users=" + cluster.folder().resolve(Users.FILE),
        "--platform=" + cluster.nodes().url("platform"),
        SchedulerPorts.of(cluster, "scheduler-1").option("scheduler-1", OLD_HOST),
        SchedulerPorts.of(cluster, "scheduler-2").option("scheduler-2", OLD_HOST),
        ports.option(LOST, NEW_HOST));
  }
}
