package dev.mayfly.alternatives.stragglers;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.HeartbeatAck;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.worker.lease.Action;
import dev.mayfly.worker.lease.Identity;
import dev.mayfly.worker.lease.LeaseKeeper;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The product's lease keeper, with a task that only takes time. */
final class ModelledWorker {
  static final int MEMORY_MB = Integer.getInteger("memory", 2048);

  private static final int LATENCY_MS = 2;

  private final ModelledJob run;
  private final Agenda agenda;
  private final long invocation;
  final String id;
  final LeaseKeeper keeper;
  private final long startedAtMs;
  private final Map<Integer, Long> connections = new HashMap<>();

  double speed;
  long fetchMs = 50;
  private long frozenUntilMs;
  private long cutUntilMs;
  private long wakeAtMs = Long.MAX_VALUE;
  private boolean alive = true;
  private @Nullable ModelledAttempt reading;

  ModelledWorker(ModelledJob run, long invocation) {
    this.run = run;
    this.invocation = invocation;
    agenda = run.agenda;
    startedAtMs = agenda.nowMs();
    speed =
        run.shape.nightly() ? run.random.nextDouble(0.97, 0.99) : run.random.nextDouble(0.93, 1.07);
    byte[] secret = new byte[WorkerIds.SECRET_BYTES];
    run.random.nextBytes(secret);
    Identity identity =
        new Identity(
            new Invocation("ticket", List.of("leader:1")),
            ByteString.copyFrom(secret),
            "host-" + invocation,
            MEMORY_MB);
    id = identity.workerId();
    keeper =
        new LeaseKeeper(
            identity, Settings.DEFAULTS.workerLifetime(), run.random.split(), this::perform);
    after(0, () -> {});
  }

  boolean busy() {
    return alive && reading != null;
  }

  Duration now() {
    return Duration.ofMillis(agenda.nowMs() - startedAtMs);
  }

  /** Runs something in this process, once it is not frozen. */
  void quietlyAfter(long delayMs, Runnable action) {
    agenda.after(
        delayMs,
        () -> {
          if (agenda.nowMs() < frozenUntilMs) {
            quietlyAfter(frozenUntilMs - agenda.nowMs(), action);
          } else if (alive) {
            action.run();
          }
        });
  }

  /** The same, and then lets the keeper act. */
  void after(long delayMs, Runnable action) {
    quietlyAfter(
        delayMs,
        () -> {
          action.run();
          keeper.tick(now());
          long dueAtMs =
              Math.max(agenda.nowMs() + 1, startedAtMs + keeper.nextTick().toMillis() + 1);
          if (dueAtMs < wakeAtMs || wakeAtMs <= agenda.nowMs()) {
            wakeAtMs = dueAtMs;
            after(dueAtMs - agenda.nowMs(), () -> {});
          }
        });
  }

  private void perform(Action action) {
    switch (action) {
      case Action.Dial(int number, String _) -> {
        if (agenda.nowMs() >= cutUntilMs) {
          after(LATENCY_MS, () -> keeper.connected(number, now()));
        }
      }
      case Action.Send(int number, FromWorker message) -> send(number, message);
      case Action.Close(int number) -> close(number);
      case Action.Start(Grant grant) -> {
        stopAttempt();
        reading = new ModelledAttempt(this, run, grant);
      }
      case Action.OpenAhead _ -> {}
      case Action.Write _ -> Objects.requireNonNull(reading).beginWrite();
      case Action.Save save -> Objects.requireNonNull(reading).ask(save);
      case Action.Stop stop -> {
        stopAttempt();
        after(1, () -> keeper.stopped(stop.token(), now()));
      }
      case Action.End _ -> exit(Event.InvocationResult.RETURNED);
    }
  }

  private long transitMs() {
    return LATENCY_MS + Math.max(0, cutUntilMs - agenda.nowMs());
  }

  private void send(int number, FromWorker message) {
    if (message.hasHello()) {
      long connection =
          run.connect(
              reply -> after(transitMs(), () -> keeper.received(number, reply, now())),
              () -> after(transitMs(), () -> keeper.closed(number, "closed", now())));
      connections.put(number, connection);
      run.deliver(
          transitMs(), new Event.Dialled(connection, id, invocation, false, message.getHello()));
      return;
    }
    run.deliver(transitMs(), new Event.Received(connections.getOrDefault(number, 0L), message));
    if (message.hasHeartbeat()) {
      ToWorker ack =
          ToWorker.newBuilder().setHeartbeatAck(HeartbeatAck.getDefaultInstance()).build();
      quietlyAfter(2 * transitMs(), () -> keeper.received(number, ack, now()));
    }
  }

  private void close(int number) {
    Long connection = connections.remove(number);
    if (connection != null) {
      run.deliver(transitMs(), new Event.Disconnected(connection));
    }
  }

  void exit(Event.InvocationResult result) {
    if (alive) {
      alive = false;
      stopAttempt();
      List.copyOf(connections.keySet()).forEach(this::close);
      run.exited(this, now().toMillis());
      run.deliver(20, new Event.InvocationEnded(invocation, result, "it ended"));
    }
  }

  void freeze() {
    frozenUntilMs = agenda.nowMs() + run.random.nextLong(5000, 60_000);
  }

  void cutOff(long durationMs, boolean silently) {
    if (!silently) {
      for (int number : List.copyOf(connections.keySet())) {
        close(number);
        after(0, () -> keeper.closed(number, "reset", now()));
      }
    }
    cutUntilMs = agenda.nowMs() + durationMs;
  }

  void crawl() {
    speed /= 10;
  }

  /** Its task stands still, and its heartbeats go on. */
  void stall() {
    speed = 0;
  }

  private void stopAttempt() {
    if (reading != null) {
      reading.stop();
      reading = null;
    }
  }

  void fetchSlowly() {
    fetchMs = 20_000;
  }
}
