package dev.mayfly.scheduler.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.core.leader.ending.Action;
import dev.mayfly.scheduler.server.metrics.Metrics;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DriverTest {
  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
  private final Driver driver;

  DriverTest(@TempDir Path dir) throws IOException {
    driver =
        new Driver(
            Settings.DEFAULTS,
            Action.ALL,
            "cluster",
            InstantSource.system(),
            new Outside((_, _) -> {}, (_, _) -> {}),
            new Metrics(),
            null,
            new AccessLog(dir.resolve("access.jsonl")),
            fatal::complete);
  }

  @AfterEach
  void stop() {
    driver.close();
  }

  @Test
  void anEntryThatTheCoreCannotApplyIsFatalAndNoSnapshotFollowsIt() {
    driver.listener().apply(1, LogEntry.newBuilder().setFormatVersion(99).build().toByteArray());

    assertThat(fatal.join()).hasMessageContaining("level 99");
    assertThatThrownBy(() -> driver.listener().takeSnapshot(OutputStream.nullOutputStream()))
        .hasMessageContaining("stopped");
  }

  @Test
  void anUnreadableEntryIsFatal() {
    driver.listener().apply(7, new byte[] {-1, -1});

    assertThat(fatal.join()).hasMessageContaining("entry 7 cannot be read");
  }

  @Test
  void aQuestionPassesTheFramesThatWaitButNoEntryOfTheLog() throws InterruptedException {
    int frames = 5000;
    var blocked = new CountDownLatch(1);
    var release = new CompletableFuture<Boolean>();
    driver.probe(
        () -> {
          blocked.countDown();
          var _ = release.join();
        });
    blocked.await();
    List<Integer> taken = new ArrayList<>();
    for (int number = 0; number < frames; number++) {
      int frame = number;
      driver.received(
          1,
          frame % 2 == 0,
          () -> {
            taken.add(frame);
            return FromWorker.getDefaultInstance();
          });
    }
    driver.listener().becameLeader(1);
    var raise = RaiseLevel.newBuilder().setLevel(SchedulerCore.PLAN_FORMAT);
    LogRecord record = LogRecord.newBuilder().setRaiseLevel(raise).build();
    driver.listener().apply(1, Proposals.alone(record, driver.level()).toByteArray());
    var seen = driver.query(core -> List.of(taken.size(), core.state().level()));
    var all = new CompletableFuture<List<Integer>>();
    driver.probe(() -> all.complete(List.copyOf(taken)));

    release.complete(true);

    assertThat(seen.join()).containsExactly(0, SchedulerCore.PLAN_FORMAT);
    assertThat(all.join()).isEqualTo(IntStream.range(0, frames).boxed().toList());
  }

  @Test
  void aFaultInOneQuestionFailsOnlyThatOne() {
    driver.listener().becameLeader(1);

    assertThatThrownBy(driver.query(core -> core.jobs().getFirst())::join)
        .hasCauseInstanceOf(NoSuchElementException.class);
    assertThat(driver.query(SchedulerCore::jobs).join()).isEmpty();
    assertThat(fatal).isNotDone();
  }
}
