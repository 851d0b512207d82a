package dev.mayfly.fleetmodel.leader;

import dev.mayfly.fleetmodel.ground.Store;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.simulation.scheduler.Chores;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Node;
import dev.mayfly.simulation.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** Drives one core as the server does. Its events wait in one queue for its machine. */
public final class LeaderProcess {
  /** Until a majority has an entry on disk. */
  private static final int LOG_MS = 8;

  /** What its machine takes for a new worker: the handshake, the ticket and the first grant. */
  private static final double MS_PER_DIAL = 0.8;

  private static final double MS_PER_HEARTBEAT = 0.04;

  /** For any other event, and for each record of the log. */
  private static final double MS_PER_STEP = 0.1;

  /** Makes the core. {@code SchedulerCore::new} is the product's. */
  public interface CoreMaker {
    SchedulerCore make(
        Settings settings, String cluster, RandomGenerator random, Consumer<Effect> effects);
  }

  /** A worker's end of a connection. */
  public record Peer(Consumer<ToWorker> send, Runnable close) {}

  public final SchedulerCore core;
  private final World world;
  private final Store store;
  private final Chores chores;
  private final Consumer<Effect.Invoke> invoker;
  private final Map<Long, Peer> connections = new LinkedHashMap<>();
  private final Map<Long, Consumer<Effect>> requests = new HashMap<>();
  private final List<LogRecord> proposed = new ArrayList<>();

  /** One term. What it has begun is lost with it. */
  private Node term;

  private double busyUntilMs;
  private long queued;
  private boolean ticking;
  private long numbers;
  private boolean endedAJob;

  public LeaderProcess(
      World world,
      Store store,
      Bucket bucket,
      Settings settings,
      CoreMaker maker,
      Consumer<Effect.Invoke> invoker) {
    this.world = world;
    this.store = store;
    this.invoker = invoker;
    term = new Node(world);
    chores = new Chores(world, bucket, term, () -> false);
    core = maker.make(settings, "model", world.newRandom(), this::perform);
    apply(
        List.of(
            LogRecord.newBuilder()
                .setRaiseLevel(RaiseLevel.newBuilder().setLevel(SchedulerCore.PLAN_FORMAT))
                .build()));
    core.lead(now());
  }

  public Instant now() {
    return Instant.ofEpochMilli(World.EPOCH_MS + world.nowMs());
  }

  public void tick() {
    if (!ticking) {
      ticking = true;
      inTurn(
          MS_PER_STEP,
          () -> {
            ticking = false;
            core.handle(new Event.Tick(), now());
          });
    }
  }

  /** Runs a step once those before it have had their time. */
  private void inTurn(double millis, Runnable step) {
    busyUntilMs = Math.max(busyUntilMs, (double) world.nowMs());
    long waitMs = (long) busyUntilMs - world.nowMs();
    busyUntilMs += millis;
    if (waitMs == 0 && queued == 0) {
      step.run();
    } else {
      queued++;
      term.after(
          waitMs,
          () -> {
            queued--;
            step.run();
          });
    }
  }

  public boolean hasEndedAJob() {
    return endedAJob;
  }

  /** The current term. It is dead while nobody leads. */
  public Node term() {
    return term;
  }

  /** The leader dies with what it had proposed, and the next one has the same state. */
  public void replace(long electionMs) {
    core.follow();
    term.kill();
    proposed.clear();
    connections.values().forEach(each -> each.close().run());
    connections.clear();
    world.after(
        electionMs,
        () -> {
          term = new Node(world);
          busyUntilMs = 0;
          queued = 0;
          ticking = false;
          core.lead(now());
        });
  }

  /** Returns the number of a new connection. */
  public long connect(Peer peer) {
    connections.put(++numbers, peer);
    return numbers;
  }

  /** Passes on a worker's event, unless the leader has closed its connection. */
  public void receive(long connection, Event event) {
    if (connections.containsKey(connection)) {
      if (event instanceof Event.Disconnected) {
        connections.remove(connection);
      }
      handle(event);
    }
  }

  public void handle(Event event) {
    double millis =
        switch (event) {
          case Event.Dialled _ -> MS_PER_DIAL;
          case Event.Received(long _, FromWorker message) when message.hasHeartbeat() ->
              MS_PER_HEARTBEAT;
          default -> MS_PER_STEP;
        };
    inTurn(millis, () -> core.handle(event, now()));
  }

  /** Sends a client's request. */
  public void ask(LongFunction<Event> request, Consumer<Effect> answered) {
    requests.put(++numbers, answered);
    handle(request.apply(numbers));
  }

  private void perform(Effect effect) {
    switch (effect) {
      case Effect.Propose(LogRecord record) -> propose(record);
      case Effect.Send(long connection, ToWorker message) -> {
        Peer peer = connections.get(connection);
        if (peer != null) {
          peer.send().accept(message);
        }
      }
      case Effect.Close(long connection) -> {
        Peer peer = connections.remove(connection);
        if (peer != null) {
          peer.close().run();
        }
      }
      case Effect.Invoke invoke -> invoker.accept(invoke);
      case Effect.Chore chore -> start(chore);
      case Effect.Answer answer -> answer(answer.request(), effect);
      case Effect.Refuse refuse -> answer(refuse.request(), effect);
      case Effect.JobEnded _ -> endedAJob = true;
      default -> {}
    }
  }

  private void propose(LogRecord record) {
    proposed.add(record);
    if (proposed.size() == 1) {
      term.after(
          LOG_MS,
          () -> {
            List<LogRecord> entry = List.copyOf(proposed);
            proposed.clear();
            inTurn(entry.size() * MS_PER_STEP, () -> apply(entry));
          });
    }
  }

  private void apply(List<LogRecord> records) {
    core.apply(
        LogEntry.newBuilder().setFormatVersion(core.state().level()).addAllRecords(records).build(),
        now());
  }

  private void start(Effect.Chore chore) {
    (Chores.writes(chore.work()) ? store.writes : store.reads).count(1, 0);
    term.after(
        latencyMs(chore.work()),
        () -> handle(new Event.ChoreEnded(chore.chore(), chores.run(chore.work()))));
  }

  private long latencyMs(Effect.StorageWork work) {
    if (work instanceof Effect.Get || work instanceof Effect.FindKey) {
      return store.readLatencyMs();
    }
    return Chores.writes(work) ? store.writeLatencyMs() : store.listMs();
  }

  private void answer(long request, Effect answer) {
    Consumer<Effect> answered = requests.remove(request);
    if (answered != null) {
      world.after(1, () -> answered.accept(answer));
    }
  }
}
