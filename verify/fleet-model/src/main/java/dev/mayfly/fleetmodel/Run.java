package dev.mayfly.fleetmodel;

import dev.mayfly.api.task.Speeds;
import dev.mayfly.fleetmodel.ground.Ground;
import dev.mayfly.fleetmodel.ground.Store;
import dev.mayfly.fleetmodel.job.PlannedJob;
import dev.mayfly.fleetmodel.leader.LeaderProcess;
import dev.mayfly.fleetmodel.worker.Platform;
import dev.mayfly.fleetmodel.worker.Site;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Prices;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.core.report.TimeReport;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One scenario with one seed, from the command's launch to the result. */
public final class Run {
  /** For the idle workers to be dismissed, since the job pays for them. */
  private static final long AFTERMATH_MS = 2000;

  private static final long LONGEST_MS = 1_800_000;

  final Scenario scenario;
  final Store store;
  final LeaderProcess leader;
  final Platform platform;
  final Trace trace = new Trace(this);
  private final World world;
  private final Client client;
  private final RandomGenerator random;
  private final List<Trouble> toStrike;

  /** With the product's core. */
  public Run(Scenario scenario, long seed) {
    this(scenario, seed, SchedulerCore::new);
  }

  public Run(Scenario scenario, long seed, LeaderProcess.CoreMaker maker) {
    this.scenario = scenario;
    world = new World(seed, null);
    random = world.newRandom();
    toStrike = new ArrayList<>(scenario.troubles());
    Settings settings = scenario.settings();
    Bucket bucket = new Bucket(world);
    store = new Store(scenario.ground(), world.newRandom());
    PlannedJob job =
        new PlannedJob(scenario.workload(), scenario.slots(), speedsOf(settings.speeds()), bucket);
    Site site = new Site(world, scenario.ground(), settings, store, bucket, job);
    leader = new LeaderProcess(world, store, bucket, settings, maker, this::invoke);
    platform =
        new Platform(site, leader, scenario.faults(), (long) (1000 * scenario.limitSeconds()));
    client = new Client(world, leader, bucket, scenario.workload(), job);
  }

  private static Speeds speedsOf(ClusterSpeeds profile) {
    return new Speeds(
        profile.linkBytesPerSecond(),
        profile.storeBytesPerSecond(),
        profile.readsPerSecond(),
        profile.writesPerSecond(),
        Duration.ofMillis(profile.latencyMs()),
        1,
        profile.scratchBuckets());
  }

  private void invoke(Effect.Invoke invoke) {
    platform.invoke(invoke);
  }

  /**
   * Runs the job to its end. Call it once.
   *
   * @throws IllegalStateException if the job does not succeed, or a trouble never struck
   */
  public Figures toTheEnd() {
    client.launch(scenario.planning());
    while (!leader.hasEndedAJob() && world.nowMs() < LONGEST_MS) {
      round();
    }
    JobStatus status = leader.core.job(client.job()).orElseThrow();
    if (status.state() != JobState.SUCCEEDED || !toStrike.isEmpty()) {
      throw new IllegalStateException("troubles to come: " + toStrike + "; the job: " + status);
    }
    List<Attempt> attempts = attempts();
    for (long until = world.nowMs() + AFTERMATH_MS; world.nowMs() < until; ) {
      round();
    }
    double dollars =
        Prices.ofWorkers(platform.gbSeconds(), platform.invocations())
            + Prices.ofRequests(
                store.input.requests() + store.reads.requests(), store.writes.requests());
    return new Tallies(this, status, attempts).figures(dollars);
  }

  /** The leader's own timeline of the job. */
  public List<Attempt> attempts() {
    return leader.core.attempts(client.job()).orElseThrow();
  }

  /** The leader's table of where the job's time went. Modelled workers send no accounts. */
  public JobTimes times() {
    return TimeReport.of(
        leader.core.recordOf(client.job()).orElseThrow(), leader.now().toEpochMilli());
  }

  /** The leader's status of the job. */
  public JobStatus status() {
    return leader.core.job(client.job()).orElseThrow();
  }

  private void round() {
    world.runUntil(world.nowMs() + Ground.ROUND_MS);
    platform.round();
    toStrike.removeIf(trouble -> trouble.strike(this, random));
    leader.tick();
    trace.roundEnded();
  }

  /** Bytes that were read twice count twice. */
  double partScanned() {
    return store.input.bytes() / (double) scenario.workload().bytesToScan();
  }
}
