package dev.mayfly.alternatives.stragglers;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.HeartbeatAck;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Usage;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.worker.lease.Action;
import dev.mayfly.worker.lease.Identity;
import dev.mayfly.worker.lease.LeaseKeeper;
import dev.mayfly.worker.lease.Saved;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The product's lease keeper, with a task that only takes time. */
final class ModelledWorker {
  private static final int STEP_MS = 100;
  private static final int LATENCY_MS = 2;
  private static final int WRITE_MS = 40;
  private static final int LARGE_WRITE_BYTES = 4 << 20;

  private final ModelledJob run;
  private final Agenda agenda;
  private final long invocation;
  private final String id;
  private final LeaseKeeper keeper;
  private final long startedAtMs;
  private final Map<Integer, Long> connections = new HashMap<>();

  private double speed;
  private long fetchMs = 50;
  private long frozenUntilMs;
  private long cutUntilMs;
  private long wakeAtMs = Long.MAX_VALUE;
  private boolean alive = true;
  private boolean writing;
  private @Nullable Reading reading;

  ModelledWorker(ModelledJob run, long invocation) {
    this.run = run;
    this.invocation = invocation;
    agenda = run.agenda;
    startedAtMs = agenda.nowMs();
    speed = run.random.nextDouble(0.93, 1.07);
    byte[] secret = new byte[WorkerIds.SECRET_BYTES];
    run.random.nextBytes(secret);
    Identity identity =
        new Identity(
            new Invocation("ticket", List.of("leader:1")),
            ByteString.copyFrom(secret),
            "host-" + invocation,
            2048);
    id = identity.workerId();
    keeper =
        new LeaseKeeper(
            identity, Settings.DEFAULTS.workerLifetime(), run.random.split(), this::perform);
    after(0, () -> {});
  }

  boolean busy() {
    return alive && reading != null;
  }

  private Duration now() {
    return Duration.ofMillis(agenda.nowMs() - startedAtMs);
  }

  /** Runs something in this process, once it is not frozen. */
  private void quietlyAfter(long delayMs, Runnable action) {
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
  private void after(long delayMs, Runnable action) {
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
      case Action.Start(Grant grant) -> reading = new Reading(grant);
      case Action.OpenAhead _ -> {}
      case Action.Write _ -> Objects.requireNonNull(reading).beginWrite();
      case Action.Save save ->
          Objects.requireNonNull(reading).askedFor =
              save.last() ? Saved.Sequel.STOPS : Saved.Sequel.CONTINUES;
      case Action.Stop stop -> {
        reading = null;
        stopWriting();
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
      stopWriting();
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

  private void stopWriting() {
    if (writing) {
      writing = false;
      run.store.closed();
    }
  }

  void fetchSlowly() {
    fetchMs = 20_000;
  }

  /** One attempt. Its offset in the input is its state, so that it can differ from the position. */
  private final class Reading {
    private final Grant grant;
    private final long token;
    private final JobShape.Work work;
    private long offset;
    private long savedOffset;
    private long progress;
    private final Deque<Saved> unsent = new ArrayDeque<>();
    private boolean called;
    private Saved.@Nullable Sequel askedFor;

    Reading(Grant grant) {
      this.grant = grant;
      token = grant.getLease().getToken();
      work = run.shape.stages.get(grant.getLease().getStage());
      offset =
          grant.hasHead()
              ? Long.parseLong(grant.getHead().getState().getInline().toStringUtf8())
              : grant.getStart();
      savedOffset = offset;
      run.began(ModelledWorker.this, grant);
      after(
          fetchMs,
          () -> {
            keeper.restored(token, now());
            step();
          });
    }

    private long position() {
      return work.input() == JobShape.Input.GZIP && offset < grant.getEnd()
          ? grant.getStart()
          : offset;
    }

    private void step() {
      if (!equals(reading)) {
        return;
      }
      double pace = speed * run.inputSpeed(grant, offset) * run.random.nextDouble(0.5, 1.5);
      long bytes =
          Math.min(grant.getEnd() - offset, (long) (STEP_MS * JobShape.BYTES_PER_MS * pace));
      long callMs = run.callMs(grant, offset, offset + bytes);
      if (callMs > 0 && !called) {
        called = true;
        after(callMs, this::step);
        return;
      }
      offset += bytes;
      progress += bytes;
      keeper.progressed(token, Heartbeat.Phase.RUNNING, position(), progress);
      Saved.Sequel sequel =
          offset == grant.getEnd() ? Saved.Sequel.FINISHES : speed == 0 ? null : askedFor;
      long pauseMs = 0;
      if (sequel != null) {
        askedFor = null;
        pauseMs = save(sequel);
      }
      if (sequel == null || sequel == Saved.Sequel.CONTINUES) {
        quietlyAfter(STEP_MS + pauseMs, this::step);
      }
    }

    /** Returns how long stepping pauses. The table fills in the first ten seconds of input. */
    private long save(Saved.Sequel sequel) {
      long bytes = Math.min(work.flushMegabytes() * 1_000_000L, (offset - savedOffset) / 8);
      savedOffset = offset;
      long pauseMs = (long) ((double) bytes / (4 * JobShape.BYTES_PER_MS) / speed);
      Checkpoint.Builder checkpoint =
          Checkpoint.newBuilder()
              .setPosition(position())
              .setState(Blob.newBuilder().setInline(ByteString.copyFromUtf8("" + offset)));
      Saved saved =
          new Saved(
              sequel,
              checkpoint.build(),
              Usage.getDefaultInstance(),
              Duration.ofMillis(pauseMs),
              bytes,
              1);
      if (sequel == Saved.Sequel.FINISHES) {
        run.beganLastWrite(ModelledWorker.this, grant);
      }
      unsent.add(saved);
      if (unsent.size() == 1) {
        after(pauseMs, this::queueWrite);
      }
      return pauseMs;
    }

    private void queueWrite() {
      if (!equals(reading) || unsent.isEmpty()) {
        return;
      }
      if (unsent.element().bytes() > LARGE_WRITE_BYTES) {
        keeper.writeQueued(token, (long) unsent.element().bytes(), now());
      } else {
        beginWrite();
      }
    }

    private void beginWrite() {
      writing = true;
      run.store.opened();
      long beganAtMs = agenda.nowMs();
      after(WRITE_MS, () -> write(unsent.element().bytes(), beganAtMs));
    }

    private void write(long bytesLeft, long beganAtMs) {
      if (!equals(reading)) {
        return;
      }
      if (bytesLeft > 0 || speed == 0) {
        long offered = Math.min(bytesLeft, (long) (STEP_MS * JobShape.BYTES_PER_MS * speed));
        long taken = run.store.take(offered, STEP_MS);
        progress += taken;
        keeper.progressed(token, Heartbeat.Phase.RUNNING, position(), progress);
        after(STEP_MS, () -> write(bytesLeft - taken, beganAtMs));
        return;
      }
      stopWriting();
      if (run.store.loses(agenda.nowMs() - beganAtMs, run.random)) {
        keeper.failed(token, Failure.newBuilder().setCause(Failure.Cause.STORAGE).build(), now());
      } else {
        if (unsent.element().bytes() > LARGE_WRITE_BYTES) {
          keeper.writeEnded(token, unsent.element().bytes(), now());
        }
        keeper.saved(token, unsent.remove(), now());
        queueWrite();
      }
    }
  }
}
