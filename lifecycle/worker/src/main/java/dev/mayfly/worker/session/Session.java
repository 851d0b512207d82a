package dev.mayfly.worker.session;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.storage.SentReads;
import dev.mayfly.worker.account.Bookkeeper;
import dev.mayfly.worker.account.Processor;
import dev.mayfly.worker.lease.Action;
import dev.mayfly.worker.lease.Action.Reason;
import dev.mayfly.worker.lease.Hindrance;
import dev.mayfly.worker.lease.Identity;
import dev.mayfly.worker.lease.LeaseKeeper;
import dev.mayfly.worker.lease.Saved;
import dev.mayfly.worker.runner.AttemptListener;
import dev.mayfly.worker.runner.AttemptRunner;
import dev.mayfly.worker.runner.Console;
import dev.mayfly.worker.runner.TaskThread;
import dev.mayfly.worker.session.InvocationEnd.Sequel;
import dev.mayfly.worker.task.Failures;
import dev.mayfly.worker.task.HeapReserve;
import dev.mayfly.worker.task.Sandbox;
import dev.mayfly.worker.task.TaskAttempt;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One invocation. Each thread brings its own news to the keeper under this object's lock, which is
 * never held across a wait for the network or for job code. Once it has ended, whatever is left of
 * its attempts and connections reports only here, to no effect.
 */
final class Session implements ControlConnection.Listener, AttemptListener {
  private static final Duration HANG_UP_LIMIT = Duration.ofMillis(50);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(2);

  /** What the process lends to each invocation. */
  record Equipment(
      Route route, Sandbox sandbox, TaskThread taskThread, Console console, Processor processor) {}

  private final String workerId;
  private final long began;
  private final Duration lifetime;
  private final Equipment equipment;
  private final LeaseKeeper keeper;
  private final Bookkeeper books;
  private final Map<Integer, ControlConnection> connections = new HashMap<>();
  private @Nullable AttemptRunner run;
  private Action.@Nullable End end;
  private Duration wakeAt = Duration.ZERO;
  private Duration toldAt = Duration.ZERO;
  private Starvation starvation = new Starvation(Duration.ZERO);
  private long tasks;

  Session(
      Identity identity,
      long began,
      Duration lifetime,
      RandomGenerator random,
      Equipment equipment,
      String dedicatedTo) {
    this.workerId = identity.workerId();
    this.began = began;
    this.lifetime = lifetime;
    this.equipment = equipment;
    books = new Bookkeeper(equipment.processor());
    keeper = new LeaseKeeper(identity, lifetime, random, this::perform);
    keeper.inheritDedication(dedicatedTo);
    if (equipment.sandbox().isCommitter()) {
      keeper.becomeCommitter();
    }
  }

  synchronized String dedicatedTo() {
    return keeper.dedicatedTo();
  }

  InvocationEnd run() throws InterruptedException {
    Action.End ending = keepTime();
    for (ControlConnection connection : connections.values()) {
      connection.finish(HANG_UP_LIMIT);
    }
    Duration spare = Duration.ofNanos(lifetime.minus(now()).toNanos() / 2);
    boolean reusable =
        !keeper.isSpent()
            && ending.reason() != Reason.OUT_OF_MEMORY
            && ending.reason() != Reason.RUNAWAY
            && equipment
                .taskThread()
                .awaitIdle(spare.compareTo(STOP_LIMIT) < 0 ? spare : STOP_LIMIT);
    Sequel end = keeper.isAskedToRestart() ? Sequel.RESTARTS : Sequel.EXITS;
    return new InvocationEnd(
        workerId, ending.reason(), ending.detail(), tasks, reusable ? Sequel.STAYS : end);
  }

  private synchronized Action.End keepTime() throws InterruptedException {
    while (end == null) {
      try {
        wakeAt = keeper.nextTick();
        TimeUnit.NANOSECONDS.timedWait(this, wakeAt.minus(now()).toNanos());
        HeapReserve.check();
        tell(keeper::tick);
      } catch (OutOfMemoryError e) {
        outOfMemory(e);
      }
    }
    return end;
  }

  private Duration now() {
    return Duration.ofNanos(System.nanoTime() - began);
  }

  private synchronized void tell(Consumer<Duration> news) {
    if (end != null) {
      return;
    }
    try {
      Duration now = now();
      Duration late = now.minus(wakeAt.compareTo(toldAt) > 0 ? wakeAt : toldAt);
      toldAt = now;
      if (run != null) {
        TaskAttempt attempt = run.attempt();
        Hindrance lost = new Hindrance(attempt.storageDelay(), starvation.until(now, late));
        keeper.hindered(run.token(), lost, now);
        books.starved(lost.host());
        keeper.progressed(run.token(), attempt.phase(), attempt.position(), attempt.progress());
        keeper.replayTakes(run.token(), attempt.replay());
        keeper.stalledOn(run.token(), attempt.stalledKey());
        keeper.readsOnly(run.token(), attempt.onlyInput());
        SentReads reads = equipment.sandbox().store().sentReads();
        keeper.usedProcessor(starvation.used());
        keeper.sentReads(reads.all(), reads.throttled());
      }
      news.accept(now());
      if (keeper.nextTick().compareTo(wakeAt) < 0) {
        notifyAll();
      }
    } catch (OutOfMemoryError e) {
      outOfMemory(e);
    }
  }

