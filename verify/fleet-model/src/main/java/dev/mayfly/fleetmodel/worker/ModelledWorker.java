package dev.mayfly.fleetmodel.worker;

import com.google.protobuf.ByteString;
import dev.mayfly.fleetmodel.ground.Ground;
import dev.mayfly.fleetmodel.ground.Host;
import dev.mayfly.fleetmodel.job.Work;
import dev.mayfly.fleetmodel.leader.LeaderProcess;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.HeartbeatAck;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.simulation.world.World;
import dev.mayfly.worker.lease.Action;
import dev.mayfly.worker.lease.Identity;
import dev.mayfly.worker.lease.LeaseKeeper;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of an invocation: the product's lease keeper, its connections, and its attempt. */
public final class ModelledWorker {
  private static final int LATENCY_MS = 1;

  final Site site;
  final Sandbox sandbox;
  final Platform.Call call;
  final String id;
  final long startedAtMs;

  /** How long it has held tasks. */
  long workedMs;

  /** Whether a fault has struck it. */
  boolean harmed;

  private final Platform platform;
  private final LeaderProcess leader;
  private final LeaseKeeper keeper;
  private final Map<Integer, Long> connections = new HashMap<>();
  private final Deque<BiConsumer<LeaseKeeper, Duration>> unheard = new ArrayDeque<>();
  private @Nullable ModelledAttempt attempt;
  private ModelledAttempt.@Nullable Ahead ahead;

  /** The attempt that has asked for its share of this round. */
  private @Nullable ModelledAttempt asking;

  private boolean alive = true;
  private long frozenUntilMs;
  private long cutUntilMs;
  private long wakeAtMs;

  ModelledWorker(Platform platform, Platform.Call call, Sandbox sandbox) {
    this.platform = platform;
    this.call = call;
    this.sandbox = sandbox;
    site = platform.site;
    leader = platform.leader;
    startedAtMs = site.nowMs();
    RandomGenerator random = site.world().newRandom();
    byte[] secret = new byte[WorkerIds.SECRET_BYTES];
    random.nextBytes(secret);
    Identity identity =
        new Identity(
            new Invocation("ticket", List.of("leader:1")),
            ByteString.copyFrom(secret),
            sandbox.host.name,
            sandbox.memoryMb,
            World.EPOCH_MS + startedAtMs);
    id = identity.workerId();
    keeper = new LeaseKeeper(identity, site.settings().workerLifetime(), random, this::perform);
  }

