package dev.mayfly.simulation.worker;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Committed;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Connection;
import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.Node;
import dev.mayfly.simulation.world.World;
import dev.mayfly.worker.lease.Action;
import dev.mayfly.worker.lease.Identity;
import dev.mayfly.worker.lease.LeaseKeeper;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of an invocation: a production lease keeper, with simulated sockets and task code. */
public final class Worker {
  /** A keeper that asks to be woken at once this often in a row would spin in production. */
  private static final int MOST_SPINS = 50;

  private static final long ASLEEP = Long.MAX_VALUE;

  final Platform platform;
  final Node node;
  final String id;
  final String host;

  /** How many times longer than usual its steps take. */
  final int slowness;

  private final World world;
  private final LeaseKeeper keeper;
  private final Consumer<Event.InvocationResult> ended;
  private final Map<Integer, Connection> connections = new LinkedHashMap<>();
  private final long startedAtMs;

  /** The microseconds that its clock counts in a true millisecond. */
  private final long clockRate;

  private @Nullable TaskRun run;
  private @Nullable Grant previous;
  private long cutUntilMs;
  private long wakeAtMs = ASLEEP;
  private int spins;

  Worker(
      Platform platform, Invocation payload, int memoryMb, Consumer<Event.InvocationResult> ended) {
    this.platform = platform;
    this.ended = ended;
    world = platform.world;
    node = new Node(world);
    startedAtMs = world.nowMs();
    clockRate = world.between(995, 1005);
    slowness = world.strikes(Fault.CRAWLING_WORKER) ? world.between(4, 10) : 1;
    RandomGenerator random = world.newRandom();
    byte[] secret = new byte[WorkerIds.SECRET_BYTES];
    random.nextBytes(secret);
    host = world.pick(Platform.HOSTS);
    Identity identity = new Identity(payload, ByteString.copyFrom(secret), host, memoryMb);
    id = identity.workerId();
    keeper = new LeaseKeeper(identity, platform.profile.lifetime(), random, this::perform);
    platform.checks.born(id, startedAtMs + platform.profile.lifetime().toMillis());
    world.after(platform.profile.lifetime().toMillis(), this::reachCap);
    node.after(0, () -> tell(LeaseKeeper::tick));
  }

  /** A call into the keeper. */
  interface Call {
    void to(LeaseKeeper keeper, Duration now);
  }

  /** Calls the keeper, and then makes sure that it is woken when it next wants to be. */
  void tell(Call call) {
    call.to(keeper, Duration.ofNanos((world.nowMs() - startedAtMs) * clockRate * 1000));
    long dueAtMs = startedAtMs + Math.ceilDiv(keeper.nextTick().toNanos(), clockRate * 1000);
    spins = dueAtMs <= world.nowMs() ? spins + 1 : 0;
    Invariant.IDLE_CLUSTER_IS_SILENT.require(spins < MOST_SPINS, () -> "worker " + id + " spins");
    long atMs = Math.max(dueAtMs, world.nowMs());
    if (node.isAlive() && atMs < wakeAtMs) {
      wakeAtMs = atMs;
      node.after(atMs - world.nowMs(), () -> wake(atMs));
    }
  }

  private void wake(long atMs) {
    if (wakeAtMs == atMs) {
      wakeAtMs = ASLEEP;
      tell(LeaseKeeper::tick);
    }
  }

  private void perform(Action action) {
    switch (action) {
      case Action.Dial(int number, String address) -> dial(number, address);
      case Action.Send(int number, FromWorker message) -> send(number, message);
      case Action.Close(int number) ->
          Optional.ofNullable(connections.remove(number)).ifPresent(open -> open.up().close());
      case Action.Start(Grant grant) -> {
        world.note(() -> "worker " + id + " starts attempt " + grant.getLease().getToken());
        platform.checks.started(grant, id);
        checkAlone(grant);
        run = new TaskRun(this, grant);
      }
      case Action.Save save -> Objects.requireNonNull(run).requestSave(save.last(), save.cuts());
      case Action.OpenAhead _ -> world.reach(Branch.NEXT_TASK_HINTED);
      case Action.Write _ -> Objects.requireNonNull(run).allowWrite();
      case Action.Stop _ -> Objects.requireNonNull(run).abandon();
      case Action.End end -> exit(Event.InvocationResult.RETURNED, end.toString());
    }
  }

  private void checkAlone(Grant grant) {
    if (previous != null) {
      boolean ownCode = previous.getJar().hasStored();
      boolean sameJob = previous.getLease().getJob().equals(grant.getLease().getJob());
      Invariant.OWN_CODE_RUNS_ALONE.require(
          sameJob || !ownCode, () -> "worker " + id + " runs a job after another's code");
      world.reachIf(!sameJob, Branch.WORKER_SHARED_BY_JOBS);
      world.reachIf(ownCode, Branch.DEDICATED_WORKER_REUSED);
    }
    previous = grant;
  }

  private void dial(int number, String address) {
    Connection connection = new Connection(world, () -> cutUntilMs);
    connections.put(number, connection);
    Runnable closed = () -> tell((keeper, now) -> keeper.closed(number, "closed", now));
    connection.down().listen(node, message -> received(number, message), closed);
    if (world.nowMs() >= cutUntilMs) {
      node.after(
          world.latencyMs(),
          platform.network.connect(address, connection)
              ? () -> tell((keeper, now) -> keeper.connected(number, now))
              : closed);
    }
  }

  private void received(int number, ToWorker message) {
    tell((keeper, now) -> keeper.received(number, message, now));
  }

  private void send(int number, FromWorker message) {
    boolean periodic = message.hasCommit() && message.getCommit().getKind() == Commit.Kind.PERIODIC;
    if (periodic && world.strikes(Fault.SKIPPED_CHECKPOINT)) {
      Committed.Builder made =
          Committed.newBuilder().setId(message.getCommit().getCheckpoint().getId());
      node.after(1, () -> received(number, ToWorker.newBuilder().setCommitted(made).build()));
    } else {
      Objects.requireNonNull(connections.get(number)).up().send(message);
    }
  }

  private void reachCap() {
    if (node.isAlive()) {
      world.reach(Branch.KILLED_AT_CAP);
      kill();
    }
  }

  private void exit(Event.InvocationResult result, String how) {
    world.note(() -> "worker " + id + " exits: " + how);
    node.kill();
    connections.values().forEach(connection -> connection.up().close());
    platform.exited(this);
    ended.accept(result);
  }

  public void kill() {
    exit(Event.InvocationResult.DIED, "killed");
  }

  public void freeze(long durationMs) {
    node.pause(durationMs);
  }

  /** Cuts it off from the schedulers, but not from storage. */
  public void cutOff(long durationMs) {
    cutUntilMs = world.nowMs() + durationMs;
  }

  public void resetConnections() {
    connections.values().forEach(Connection::reset);
  }

  public void silenceConnections() {
    connections.values().forEach(Connection::silence);
  }
}