  /** The task filled the heap, but another thread was the one to find it full. */
  private void outOfMemory(OutOfMemoryError error) {
    HeapReserve.release();
    keeper.failed(run == null ? 0 : run.token(), Failures.describe(error).build(), now());
    notifyAll();
  }

  /** Not a switch, for which a cold JVM would generate a class before it could dial. */
  private void perform(Action action) {
    if (action instanceof Action.Dial(int id, String address)) {
      ControlConnection connection = new ControlConnection(id, address, equipment.route(), this);
      connections.put(id, connection);
      connection.open();
    } else if (action instanceof Action.Send(int id, var message)) {
      ControlConnection connection = connections.get(id);
      if (connection != null) {
        connection.send(books.withAccount(message));
      }
    } else if (action instanceof Action.Close(int id)) {
      ControlConnection connection = connections.remove(id);
      if (connection != null) {
        connection.close();
      }
    } else if (action instanceof Action.Start(var grant)) {
      long grantedAt = System.nanoTime();
      LeaseRef lease = grant.getLease();
      String task = lease.getJob() + " " + lease.getStage() + " " + lease.getTask();
      equipment.console().announce("attempt-start " + task + " " + lease.getToken());
      tasks++;
      starvation = new Starvation(now());
      equipment.sandbox().setLifetime(lifetime);
      run = new AttemptRunner(equipment.sandbox(), grant, workerId, equipment.console(), this);
      books.open(lease.getToken(), run.attempt().ledger(), grantedAt);
      equipment.taskThread().start(run);
    } else if (action instanceof Action.Save(long _, boolean last, List<Long> cuts)) {
      if (run != null) {
        run.requestSave(last, cuts);
      }
    } else if (action instanceof Action.Write) {
      if (run != null) {
        run.allowWrite();
      }
    } else if (action instanceof Action.OpenAhead(var next)) {
      if (run != null) {
        run.attempt().openAhead(next);
      }
    } else if (action instanceof Action.Stop(long token, Action.How how)) {
      if (run != null) {
        equipment.taskThread().stop(run);
        run = null;
      }
      String word = how.name().toLowerCase(Locale.ROOT);
      equipment.console().announce("attempt-end " + token + " " + word);
    } else if (action instanceof Action.End ending) {
      equipment.sandbox().forgetNextInput();
      end = ending;
      notifyAll();
    }
  }

  @Override
  public void connected(int connection) {
    tell(now -> keeper.connected(connection, now));
  }

  @Override
  public void arriving(int connection) {
    tell(_ -> keeper.arriving(connection));
  }

  @Override
  public void received(int connection, ToWorker message) {
    if (message.hasBundleSegments()) {
      equipment.sandbox().bundleSegmentsOf(message.getBundleSegments().getJob());
    } else if (message.hasWriteNow()) {
      equipment.sandbox().store().expectWritesAt(message.getWriteNow().getUsualBytesPerSecond());
    }
    tell(now -> keeper.received(connection, message, now));
  }

  @Override
  public void closed(int connection, String problem) {
    tell(now -> keeper.closed(connection, problem, now));
  }

  @Override
  public void restored(long token) {
    tell(
        now -> {
          if (run != null && run.token() == token) {
            equipment.console().announce("attempt-running " + token);
            books.settle();
            keeper.restored(token, now);
          }
        });
  }

  @Override
  public void steppedFor(long token, Duration time) {
    tell(now -> keeper.steppedFor(token, time, now));
  }

  @Override
  public void wantsNext(long token) {
    tell(_ -> keeper.wantsNext(token));
  }

  @Override
  public void writeQueued(long token, long bytes) {
    tell(now -> keeper.writeQueued(token, bytes, now));
  }

  @Override
  public void writeEnded(long token, long bytes) {
    tell(now -> keeper.writeEnded(token, bytes, now));
  }

  @Override
  public void writesBuffered(long token, long bytes) {
    tell(_ -> keeper.writesBuffered(token, bytes));
  }

  @Override
  public void saved(long token, Saved saved) {
    tell(now -> keeper.saved(token, saved, now));
  }

  @Override
  public void failed(long token, Failure failure) {
    tell(now -> keeper.failed(token, failure, now));
  }

  @Override
  public void stopped(long token) {
    tell(now -> keeper.stopped(token, now));
  }
}
