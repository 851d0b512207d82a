package dev.mayfly.system.upgrade;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.Drain;
import dev.mayfly.system.fixture.Audit;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.Nightly;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.CrawlingTotalsJob;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two real builds, whose formats of the log, the protocol and plans differ. This JVM is a client of
 * the earlier one.
 */
class RollingUpgradeTest {
  private static final int NEXT_LEVEL = Release.CURRENT.level() + 1;

  @TempDir Path folder;
  private TestCluster cluster;
  private Installation next;

  @Test
  void jobsAndInsertsGoOnThroughAnUpgradeAndBackAndTheLevelRisesOnlyAfterThem() throws Exception {
    next = buildNextRelease();
    try (TestCluster started =
        TestCluster.countingAttempts(
            folder,
            spec -> spec.schedulers(3).gateways(1).schedulerOption("snapshot-entries", "50"))) {
      cluster = started;
      Counting counting = Counting.of(folder, 2).withStoredState().holdingFrom(1);
      RunningJob held = cluster.submit(counting);
      held.awaitFinished(1);
      Nightly totals = new Nightly("in", 1, 250_000);
      Path brake = Files.createFile(folder.resolve("brake"));
      RunningJob crawling = submit(totals, brake);

      try (Inserts inserts =
          new Inserts(cluster.nodes().url("gateway-1"), cluster.nodes().addUser("loader", true))) {
        // The next release can't train its workers' start-up cache, and must do without it.
        Path training = next.folder("worker").resolve("cache.lock");
        try (FileChannel file = FileChannel.open(training, CREATE, WRITE);
            FileLock _ = file.lock()) {
          upgradeAndGoBack(inserts);
          withNext("upgrade").assertSucceeded();
          assertThat(workersHaveACache()).isFalse();
        }
        raise().assertFailedWith("job " + held.id() + " of an earlier release has not ended");
        // The new leader must now get workers of the old release.
        withNext("drain", "host-1").assertSucceeded();
        var _ = cluster.client().api().drain(new Drain("host-1", 0));
        counting.release();
        Files.delete(brake);
        held.awaitExact(counting);
        crawling.awaitExact(totals);
        assertThat(counting.starts(0)).hasSize(1);
        assertThat(held.audit().done("commit")).anyMatch(each -> each.kind().equals("YIELDED"));

        raiseForGood();
        withNext("spending", "--default", "--cap", "5").assertSucceeded();
        assertThat(withNext("spending").assertSucceeded()).contains("default is a cap of $5");
        inserts.awaitMore();
        inserts.endAndCheck();
      }
      Eventually.until("the host has trained the cache", this::workersHaveACache);
      Audit log = cluster.audit();
      assertThat(log.done("raise_level")).as("a new cluster's two, and the operator's").hasSize(3);
      assertThat(log.done("fail")).isEmpty();
      assertThat(log.endings()).doesNotContain("FAILED");
      assertThat(log.results().stream().map(each -> List.of(each.job(), each.stage(), each.task())))
          .doesNotHaveDuplicates();
    }
  }

  private void upgradeAndGoBack(Inserts inserts) throws Exception {
    assertThat(withNext("upgrade").assertSucceeded()).contains("-next");
    assertThat(cluster.client().api().level().members().values())
        .allMatch(release -> release.contains("-next"));
    inserts.awaitMore();

    Command.run(cluster.folder(), "upgrade").assertSucceeded();
    assertThat(cluster.client().api().level().members().values())
        .containsOnly(Release.CURRENT.toString());
    inserts.awaitMore();
    Eventually.until(
        "a newer job is refused",
        this::reserveANewerJob,
        answer -> answer.contains("upgrade the schedulers first"));
  }

  private boolean workersHaveACache() throws IOException {
    try (Stream<Path> files = Files.list(next.folder("worker"))) {
      return files.anyMatch(file -> file.toString().endsWith(".aot"));
    }
  }

  private String reserveANewerJob() throws Exception {
    return TestCluster.send(
            cluster
                .request(cluster.nodes().leader(), "/v1/jobs")
                .header(Release.HEADER, new Release("next", NEXT_LEVEL - 1, NEXT_LEVEL).toString())
                .POST(HttpRequest.BodyPublishers.ofString("{}")))
        .body();
  }

  private void raiseForGood() throws Exception {
    Eventually.until(
        "this old client has been silent for long enough",
        () -> {
          Thread.sleep(2000);
          return raise().status() == 0;
        });
    assertThatThrownBy(cluster.client().api()::level).hasMessageContaining("upgrade it");
    Command.run(cluster.folder(), "upgrade")
        .assertFailedWith("does not support level " + NEXT_LEVEL);
    withNext("stop", "scheduler-1").assertSucceeded();
    withNext("upgrade").assertSucceeded();
  }

  private Command raise() throws Exception {
    return withNext("level", "--raise", NEXT_LEVEL);
  }

  private Command withNext(Object... arguments) throws Exception {
    return Command.run(next, cluster.folder(), arguments);
  }

  private RunningJob submit(Nightly totals, Path brake) throws IOException {
    totals.prepare(cluster.store());
    List<String> arguments =
        Stream.concat(totals.locations().stream(), Stream.of("" + brake)).toList();
    return cluster.submit(
        Submission.of(TestJar.path(), CrawlingTotalsJob.class.getName(), arguments, "totals"));
  }

  private Installation buildNextRelease() throws Exception {
    Path home = folder.resolve("next");
    Path script = Installation.find().home().resolve("scripts/next-release");
    ProcessBuilder command = new ProcessBuilder("" + script, "" + home).redirectErrorStream(true);
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process build = command.start();
    String output = build.inputReader().readAllAsString();
    assertThat(build.waitFor()).as(output).isZero();
    return new Installation(home);
  }
}
