package dev.mayfly.system.commands;

import static dev.mayfly.system.fixture.TestCluster.SCHEDULER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.Profile;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.SlowLink;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a command leaves behind after SIGTERM. */
class TerminatedCommandsTest {
  @TempDir Path folder;
  @AutoClose private HttpProxy proxy;
  private TestCluster cluster;

  @BeforeEach
  void start() throws Exception {
    proxy = new HttpProxy();
    cluster = TestCluster.start(folder);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aGetThatHasFetchedOneOfTwoOutputsLeavesNothing() throws Exception {
    for (String day : List.of("days/day=1", "days/day=2")) {
      Command.run(cluster.folder(), "sql", "SELECT 7 AS n", "--output", day).assertSucceeded();
    }
    String second = Downloads.newest(cluster.store(), "days/day=2").files().getFirst().key();
    Path local = Files.createDirectory(folder.resolve("local"));
    Callable<Boolean> hasTheFirst =
        () -> {
          try (Stream<Path> files = Files.walk(local)) {
            return files.anyMatch(file -> file.toString().endsWith(".csv"));
          }
        };

    terminateAt(second, hasTheFirst, SlowLink.profileThrough(proxy, cluster), "get", "days", local);

    assertThat(local).isEmptyDirectory();
  }

  @Test
  void aSubmitWhosePlanHasNotArrivedFreesItsPathAndItsKey() throws Exception {
    Profile direct = cluster.nodes().profile();
    Path slow = Files.createDirectory(folder.resolve("slow"));
    new Profile(
            List.of(proxy.forwardTo(cluster.nodes().url(SCHEDULER))),
            direct.token(),
            direct.environment())
        .write(slow);

    terminateAt("/plan", () -> true, slow, "sql", "SELECT 7 AS n", "--output=out", "--key=k");

    assertThat(cluster.client().api().jobs().getFirst().state()).isEqualTo(JobState.ABANDONED);
    Command.run(cluster.folder(), "sql", "SELECT 8 AS n", "--output=out", "--key=k")
        .assertSucceeded();
    assertThat(cluster.lines("out")).containsExactly("n", "8");
  }

  /** Ends a command while the proxy holds its requests that have some text. */
  private void terminateAt(String held, Callable<Boolean> ready, Path profile, Object... arguments)
      throws Exception {
    CountDownLatch reached = new CountDownLatch(1);
    CountDownLatch over = new CountDownLatch(1);
    proxy.follow(
        request -> {
          if (!request.contains(held)) {
            return HttpProxy.Fate.PASS;
          }
          reached.countDown();
          over.await();
          return HttpProxy.Fate.LOSE_REQUEST;
        });
    Process command = Command.start(profile, folder.resolve("printed"), Map.of(), arguments);
    try {
      Eventually.until("the command is held", () -> reached.getCount() == 0 && ready.call());
      command.destroy();
      assertThat(command.waitFor(Eventually.DEADLINE)).isTrue();
      assertThat(command.exitValue()).isNotZero();
    } finally {
      over.countDown();
      command.destroyForcibly();
    }
  }
}
