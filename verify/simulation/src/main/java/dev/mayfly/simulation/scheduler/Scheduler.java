package dev.mayfly.simulation.scheduler;

import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Redirect;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Outcome;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.leader.ending.Action;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.simulation.check.Oracle;
import dev.mayfly.simulation.log.Disk;
import dev.mayfly.simulation.log.Entry;
import dev.mayfly.simulation.log.Group;
import dev.mayfly.simulation.log.Replica;
import dev.mayfly.simulation.log.StateMachine;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Connection;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.Node;
import dev.mayfly.simulation.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One life of a scheduler process: a production core on a replica of the log. */
final class Scheduler implements StateMachine {
  /** Comparing whole states after every entry would double the time of a run. */
  private static final int ENTRIES_PER_COMPARISON = 16;

  final Upgrade upgrade;
  final Release release;
  final Node node;
  final Replica replica;
  final int id;
  private final Surroundings around;
  private final World world;
  private final Oracle oracle;
  private final SchedulerCore core;
  private final LongSupplier clockErrorMs;
  private final List<Connection> connections = new ArrayList<>();
  private @Nullable LeaderDriver driver;
  private Consumer<Effect.Applied> onApplied = _ -> {};

  Scheduler(
      Surroundings around,
      Upgrade upgrade,
      Group group,
      int id,
      Disk disk,
      LongSupplier clockErrorMs) {
    this.around = around;
    this.id = id;
    this.upgrade = upgrade;
    release = upgrade.draw();
    this.clockErrorMs = clockErrorMs;
    world = around.world();
    oracle = around.oracle();
    node = new Node(world);
    core =
        new SchedulerCore(
            around.settings(), Action.ALL, release, Cluster.ID, world.newRandom(), this::perform);
    replica = new Replica(world, group, id, node, disk, this);
    replica.start();
  }

  Instant now() {
    return Instant.ofEpochMilli(World.EPOCH_MS + world.nowMs() + clockErrorMs.getAsLong());
  }

  int level() {
    return core.state().level();
  }

  boolean leads() {
    return driver != null;
  }

  void handle(Event event) {
    core.handle(event, now());
    if (event instanceof Event.Tick) {
      Meddler.draw(world, core.state(), upgrade)
          .map(record -> new Effect.Propose(record.setAtMs(now().toEpochMilli()).build()))
          .ifPresent(this::perform);
    }
    requireNoAlarm();
  }

  private void requireNoAlarm() {
    Invariant.NO_FALSE_ALARM.require(core.loss().isEmpty(), () -> core.loss().orElseThrow());
  }

  private void perform(Effect effect) {
    if (effect instanceof Effect.Applied applied) {
      onApplied.accept(applied);
    } else {
      Objects.requireNonNull(driver, "only a leader may act").perform(effect);
    }
  }

  @Override
  public void apply(long index, Entry entry) {
    boolean news = oracle.applying(index, entry);
    List<Outcome> outcomes = new ArrayList<>();
    onApplied =
        applied -> {
          outcomes.add(applied.outcome());
          if (news) {
            oracle.decided(applied, entry.term(), core.state());
            upgrade.check(applied);
          }
        };
    if (entry.body().getRecordsCount() > 0) {
      core.apply(entry.body(), now());
    }
    requireNoAlarm();
    oracle.applied(index, entry, outcomes, core.state());
    if (index % ENTRIES_PER_COMPARISON == 0) {
      compareState();
    }
  }

  void compareState() {
    oracle.holds(replica.applied(), core.snapshot());
  }

  @Override
  public byte[] snapshot() {
    byte[] snapshot = core.snapshot();
    oracle.holds(replica.applied(), snapshot);
    return snapshot;
  }

  @Override
  public void restore(long index, byte[] snapshot) {
    core.restore(snapshot);
    oracle.holds(index, core.snapshot());
  }

  @Override
  public void lead() {
    world.reachIf(replica.applied() > 1, Branch.LEADER_CHANGED);
    driver = new LeaderDriver(around, this);
    core.lead(now());
  }

  @Override
  public void follow() {
    core.follow();
    if (driver != null) {
      driver.end();
      driver = null;
    }
  }

  /** The process dies, which resets its connections, or the whole machine does, which does not. */
  void crash() {
    node.kill();
    connections.forEach(world.chance(0.7) ? Connection::reset : Connection::silence);
    follow();
  }

  boolean accept(Connection connection) {
    if (node.isAlive()) {
      connections.add(connection);
      connection.up().listen(node, frame -> received(connection, frame), () -> closed(connection));
    }
    return node.isAlive();
  }

  private void received(Connection connection, FromWorker frame) {
    if (driver != null) {
      driver.received(connection, frame);
    } else if (frame.hasHello()) {
      String leader = replica.leader() < 0 ? "" : Cluster.ADDRESSES.get(replica.leader());
      connection
          .down()
          .send(ToWorker.newBuilder().setRedirect(Redirect.newBuilder().setLeader(leader)).build());
      connection.down().close();
    }
  }

  private void closed(Connection connection) {
    connections.remove(connection);
    if (driver != null) {
      driver.closed(connection);
    }
  }

  void request(LongFunction<Event> request, Consumer<Effect> reply) {
    if (driver != null) {
      driver.request(number -> upgrade.fromSomeClient(request.apply(number), release), reply);
    }
  }

  String keyStamp(String analyst, String key) {
    return core.state().jobOf(analyst, key).map(Job::keyStamp).orElse("");
  }

  Entries catalog() {
    return core.state().catalog().served();
  }

  Optional<JobStatus> status(String job) {
    return driver == null ? Optional.empty() : core.job(job);
  }
}