  public Host host() {
    return sandbox.host;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isWorking() {
    return attempt != null;
  }

  public boolean runs(Work.Code code) {
    return attempt != null && attempt.code() == code;
  }

  public double bytesLeft() {
    return attempt == null ? 0 : attempt.bytesLeft();
  }

  public boolean isPackingWithNoCut() {
    return attempt != null && attempt.isPackingWithNoCut();
  }

  /** Whether it has packed its last checkpoint, which the store has yet to take. */
  public boolean isWritingItsLast() {
    return attempt != null && attempt.isWritingItsLast();
  }

  boolean hasDialled() {
    return !connections.isEmpty();
  }

  private boolean isAwake() {
    return isAlive() && site.nowMs() >= frozenUntilMs;
  }

  /** Asks for its share of a round. */
  void ask() {
    hearTheNews();
    asking = isAwake() ? attempt : null;
    if (asking != null) {
      asking.ask();
    } else if (isAwake() && sandbox.secondsToBoot > 0) {
      sandbox.host.cores.ask(Ground.ROUND_SECONDS);
    }
  }

  /** Lives through that round. */
  void advance() {
    if (!isAwake()) {
      return;
    }
    if (sandbox.secondsToBoot > 0) {
      sandbox.secondsToBoot -=
          sandbox.secondsInARound() * sandbox.host.cores.partOf(Ground.ROUND_SECONDS);
    }
    if (asking != null) {
      workedMs += Ground.ROUND_MS;
      asking.advance();
    }
    long collectionMs = sandbox.collectionMs();
    if (collectionMs > 0) {
      pause(collectionMs);
    } else if (sandbox.secondsToBoot <= 0 && site.nowMs() >= wakeAtMs) {
      tell(LeaseKeeper::tick);
    }
  }

  /** Brings the keeper news, after that of the attempt. */
  void tell(BiConsumer<LeaseKeeper, Duration> news) {
    if (isAlive()) {
      Duration now = Duration.ofMillis(site.nowMs() - startedAtMs);
      if (attempt != null) {
        attempt.report(keeper, now);
      }
      news.accept(keeper, now);
      Duration next = keeper.nextTick();
      wakeAtMs = next.toDays() > 0 ? Long.MAX_VALUE : startedAtMs + next.toMillis();
    }
  }

  private void tellAfter(long delayMs, BiConsumer<LeaseKeeper, Duration> news) {
    site.world().after(delayMs, () -> tellOnceAwake(news));
  }

  private void tellOnceAwake(BiConsumer<LeaseKeeper, Duration> news) {
    unheard.add(news);
    hearTheNews();
  }

  private void hearTheNews() {
    while (isAwake() && !unheard.isEmpty()) {
      tell(unheard.remove());
    }
  }

  private void perform(Action action) {
    switch (action) {
      case Action.Dial dial -> dial(dial.connection());
      case Action.Send send -> send(send.connection(), send.message());
      case Action.Close close -> close(close.connection());
      case Action.Start start -> {
        attempt = new ModelledAttempt(this, start.grant(), ahead);
        ahead = null;
        platform.began(start.grant());
      }
      case Action.Stop stop -> {
        ahead = attempt == null ? null : attempt.ahead();
        attempt = null;
        tellAfter(1, (told, now) -> told.stopped(stop.token(), now));
      }
      case Action.End _ -> exit(Event.InvocationResult.RETURNED);
      case Action.OpenAhead next when attempt != null -> attempt.openAhead(next.task());
      case Action.Write _ when attempt != null -> attempt.takeTurn();
      case Action.Save save when attempt != null -> attempt.save(save);
      default -> {}
    }
  }

  private void dial(int number) {
    if (site.nowMs() < cutUntilMs) {
      return;
    }
    boolean led = leader.term().isAlive();
    tellAfter(
        2 * LATENCY_MS,
        led
            ? (told, now) -> told.connected(number, now)
            : (told, now) -> told.closed(number, "nobody leads", now));
  }

  /** What is sent during a silent cut arrives when that ends. */
  private long transitMs() {
    return LATENCY_MS + Math.max(0, cutUntilMs - site.nowMs());
  }

  private void send(int number, FromWorker message) {
    if (message.hasHello()) {
      long connection =
          leader.connect(
              new LeaderProcess.Peer(
                  reply -> receive(transitMs(), number, reply),
                  () -> tellAfter(transitMs(), (told, now) -> told.closed(number, "closed", now))));
      connections.put(number, connection);
      deliver(
          connection,
          new Event.Dialled(connection, id, call.invocation(), false, message.getHello()));
      return;
    }
    long connection = connections.getOrDefault(number, 0L);
    deliver(connection, new Event.Received(connection, message));
    if (message.hasHeartbeat()) {
      HeartbeatAck.Builder ack =
          HeartbeatAck.newBuilder().setSequence(message.getHeartbeat().getSequence());
      receive(transitMs() + LATENCY_MS, number, ToWorker.newBuilder().setHeartbeatAck(ack).build());
    }
  }

  private void receive(long delayMs, int number, ToWorker message) {
    if (message.hasWriteNow()) {
      sandbox.usualWrites.expect(message.getWriteNow().getUsualBytesPerSecond());
    }
    tellAfter(delayMs, (told, now) -> told.received(number, message, now));
  }

  private void deliver(long connection, Event event) {
    leader.term().after(transitMs(), () -> leader.receive(connection, event));
  }

  private void close(int number) {
    Long connection = connections.remove(number);
    if (connection != null) {
      deliver(connection, new Event.Disconnected(connection));
    }
  }

  private void exit(Event.InvocationResult result) {
    if (isAlive()) {
      alive = false;
      attempt = null;
      List.copyOf(connections.keySet()).forEach(this::close);
      platform.ended(this, result);
    }
  }

  public void kill() {
    harmed = true;
    exit(Event.InvocationResult.DIED);
  }

  public void freeze(long durationMs) {
    harmed = true;
    pause(durationMs);
  }

  private void pause(long durationMs) {
    frozenUntilMs = Math.max(frozenUntilMs, site.nowMs() + durationMs);
    if (attempt != null) {
      attempt.overslept(durationMs);
    }
  }

  /** Parts it from the leader. It still reaches the store. */
  public void cutOff(long durationMs, boolean silently) {
    harmed = true;
    if (!silently) {
      for (int number : List.copyOf(connections.keySet())) {
        close(number);
        tellAfter(0, (told, now) -> told.closed(number, "reset", now));
      }
    }
    cutUntilMs = site.nowMs() + durationMs;
  }

  /** Leaves its task this part of its core and its link. Its heartbeats go on. */
  public void slowTo(double part) {
    harmed = true;
    sandbox.health = part;
  }

  /** So many tries of its next write get no answer. The worker itself is sound. */
  public void hangNextWrite(int tries) {
    sandbox.triesToHang = tries;
  }
}
