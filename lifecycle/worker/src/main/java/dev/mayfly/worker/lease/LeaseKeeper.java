package dev.mayfly.worker.lease;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Goodbye;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.NextTask;
import dev.mayfly.proto.PauseSaves;
import dev.mayfly.proto.SaveNow;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.WantNext;
import dev.mayfly.protocol.Frames;
import dev.mayfly.protocol.OwnCode;
import dev.mayfly.protocol.Release;
import dev.mayfly.worker.lease.Action.How;
import dev.mayfly.worker.lease.Action.Reason;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * All that one run of an invocation decides. Reports and the time go in, and {@link Action}s come
 * out. Every {@code now} is the time since the invocation began, and never goes back.
 *
 * <p>The driver calls {@link #tick} at the start and whenever {@link #nextTick} comes, which any
 * call may change. Reports about an old connection or attempt are ignored. Not thread-safe.
 */
public final class LeaseKeeper {
  /** Long enough for all the members to start again, which a lease survives. */
  private static final Duration PATIENCE_WITH_LEASE = Duration.ofSeconds(90);

  /** An idle worker has nothing to lose, and is billed. */
  private static final Duration PATIENCE_WHEN_IDLE = Duration.ofSeconds(15);

  /** How long an attempt has to stop, and a worker with no heap left has to say so. */
  private static final Duration GRACE = Duration.ofSeconds(5);

  private static final long NOBODY = 0;

  private final Identity identity;
  private final Lifetime lifetime;
  private final RandomGenerator random;
  private final Consumer<Action> driver;
  private final LeaderLink link;
  private @Nullable HeldLease lease;
  private long highestToken;

  /** The attempt that occupies the task thread, which may outlast its lease. */
  private long running = NOBODY;

  private Duration stopBy = DurationMath.NEVER;
  private Duration exitBy = DurationMath.NEVER;

  /** The job whose own code this process has been granted, or empty. */
  private String dedicatedTo = "";

  private boolean committer;
  private boolean askedToStayWarm;
  private boolean askedToRestart;
  private boolean interrupted;
  private boolean retired;
  private long storageReads;
  private long throttledReads;
  private Duration processorTime = Duration.ZERO;
  private boolean ended;

  /**
   * Creates a keeper that has not dialled yet.
   *
   * @param lifetime when the platform will kill the worker
   */
  public LeaseKeeper(
      Identity identity, Duration lifetime, RandomGenerator random, Consumer<Action> driver) {
    this.identity = identity;
    this.lifetime = new Lifetime(lifetime, random);
    this.random = random;
    this.driver = driver;
    this.link = new LeaderLink(identity.invocation().schedulers(), random, this::emit);
  }

  /** A dial got through. */
  public void connected(int connection, Duration now) {
    if (link.owns(connection)) {
      Hello.Builder hello =
          Hello.newBuilder()
              .setProtocolVersion(Frames.PROTOCOL_VERSION)
              .setRelease(Release.CURRENT.toString())
              .setTicket(identity.invocation().ticket())
              .setSecret(identity.secret())
              .setHost(identity.host())
              .setMemoryMb(identity.memoryMb())
              .setStartedAtMs(identity.startedAtMs())
              .setDedicatedTo(dedicatedTo)
              .setCommitter(committer)
              .setTimeLeftMs(timeLeft(now).toMillis());
      if (lease != null) {
        hello.setLease(lease.ref());
      }
      emit(new Action.Send(connection, FromWorker.newBuilder().setHello(hello).build()));
    }
  }

  /** A dial failed, or a connection broke. */
  public void closed(int connection, String problem, Duration now) {
    link.closed(connection, problem, now);
    tick(now);
  }

  /** More of a scheduler's message has come. Answers to heartbeats queue behind a long one. */
  public void arriving(int connection) {
    link.heard(connection, false);
  }

  /** A scheduler sent a message. */
  public void received(int connection, ToWorker message, Duration now) {
    if (ended || !link.owns(connection)) {
      return;
    }
    link.heard(connection, true);
    switch (message.getMessageCase()) {
      case WELCOME -> {
        link.welcomed(connection, message.getWelcome(), now);
        if (lease != null) {
          lease.turn.resend();
          lease.resend(now);
        }
      }
      case REDIRECT -> link.redirected(connection, message.getRedirect().getLeader(), now);
      case DISMISS -> {
        askedToRestart = message.getDismiss().getRestart();
        end(
            message.getDismiss().getRefused() ? Reason.REFUSED : Reason.DISMISSED,
            message.getDismiss().getReason());
      }
      case GRANT -> granted(message.getGrant(), now);
      case COMMITTED -> {
        askedToStayWarm |= message.getCommitted().getStayWarm();
        if (lease != null) {
          lease.committed(message.getCommitted().getId(), now).ifPresent(this::dropLease);
        }
      }
      case LEASE_LOST -> ifHeld(message.getLeaseLost().getToken(), _ -> dropLease(How.LOST));
      case YIELD -> ifHeld(message.getYield().getToken(), held -> held.giveBack(now));
      case SAVE_NOW -> {
        SaveNow save = message.getSaveNow();
        ifHeld(save.getToken(), held -> held.saveNow(save.getCutsList()));
      }
      case WRITE_NOW -> ifHeld(message.getWriteNow().getToken(), held -> held.turn.granted(now));
      case NEXT_TASK -> {
        NextTask next = message.getNextTask();
        ifHeld(next.getToken(), held -> held.hinted(next));
      }
      case PAUSE_SAVES -> {
        PauseSaves pause = message.getPauseSaves();
        ifHeld(pause.getToken(), held -> held.pauseSaves(pause.getPaused(), now));
      }
      case HEARTBEAT_ACK -> link.stopWaiting(now);
      case BUNDLE_SEGMENTS, MESSAGE_NOT_SET -> {}
    }
    tick(now);
  }

  /** Where an attempt has got to. Report it before each tick, for heartbeats to carry. */
  public void progressed(long token, Heartbeat.Phase phase, long position, long progress) {
    ifHeld(token, held -> held.progressed(phase, position, progress));
  }

  /** How long a successor would take, after its restore, to get back to where the attempt is. */
  public void replayTakes(long token, Duration time) {
    ifHeld(token, held -> held.replayTakes(time));
  }

  /** Notes how many reads the process has sent to storage in all, and had turned away. */
  public void sentReads(long all, long throttled) {
    storageReads = all;
    throttledReads = throttled;
  }

  /** Notes the processor time that the process has used since its attempt began. */
  public void usedProcessor(Duration time) {
    processorTime = time;
  }

  /** Notes the key for which storage is keeping the attempt waiting, or null for none. */
  public void stalledOn(long token, @Nullable String key) {
    ifHeld(token, held -> held.stalledOn(key));
  }

  /** Notes the one file that the attempt has read, or null for none or several. */
  public void readsOnly(long token, @Nullable String file) {
    ifHeld(token, held -> held.readsOnly(file));
  }

  /** All the time that an attempt has lost so far. Report it before its progress. */
  public void hindered(long token, Hindrance soFar, Duration now) {
    ifHeld(token, held -> held.hindered(soFar, now));
  }

  /** An attempt is about to take its first step. */
  public void restored(long token, Duration now) {
    ifHeld(token, held -> held.restored(now));
  }

  /** Takes an attempt's longest step so far, and asks for a checkpoint if no other would fit. */
  public void steppedFor(long token, Duration time, Duration now) {
    ifHeld(token, held -> held.steppedFor(time));
    tick(now);
  }

  /** An attempt has nearly all its input, so the leader may say which task will follow. */
  public void wantsNext(long token) {
    WantNext.Builder want = WantNext.newBuilder().setToken(token);
    ifHeld(token, _ -> link.send(FromWorker.newBuilder().setWantNext(want).build()));
  }

  /** An attempt has one more large write, which waits for {@link Action.Write}. */
  public void writeQueued(long token, long bytes, Duration now) {
    ifHeld(token, held -> held.turn.queued(bytes, now));
  }

  /** The attempt's open segments may hold so many bytes that have yet to be queued. */
  public void writesBuffered(long token, long bytes) {
    ifHeld(token, held -> held.turn.buffered(bytes));
  }

  /** One of those writes has ended, and storage took this many bytes. */
  public void writeEnded(long token, long bytes, Duration now) {
    ifHeld(token, held -> held.turn.ended(bytes, now));
  }

  /** An attempt's checkpoint is durable in storage. */
  public void saved(long token, Saved saved, Duration now) {
    ifHeld(token, held -> held.saved(saved, now));
    tick(now);
  }

  /** An attempt failed. The keeper fills in the failure's lease and time left. */
  public void failed(long token, Failure failure, Duration now) {
    if (failure.getCause() == Failure.Cause.OUT_OF_MEMORY) {
      exitBy = DurationMath.min(exitBy, now.plus(GRACE));
      retired = true;
      if (lease != null) {
        lease.retire();
      }
    }
    ifHeld(token, held -> held.fail(failure, now));
    tick(now);
  }

  /** An attempt's code has returned, so another may start. */
  public void stopped(long token, Duration now) {
    if (running == token) {
      running = NOBODY;
      stopBy = DurationMath.NEVER;
      tick(now);
    }
  }

  /** Does whatever is due. */
  public void tick(Duration now) {
    if (ended) {
      return;
    }
    HeldLease held = lease;
    if (held != null) {
      if (running == NOBODY && held.start(now)) {
        running = held.token();
      }
      held.tick(now);
    }
    if (running != NOBODY && (held == null || held.token() != running)) {
      stopBy = DurationMath.min(stopBy, now.plus(GRACE));
    }
    endIfDue(now);
    link.tick(now);
    if (link.isHeartbeatDue(now)) {
      Heartbeat.Builder heartbeat = held == null ? Heartbeat.newBuilder() : held.describe(now);
      link.heartbeat(
          heartbeat
              .setStorageReads(storageReads)
              .setThrottledReads(throttledReads)
              .setProcessorMs(processorTime.toMillis())
              .setTimeLeftMs(timeLeft(now).toMillis()),
          now);
    }
  }

  /** When {@link #tick} next has something to do. */
  public Duration nextTick() {
    if (ended) {
      return DurationMath.NEVER;
    }
    Duration next = lease == null ? lifetime.handOffAt(Duration.ZERO) : lease.nextTick();
    next = DurationMath.min(next, DurationMath.min(link.nextTick(), giveUpAt()));
    return DurationMath.min(
        next, DurationMath.min(lifetime.endAt(), DurationMath.min(stopBy, exitBy)));
  }

  /** Takes over an earlier invocation's {@link #dedicatedTo}. Call it before the first tick. */
  public void inheritDedication(String earlierJob) {
    dedicatedTo = earlierJob;
  }

  /** Notes that the process has the library for commit stages loaded. */
  public void becomeCommitter() {
    committer = true;
  }

  /** The job whose own code may have run in this process, or empty. */
  public String dedicatedTo() {
    return dedicatedTo;
  }

  /** Whether a job's own code keeps the process from taking another invocation. */
  public boolean isSpent() {
    return isDedicated() && (interrupted || !askedToStayWarm);
  }

  /** Whether the leader wants the sandbox for another job at once. */
  public boolean isAskedToRestart() {
    return askedToRestart;
  }

  private boolean isDedicated() {
    return !dedicatedTo.isEmpty();
  }

  private void granted(Grant grant, Duration now) {
    if (grant.getLease().getToken() > highestToken) {
      highestToken = grant.getLease().getToken();
      dropLease(How.LOST);
      lease = new HeldLease(grant, lifetime, link, random, this::emit, now);
      String job = grant.getLease().getJob();
      if (retired) {
        lease.retire(Failure.Cause.RETURNED, "the worker is ending", now);
      } else if (isDedicated() && !dedicatedTo.equals(job)) {
        lease.retire(Failure.Cause.RETURNED, "the worker has run another job's own code", now);
      } else if (OwnCode.isIn(grant.getJar())) {
        dedicatedTo = job;
      }
    } else if (lease == null && running == NOBODY) {
      // The leader is deposed, or its log has gone back. In that case it would wait for this task.
      end(Reason.OUT_OF_STEP, "it was granted a token that is not above " + highestToken);
    }
  }

  private void endIfDue(Duration now) {
    boolean idleAndDone = lease == null && timeLeft(now).isZero();
    boolean over = idleAndDone || DurationMath.reached(now, lifetime.endAt());
    if (!exitBy.equals(DurationMath.NEVER) && (over || DurationMath.reached(now, exitBy))) {
      end(Reason.OUT_OF_MEMORY, "a task ran out of memory");
    } else if (DurationMath.reached(now, stopBy)) {
      if (lease != null) {
        lease.retire(Failure.Cause.RETURNED, "the worker's last task would not stop", now);
      }
      end(
          Reason.RUNAWAY,
          "job code still ran " + DurationMath.describe(GRACE) + " after its lease ended");
    } else if (DurationMath.reached(now, giveUpAt())
        || (over && highestToken == 0 && !link.isUp())) {
      end(Reason.UNREACHABLE, link.problems());
    } else if (over && interrupted) {
      end(Reason.INTERRUPTED, "a lease ended while the job's own code ran");
    } else if (over) {
      end(
          Reason.LIFETIME,
          "ended " + DurationMath.describe(lifetime.cap().minus(now)) + " before the cap");
    }
  }

  private Duration giveUpAt() {
    if (lease == null || link.isUp()) {
      return link.downSince().plus(PATIENCE_WHEN_IDLE);
    }
    // Members that are down or electing refuse a dial. If none even does that, this worker is
    // probably cut off and only holds a slot, so it waits no longer than its work is worth.
    Duration worth =
        DurationMath.max(
            DurationMath.max(PATIENCE_WHEN_IDLE, link.leaseTerm()),
            lease.unsavedAt(link.downSince()));
    // Nor does one that has nothing left to do, whoever refuses it.
    Duration idle =
        DurationMath.max(link.downSince().plus(PATIENCE_WHEN_IDLE), lease.outwaitedAt());
    return DurationMath.min(
        DurationMath.min(idle, link.downSince().plus(PATIENCE_WITH_LEASE)),
        link.isolatedSince().plus(worth));
  }

  private Duration timeLeft(Duration now) {
    if (lease != null) {
      return lease.timeLeft(now);
    }
    return retired
        ? Duration.ZERO
        : DurationMath.max(lifetime.handOffAt(Duration.ZERO).minus(now), Duration.ZERO);
  }

  private void ifHeld(long token, Consumer<HeldLease> change) {
    if (lease != null && lease.token() == token) {
      change.accept(lease);
    }
  }

  private void dropLease(How how) {
    if (lease != null) {
      lease.stop(how);
      interrupted |= lease.hasCutOwnCodeShort();
      retired |= lease.isRetiring();
      lease = null;
    }
  }

  private void end(Reason reason, String detail) {
    if (lease == null && reason != Reason.DISMISSED && reason != Reason.REFUSED) {
      link.send(FromWorker.newBuilder().setGoodbye(Goodbye.getDefaultInstance()).build());
    }
    dropLease(How.LOST);
    emit(new Action.End(exitBy.equals(DurationMath.NEVER) ? reason : Reason.OUT_OF_MEMORY, detail));
    ended = true;
  }

  private void emit(Action action) {
    if (!ended) {
      driver.accept(action);
    }
  }
}
