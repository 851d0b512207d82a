package dev.mayfly.scheduler.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.replication.LogSettings;
import dev.mayfly.replication.LogTuning;
import dev.mayfly.replication.Member;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.core.leader.ending.Action;
import dev.mayfly.scheduler.server.chores.ChoreRunner;
import dev.mayfly.scheduler.server.chores.StoredOutputs;
import dev.mayfly.scheduler.server.metrics.Metrics;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.testports.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The leader's thread throws at two jobs: one before its seal, and one after it. */
@Timeout(60)
class JobFaultTest {
  private static final Event.Caller ANA = new Event.Caller("ana", false);

  private final MemoryStore store = new MemoryStore();
  private final ChoreRunner chores = new ChoreRunner(store, new StoredOutputs(store, Set.of()));
  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
  private final CompletableFuture<Boolean> faultAfterTheSeal = new CompletableFuture<>();
  private final Driver driver;

  JobFaultTest(@TempDir Path dir) throws IOException {
    driver =
        new Driver(
            Settings.DEFAULTS,
            Action.ALL,
            "cluster",
            InstantSource.system(),
            new Outside((_, _) -> {}, this::start),
            new Metrics(),
            null,
            new AccessLog(dir.resolve("access.jsonl")),
            fatal::complete);
  }

  private void start(Effect.Chore chore, Consumer<Event> report) {
    if (chore.work() instanceof Effect.CheckOutput check && check.path().equals("early")) {
      throw new IllegalArgumentException("a bug");
    }
    if (chore.work() instanceof Effect.WriteManifest write && write.path().equals("late")) {
      faultAfterTheSeal.complete(true);
      throw new IllegalArgumentException("another bug");
    }
    chores.start(chore, report);
  }

  @Test
  void otherJobsGoOn(@TempDir Path folder) throws Exception {
    var self = new Member("a", "127.0.0.1", TestPorts.reserve());
    var settings =
        new LogSettings("a", List.of(self), folder, "127.0.0.1", "secret", null, LogTuning.DEFAULT);
    try (chores;
        driver;
        ReplicatedLog log = ReplicatedLog.open(settings, driver.listener())) {
      driver.start(log);

      String early = submit("early");
      assertThat(ask(() -> driver.endOf(early)).failure().message())
          .contains("the scheduler failed while it served", "a bug");
      String late = submit("late");
      faultAfterTheSeal.get();
      String sound = submit("sound");

      assertThat(ask(() -> driver.endOf(sound)).state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(ask(() -> driver.query(core -> core.job(late).orElseThrow())).state())
          .isEqualTo(JobState.PUBLISHING);
    }
  }

  private String submit(String path) throws InterruptedException {
    var body = ReserveRequest.of(path, "hash", System.currentTimeMillis(), path).build();
    String job =
        ask(() ->
                driver.request(
                    number ->
                        new Event.Reserve(
                            number, ANA, body, PublishedVersion.getDefaultInstance())))
            .id();
    JobSpec empty = JobSpec.newBuilder().addStages(StageSpec.getDefaultInstance()).build();
    return ask(() -> driver.request(number -> new Event.Submit(number, ANA, job, empty))).id();
  }

  /** Repeats a request, as clients do while nobody leads. */
  private JobStatus ask(Supplier<CompletableFuture<JobStatus>> request)
      throws InterruptedException {
    while (true) {
      assertThat(fatal).isNotDone();
      try {
        return request.get().get(1, TimeUnit.SECONDS);
      } catch (ExecutionException | TimeoutException notYet) {
        Thread.sleep(10);
      }
    }
  }
}
