package dev.mayfly.simulation;

import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.simulation.check.Oracle;
import dev.mayfly.simulation.client.Loader;
import dev.mayfly.simulation.client.Reader;
import dev.mayfly.simulation.client.Statement;
import dev.mayfly.simulation.client.Submission;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.outside.OutsideRun;
import dev.mayfly.simulation.scheduler.Cluster;
import dev.mayfly.simulation.scheduler.Interruptions;
import dev.mayfly.simulation.scheduler.ManyDisks;
import dev.mayfly.simulation.scheduler.Restores;
import dev.mayfly.simulation.scheduler.Rewind;
import dev.mayfly.simulation.scheduler.Surroundings;
import dev.mayfly.simulation.scheduler.TableLosses;
import dev.mayfly.simulation.scheduler.WrongDisk;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.worker.Platform;
import dev.mayfly.simulation.world.Connection;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.Violation;
import dev.mayfly.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run: jobs under a storm of faults, then a calm in which everything must come to rest. */
public final class Simulation {
  /** From this seed on, clients send statements about tables, and not jobs with output paths. */
  public static final long FIRST_SEED_WITH_TABLES = 1_000_000_000;

  /** From this one on, they load a table of another catalog. */
  public static final long FIRST_SEED_OUTSIDE = 2_000_000_000;

  private static final Duration PATIENCE = Duration.ofMinutes(20);
  private static final Duration SILENCE = Duration.ofSeconds(10);

  private final World world;
  private final Conditions conditions;
  private final Bucket bucket;
  private final Oracle oracle;
  private final Platform platform;
  private final Surroundings around;
  private final Cluster cluster;
  private final List<Submission> submissions = new ArrayList<>();
  private final List<Loader> loaders = new ArrayList<>();

  private final List<Statement> statements = new ArrayList<>();

  private Simulation(World world) {
    this.world = world;
    conditions = Conditions.draw(world);
    bucket = new Bucket(world);
    oracle = new Oracle(world, bucket);
    Settings settings = conditions.settings();
    Platform.Profile profile =
        new Platform.Profile(
            settings.workerLifetime(), conditions.quota(), conditions.reportsEnds());
    platform = new Platform(world, bucket, oracle.attempts(), this::connect, profile);
    around = new Surroundings(world, settings, bucket, oracle, platform);
    cluster = new Cluster(around, settings.slots() % 3 == 0);
  }

  private boolean connect(String address, Connection connection) {
    return cluster.accept(address, connection);
  }

  /** Runs a seed. Every call with that seed does exactly the same. */
  public static Result run(long seed, @Nullable Consumer<String> trace) {
    World world = new World(seed, trace);
    Result.Breach breach = null;
    try {
      if (seed >= FIRST_SEED_OUTSIDE) {
        new OutsideRun(world, Conditions.draw(world).settings()).run();
      } else {
        new Simulation(world).run(seed >= FIRST_SEED_WITH_TABLES);
      }
    } catch (Violation violation) {
      breach = new Result.Breach(violation.invariant(), String.valueOf(violation.getMessage()));
    } catch (RuntimeException thrown) {
      List<StackTraceElement> top = Arrays.stream(thrown.getStackTrace()).limit(8).toList();
      breach = new Result.Breach(Invariant.NOTHING_THROWS, thrown + " at " + top);
    }
    Duration simulated = Duration.ofMillis(world.nowMs());
    return new Result(
        seed, world.events(), simulated, world.fingerprint(), world.reached(), breach);
  }

