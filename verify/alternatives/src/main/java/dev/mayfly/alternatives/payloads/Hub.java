package dev.mayfly.alternatives.payloads;

import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.HeartbeatAck;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.Settings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A one-member scheduler around the product's core, which can also carry payloads. */
final class Hub {
  private static final Event.Caller ANALYST = new Event.Caller("analyst", false);
  private static final Duration TICK = Duration.ofMillis(50);

  /** With credits, the chunks that may wait to be sent, over all connections: 64 MiB. */
  private static final int BUDGET = 1024;

  private final Trial trial;
  private final Pipe link;
  private final LongConsumer invoker;
  private final SchedulerCore core;
  private final BlockingQueue<Runnable> steps = new LinkedBlockingQueue<>();
  private final Map<Long, Outbox> outboxes = new ConcurrentHashMap<>();
  private final AtomicLong lastConnection = new AtomicLong();
  private final Semaphore budget = new Semaphore(BUDGET, true);

  Hub(Trial trial, Pipe link, LongConsumer invoker) {
    this.trial = trial;
    this.link = link;
    this.invoker = invoker;
    Settings settings = Settings.DEFAULTS.withSlots(trial.tasks());
    core = new SchedulerCore(settings, "hub", new Random(), this::perform);
  }

  /** Takes the lead, and submits the trial's job. */
  void start() {
    steps.add(() -> core.lead(Instant.now()));
    var reservation = ReserveRequest.of("storm", "", System.currentTimeMillis(), "out").build();
    post(new Event.Reserve(1, ANALYST, reservation, PublishedVersion.getDefaultInstance()));
    trial.start(
        () -> {
          while (true) {
            steps.take().run();
          }
        });
    trial.start(
        () -> {
          while (true) {
            Thread.sleep(TICK);
            post(new Event.Tick());
          }
        });
  }

  private void post(Event event) {
    steps.add(() -> core.handle(event, Instant.now()));
  }

  private void perform(Effect effect) {
    switch (effect) {
      case Effect.Propose(LogRecord record) -> {
        var entry = LogEntry.newBuilder().setFormatVersion(SchedulerCore.LOG_FORMAT);
        steps.add(() -> core.apply(entry.addRecords(record).build(), Instant.now()));
      }
      case Effect.Answer(long request, JobStatus job) when request == 1 ->
          post(new Event.Submit(2, ANALYST, job.id(), plan()));
      case Effect.Applied applied when applied.token() != 0 -> trial.grants.incrementAndGet();
      case Effect.Invoke(long invocation, _, _) -> invoker.accept(invocation);
      case Effect.Send(long connection, ToWorker message) -> {
        Outbox outbox = outboxes.get(connection);
        if (outbox != null) {
          outbox.add(Frame.control(message));
          if (message.hasGrant()) {
            outbox.push(message.getGrant().getLease().getTask());
          }
        }
      }
      case Effect.Close(long connection) ->
          Optional.ofNullable(outboxes.get(connection)).ifPresent(outbox -> outbox.line.close());
      default -> {}
    }
  }

  private JobSpec plan() {
    StageSpec.Builder stage = StageSpec.newBuilder().setName("storm");
    for (int task = 0; task < trial.tasks(); task++) {
      stage.addTasks(TaskSpec.newBuilder().setEnd(1));
    }
    return JobSpec.newBuilder().addStages(stage).build();
  }

  /** Serves a worker's control connection. Its ticket is just the number of its invocation. */
  void serve(Line line) throws IOException {
    long connection = lastConnection.incrementAndGet();
    Outbox outbox = new Outbox(line);
    outboxes.put(connection, outbox);
    trial.start(outbox::drain);
    try {
      Hello hello = FromWorker.parseFrom(line.read().body()).getHello();
      String worker = WorkerIds.of(hello.getSecret().toByteArray());
      post(new Event.Dialled(connection, worker, Long.parseLong(hello.getTicket()), false, hello));
      trial.redials.addAndGet(hello.hasLease() ? 1 : 0);
      while (true) {
        Frame frame = line.read();
        if (frame.kind() == Frame.Kind.CONTROL) {
          received(connection, FromWorker.parseFrom(frame.body()), outbox);
        } else if (trial.way.pushes()) {
          outbox.push(frame.task());
        } else {
          trial.start(
              () -> {
                budget.acquire();
                outbox.add(Frame.chunk(frame.task(), frame.chunk()));
              });
        }
      }
    } finally {
      outboxes.remove(connection);
      outbox.close();
      post(new Event.Disconnected(connection));
    }
  }

  private void received(long connection, FromWorker message, Outbox outbox) {
    post(new Event.Received(connection, message));
    if (message.hasHeartbeat()) {
      Heartbeat heartbeat = message.getHeartbeat();
      var ack = HeartbeatAck.newBuilder().setSequence(heartbeat.getSequence());
      outbox.add(Frame.control(ToWorker.newBuilder().setHeartbeatAck(ack).build()));
    }
  }

  /**
   * What waits to go down one connection, in order. Inline, nothing limits it: that is the design.
   */
  private final class Outbox {
    final Line line;
    private final Queue<Frame> frames = new ArrayDeque<>();
    private int pushedTask = -1;
    private boolean closed;

    Outbox(Line line) {
      this.line = line;
    }

    synchronized void push(int task) {
      if (trial.way.pushes() && task != pushedTask) {
        pushedTask = task;
        IntStream.range(0, trial.chunksOf(task)).forEach(chunk -> add(Frame.chunk(task, chunk)));
      }
    }

    synchronized void add(Frame frame) {
      trial.queued(frame.chargedBytes());
      if (closed) {
        letGo(frame);
      } else {
        frames.add(frame);
        notifyAll();
      }
    }

    void drain() throws IOException, InterruptedException {
      for (Frame frame = next(); frame != null; frame = next()) {
        try {
          link.pass(frame.chargedBytes());
          line.write(frame);
          trial.chunksSent.addAndGet(frame.kind() == Frame.Kind.CHUNK ? 1 : 0);
        } finally {
          letGo(frame);
        }
      }
    }

    private synchronized @Nullable Frame next() throws InterruptedException {
      while (frames.isEmpty() && !closed) {
        wait();
      }
      return frames.poll();
    }

    synchronized void close() {
      closed = true;
      frames.forEach(this::letGo);
      frames.clear();
      notifyAll();
    }

    private void letGo(Frame frame) {
      trial.queued(-frame.chargedBytes());
      if (trial.way == Way.CREDITS && frame.kind() == Frame.Kind.CHUNK) {
        budget.release();
      }
    }
  }
}
