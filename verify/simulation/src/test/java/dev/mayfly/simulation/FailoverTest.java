package dev.mayfly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.simulation.check.Oracle;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.job.StageCode;
import dev.mayfly.simulation.scheduler.Cluster;
import dev.mayfly.simulation.scheduler.Member;
import dev.mayfly.simulation.scheduler.Surroundings;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.worker.Platform;
import dev.mayfly.simulation.world.Connection;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** With the default settings, remedies included, the loss of a leader restarts no task. */
class FailoverTest {
  private static final int SEEDS = 50;
  private static final int POSITIONS_PER_TASK = 100;
  private static final int STEP_MS = 400;
  private static final int OUTAGE_MS = 15_000;

  /** A partition is left out: a simulated leader outlasts it for 12 s, and a real one for 3 s. */
  enum Loss {
    CRASH,
    PAUSE
  }

  @ParameterizedTest
  @EnumSource
  void noTaskIsRestartedMovedOrBackedUp(Loss loss) {
    for (long seed = 1; seed <= SEEDS; seed++) {
      QuietRun run = new QuietRun(seed);
      int tasks = run.world.between(1, 12);
      String job = run.submit(tasks);
      run.until(() -> run.status(job).counts().grants() == tasks);
      run.pass(run.world.between(0, POSITIONS_PER_TASK * STEP_MS / 2));
      assertThat(run.status(job).stages().getFirst().finished()).isZero();

      Member old = run.cluster.anyLeader();
      switch (loss) {
        case CRASH -> old.crash(OUTAGE_MS);
        case PAUSE -> old.pause(OUTAGE_MS);
      }
      run.until(() -> run.cluster.members().stream().anyMatch(m -> m != old && m.leads()));
      run.pass(OUTAGE_MS);
      run.until(() -> run.status(job).state().ended());

      JobStatus status = run.status(job);
      assertThat(status.state()).as("seed %d", seed).isEqualTo(JobState.SUCCEEDED);
      assertThat(status.counts().grants())
          .as("seed %d: %s", seed, status.counts())
          .isEqualTo(tasks);
    }
  }

  /** A cluster whose storm has passed, so that the test causes the only fault. */
  private static final class QuietRun {
    final World world;
    final Cluster cluster;
    private final Oracle oracle;

    QuietRun(long seed) {
      world = new World(seed, null);
      world.runUntil(world.calmAtMs());
      Bucket bucket = new Bucket(world);
      oracle = new Oracle(world, bucket);
      Settings settings = Settings.DEFAULTS;
      var profile = new Platform.Profile(settings.workerLifetime(), settings.slots(), true);
      Platform platform = new Platform(world, bucket, oracle.attempts(), this::connect, profile);
      cluster = new Cluster(new Surroundings(world, settings, bucket, oracle, platform), false);
      pass(10_000);
    }

    private boolean connect(String address, Connection connection) {
      return cluster.accept(address, connection);
    }

    String submit(int tasks) {
      var holding = world.pick(List.of(StageCode.Holding.values()));
      var code = new StageCode(holding, tasks * POSITIONS_PER_TASK, STEP_MS, false, -1, false);
      StageSpec.Builder stage = StageSpec.newBuilder().setName("only").setCode(code.encode());
      for (long start = 0; start < code.positions(); start += POSITIONS_PER_TASK) {
        stage.addTasks(TaskSpec.newBuilder().setStart(start).setEnd(start + POSITIONS_PER_TASK));
      }
      JobSpec spec = JobSpec.newBuilder().setName("key").addStages(stage).build();
      oracle.planned(new Plan("key", "ana", "out", false, spec, ByteString.EMPTY));

      var ana = new Event.Caller("ana", false);
      var request = ReserveRequest.of("key", "hash", World.EPOCH_MS + world.nowMs(), "out").build();
      String job =
          ask(n -> new Event.Reserve(n, ana, request, PublishedVersion.getDefaultInstance())).id();
      return ask(n -> new Event.Submit(n, ana, job, spec)).id();
    }

    private JobStatus ask(LongFunction<Event> request) {
      List<Effect> replies = new ArrayList<>();
      cluster.request(request, replies::add);
      until(() -> !replies.isEmpty());
      return ((Effect.Answer) replies.getFirst()).status();
    }

    JobStatus status(String job) {
      return cluster.status(job).orElseThrow();
    }

    void pass(long ms) {
      world.runUntil(world.nowMs() + ms);
    }

    void until(BooleanSupplier condition) {
      for (int step = 0; !condition.getAsBoolean(); step++) {
        assertThat(step).as("tenths of a simulated second").isLessThan(3000);
        pass(100);
      }
    }
  }
}