  private void run(boolean tables) {
    world.note(conditions::toString);
    if (tables) {
      startStatements();
    } else {
      startClients();
    }
    new Storm(world, cluster, platform, bucket, oracle.output(), conditions.skewMs()).start();
    world.runUntil(world.between(0, (int) world.calmAtMs()));
    Rewind.Backup old = backUp();
    world.runUntil(world.calmAtMs());
    await(
        Invariant.JOBS_FINISH,
        () ->
            submissions.stream().allMatch(Submission::isDone)
                && statements.stream().allMatch(Statement::isDone)
                && oracle.unended().isEmpty(),
        () -> "jobs have not ended: " + oracle.unended().stream().map(cluster::status).toList());
    await(
        Invariant.JOBS_FINISH,
        () -> loaders.stream().allMatch(Loader::isDone),
        () -> "a put never ends");
    await(
        Invariant.ONLY_OUTPUT_REMAINS,
        () -> oracle.unswept().isEmpty(),
        () -> "jobs were never swept: " + oracle.unswept());
    await(
        Invariant.ONLY_OUTPUT_REMAINS,
        () -> oracle.tables().releases().remaining().isEmpty(),
        () -> "released objects stay: " + oracle.tables().releases().remaining());
    await(
        Invariant.IDLE_CLUSTER_IS_SILENT,
        () ->
            platform.isEmpty()
                && oracle.unswept().isEmpty()
                && world.silentForMs() >= SILENCE.toMillis(),
        () -> "workers still run, or a leader still acts");
    await(Invariant.MEMBERS_AGREE, cluster::isUpToDate, () -> "a member does not catch up");
    cluster.compareStates();
    // The last sweep waits for two lifetimes by some member's clock, which may be ahead.
    long lifetimeMs = conditions.settings().workerLifetime().toMillis();
    oracle.output().requireOnlyOutput(2 * lifetimeMs - conditions.skewMs());
    // A crash that the storm has put off may strike from now on, and leave no member current.
    // The cluster may also write more markers, so its log and bucket are taken at one moment.
    Rewind.Backup last = backUp();
    Supplier<Rewind.Backup> now = () -> new Rewind.Backup(last.state(), last.bucket().copy());
    if (tables) {
      for (int losses = 0; losses < 3; losses++) {
        TableLosses.run(around, new Rewind.Backup(old.state(), old.bucket().copy()), now.get());
      }
      Restores.run(around);
      Interruptions.run(around);
      return;
    }
    Rewind.run(around, new Rewind.Backup(old.state(), old.bucket().copy()), now.get());
    WrongDisk.run(around, now.get());
    ManyDisks.run(around, old, now.get());
  }

  private Rewind.Backup backUp() {
    return new Rewind.Backup(cluster.anyState(), bucket.copy());
  }

  /** They come in bursts, so that they race. */
  private void startStatements() {
    int atMs = 0;
    for (int number = world.between(8, 40); number > 0; number--) {
      Statement statement = new Statement(world, cluster, bucket, oracle, number);
      statements.add(statement);
      atMs +=
          world.chance(0.25) ? world.between(0, (int) world.calmAtMs() / 5) : world.between(0, 300);
      world.after(atMs, statement::start);
    }
  }

  private void startClients() {
    List<String> paths = new ArrayList<>();
    for (int number = world.between(2, 6); number > 0; number--) {
      Plan plan = Plan.draw(world, number);
      Submission submission = new Submission(world, cluster, bucket, oracle, plan);
      submissions.add(submission);
      paths.add(plan.output());
      world.after(world.between(0, (int) world.calmAtMs() * 2 / 3), submission::start);
    }
    new Reader(world, bucket, oracle.output(), paths).poll();
    Set<Loader.Upload> uploads = new LinkedHashSet<>();
    int firstMs = world.between(0, (int) world.calmAtMs() / 2);
    for (int puts = world.between(0, 5); puts > 0; puts--) {
      String folder = world.chance(0.1) ? world.pick(paths) : "loaded";
      Loader loader = new Loader(world, cluster, oracle.puts(), uploads, folder);
      loaders.add(loader);
      world.after(firstMs + world.between(0, 15_000), loader::start);
    }
  }

  private void await(Invariant invariant, BooleanSupplier done, Supplier<String> problem) {
    long deadlineMs = world.nowMs() + PATIENCE.toMillis();
    while (!done.getAsBoolean()) {
      invariant.require(world.nowMs() < deadlineMs, problem);
      world.runUntil(world.nowMs() + 1000);
    }
  }
}
