package dev.mayfly.worker.lease;

import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.NextTask;
import dev.mayfly.protocol.OwnCode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One lease, from its grant until the scheduler has answered the message that ends it. */
final class HeldLease {
  /** A fetch fails after this many checks in a row without a byte. A freeze counts as one. */
  private static final int STALLED_CHECKS = 20;

  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

  private enum Stage {
    /** The last attempt has not stopped yet. */
    WAITING,
    RESTORING,
    STEPPING,
    /** It steps on, while a periodic checkpoint is made and committed. */
    SAVING,
    /** The last checkpoint has been asked for. */
    RELEASING,
    /** The last checkpoint is in the outbox. */
    RELEASED,
    /** A failure is in the outbox, and the attempt has been told to stop if it had begun. */
    FAILED;

    boolean steps() {
      return this == STEPPING || this == SAVING;
    }

    /** Whether the message that ends the lease is in the outbox. */
    boolean closes() {
      return this == RELEASED || this == FAILED;
    }

    /** Whether the attempt has begun, and has yet to be told to stop. */
    boolean owesStop() {
      return this != WAITING && this != FAILED;
    }
  }

  final WriteTurn turn;

  private final Grant grant;
  private final Lifetime lifetime;
  private final CheckpointPacer pacer;
  private final TimeAccount account;
  private final Consumer<Action> actions;
  private final Duration grantedAt;
  private final Outbox outbox;

  private Stage stage = Stage.WAITING;
  private boolean retiring;
  private boolean cutShort;
  private CheckpointId head;
  private int sequence;
  private Duration committedAt;
  private Duration restoredAt = DurationMath.NEVER;
  private Duration saveAt = DurationMath.NEVER;
  private Duration askedAt = DurationMath.NEVER;
  private Duration closedAt = DurationMath.NEVER;

  /** The cuts for the checkpoint that the leader has asked for, or null if it has not asked. */
  private @Nullable List<Long> wanted;

  private Heartbeat.Phase phase = Heartbeat.Phase.FETCHING;
  private long position;
  private long progress;
  private Duration replay = Duration.ZERO;
  private Duration longestStep = Duration.ZERO;
  private Duration checkAt;
  private int stalledChecks;
  private @Nullable String stalledKey;
  private @Nullable String onlyInput;

  HeldLease(
      Grant grant,
      Lifetime lifetime,
      LeaderLink link,
      RandomGenerator random,
      Consumer<Action> actions,
      Duration now) {
    this.grant = grant;
    this.lifetime = lifetime;
    this.actions = actions;
    pacer = new CheckpointPacer(grant, lifetime.cap(), random);
    turn = new WriteTurn(grant, link, actions);
    account = new TimeAccount(now);
    grantedAt = now;
    committedAt = now;
    outbox = new Outbox(link, grant.getBackup());
    checkAt = now.plus(CHECK_PERIOD);
    head = grant.getHead().getId();
    position = grant.hasHead() ? grant.getHead().getPosition() : grant.getStart();
  }

  LeaseRef ref() {
    return grant.getLease();
  }

  long token() {
    return ref().getToken();
  }

  /** Whether the worker must take no task after this one. */
  boolean isRetiring() {
    return retiring;
  }

  /**
   * Whether a job's own code was stopped by something other than itself. An interrupt or a failed
   * read can break its classes for good, as in a static initializer.
   */
  boolean hasCutOwnCodeShort() {
    return cutShort;
  }

  /** How much work would have been lost with the lease at a time. */
  Duration unsavedAt(Duration time) {
    return time.minus(committedAt);
  }

  /** When waiting to deliver its last word has taken as long as doing that work again would. */
  Duration outwaitedAt() {
    return stage.closes() ? closedAt.plus(unsavedAt(closedAt)) : DurationMath.NEVER;
  }

  Duration timeLeft(Duration now) {
    return retiring ? Duration.ZERO : DurationMath.max(handOffAt().minus(now), Duration.ZERO);
  }

  private Duration handOffAt() {
    return lifetime.handOffAt(
        stage.closes() ? Duration.ZERO : pacer.saveTime().plus(turn.backlog()));
  }

  /** Starts the attempt if it is waiting and worth starting. Returns whether it did. */
  boolean start(Duration now) {
    if (stage != Stage.WAITING) {
      return false;
    }
    // Restoring takes about as long as saving, and should be followed by as much work.
    Duration needed =
        lifetime.isFresh(now) ? Duration.ZERO : DurationMath.scale(pacer.saveTime(), 2);
    if (timeLeft(now).compareTo(needed) <= 0) {
      retire(Failure.Cause.RETURNED, "the grant came too late in the worker's life", now);
      return false;
    }
    stage = Stage.RESTORING;
    actions.accept(new Action.Start(grant));
    return true;
  }

  void progressed(Heartbeat.Phase newPhase, long newPosition, long newProgress) {
    if (newProgress != progress) {
      stalledChecks = 0;
      account.progressed();
    }
    phase = newPhase;
    position = newPosition;
    progress = newProgress;
  }

  void steppedFor(Duration time) {
    longestStep = time;
  }

  void replayTakes(Duration time) {
    replay = time;
  }

  void stalledOn(@Nullable String key) {
    stalledKey = key;
  }

  void readsOnly(@Nullable String file) {
    onlyInput = file;
  }

  void hindered(Hindrance soFar, Duration now) {
    account.hindered(soFar, now);
  }

  Heartbeat.Builder describe(Duration now) {
    Duration restoring = DurationMath.min(restoredAt, now).minus(grantedAt);
    return Heartbeat.newBuilder()
        .setToken(token())
        .setPhase(stage.compareTo(Stage.RELEASING) >= 0 ? Heartbeat.Phase.SAVING : phase)
        .setPosition(position)
        .setProgress(progress)
        .setStopMs(pacer.saveTime().plus(restoring).plus(replay).toMillis())
        .setStarvedMs(account.lost().host().toMillis())
        .setStorageDelayMs(account.lost().storage().toMillis())
        .setAwaitsStorage(stalledKey != null);
  }

  void restored(Duration now) {
    if (stage == Stage.RESTORING) {
      stage = Stage.STEPPING;
      restoredAt = now;
      account.restored(now);
      pacer.timedRestore(now.minus(grantedAt));
      saveAt = pacer.restored(now, handOffAt());
    }
  }

  void hinted(NextTask next) {
    if (stage.owesStop() && !retiring) {
      actions.accept(new Action.OpenAhead(next));
    }
  }

  void saveNow(List<Long> cuts) {
    wanted = cuts.isEmpty() && wanted != null ? wanted : cuts;
  }

  void pauseSaves(boolean paused, Duration now) {
    if (paused) {
      outbox.pause();
    } else {
      outbox.open(timeLeft(now));
    }
  }

  void giveBack(Duration now) {
    if (stage.steps()) {
      release(now);
    } else if (stage.compareTo(Stage.STEPPING) < 0) {
      fail(failure(Failure.Cause.RETURNED, "asked to yield before the first step"), now);
    }
  }

  void saved(Saved saved, Duration now) {
    if (stage.closes()) {
      return;
    }
    Commit.Kind kind =
        switch (saved.sequel()) {
          case CONTINUES -> Commit.Kind.PERIODIC;
          case STOPS -> retiring ? Commit.Kind.HANDOFF : Commit.Kind.YIELDED;
          case FINISHES -> Commit.Kind.FINISHED;
        };
    if (kind != Commit.Kind.PERIODIC) {
      stage = Stage.RELEASED;
    } else if (stage.steps()) {
      account.saved(now);
      saveAt = pacer.measured(saved, askedAt, now);
    }
    CheckpointId id = CheckpointId.newBuilder().setToken(token()).setSequence(++sequence).build();
    Commit.Builder commit =
        Commit.newBuilder()
            .setLease(ref())
            .setKind(kind)
            .setUsage(saved.usage())
            .setCheckpoint(saved.checkpoint().toBuilder().setId(id).setPredecessor(head));
    head = id;
    position = saved.checkpoint().getPosition();
    enqueue(FromWorker.newBuilder().setCommit(commit).build(), now);
  }

  /** Ends the attempt without a checkpoint, unless it has already ended. */
  void fail(Failure failure, Duration now) {
    if (!stage.closes()) {
      Failure.Cause cause = failure.getCause();
      stop(Action.How.FAILED, cause == Failure.Cause.JOB_CODE || cause == Failure.Cause.BAD_INPUT);
      stage = Stage.FAILED;
      enqueue(FromWorker.newBuilder().setFailure(failure.toBuilder().setLease(ref())).build(), now);
    }
  }

  /** Fails the attempt, and the worker takes no other. */
  void retire(Failure.Cause cause, String message, Duration now) {
    retire();
    fail(failure(cause, message), now);
  }

  void retire() {
    retiring = true;
  }

  /** Takes the answer to a checkpoint. Returns how the lease ended, if this ended it. */
  Optional<Action.How> committed(CheckpointId id, Duration now) {
    Optional<Commit.Kind> kind = outbox.answered(id, timeLeft(now));
    if (kind.isEmpty()) {
      return Optional.empty();
    }
    committedAt = now;
    stage = stage == Stage.SAVING ? Stage.STEPPING : stage;
    return switch (kind.get()) {
      case PERIODIC, UNRECOGNIZED -> Optional.empty();
      case FINISHED -> Optional.of(Action.How.FINISHED);
      case HANDOFF -> Optional.of(Action.How.HANDED_OFF);
      case YIELDED -> Optional.of(Action.How.YIELDED);
    };
  }

  /** Sends the unanswered message, if there is one, with the time that is left now. */
  void resend(Duration now) {
    outbox.send(timeLeft(now));
  }

  void stop(Action.How how) {
    stop(how, stage == Stage.RELEASED);
  }

  /** The one way in which an attempt is stopped. */
  private void stop(Action.How how, boolean endedItself) {
    if (stage.owesStop()) {
      cutShort = !endedItself && OwnCode.isIn(grant.getJar());
      retiring |= cutShort;
      actions.accept(new Action.Stop(token(), how));
    }
  }

  void tick(Duration now) {
    if (stage.closes()) {
      return;
    }
    if (!retiring && DurationMath.reached(now, handOffAt())) {
      handOff(now);
    }
    if (DurationMath.reached(now, lifetime.lastWordAt())) {
      runOutOfTime(
          "the last step and the checkpoint after it were not done "
              + DurationMath.describe(now.minus(askedAt))
              + " after the hand-off began; "
              + circumstances(),
          now);
    } else if (DurationMath.reached(now, periodicAt())) {
      stage = Stage.SAVING;
      askToSave(false, now);
    } else if (stage == Stage.RESTORING && DurationMath.reached(now, checkAt)) {
      checkAt = now.plus(CHECK_PERIOD);
      if (phase == Heartbeat.Phase.FETCHING && ++stalledChecks >= STALLED_CHECKS) {
        String problem = "fetching the task made no progress for " + STALLED_CHECKS + " s";
        fail(failure(Failure.Cause.STORAGE, problem), now);
      }
    }
  }

  Duration nextTick() {
    if (stage.closes()) {
      return DurationMath.NEVER;
    }
    Duration next =
        retiring ? lifetime.lastWordAt() : DurationMath.min(handOffAt(), lifetime.lastWordAt());
    return DurationMath.min(next, stage == Stage.RESTORING ? checkAt : periodicAt());
  }

  private Duration periodicAt() {
    if (stage != Stage.STEPPING || outbox.isPaused()) {
      return DurationMath.NEVER;
    }
    if (wanted != null) {
      return Duration.ZERO;
    }
    Duration due = DurationMath.min(saveAt, precautionAt());
    // One that would still be uploading at the hand-off would only slow that down.
    return DurationMath.reached(due.plus(pacer.saveTime()), handOffAt()) ? DurationMath.NEVER : due;
  }

  /**
   * When to save once more, in case the last step is long and the hand-off fails. Handing off then
   * would leave no time to a task whose only long steps are its first ones.
   */
  private Duration precautionAt() {
    Duration at = handOffAt().minus(longestStep);
    boolean taken = !askedAt.equals(DurationMath.NEVER) && DurationMath.reached(askedAt, at);
    return taken || !lifetime.isLong(longestStep) ? DurationMath.NEVER : at;
  }

  private void handOff(Duration now) {
    retire();
    turn.hurry(now);
    if (stage == Stage.RELEASING) {
      return;
    }
    Duration restoring = DurationMath.min(restoredAt, now).minus(grantedAt);
    Duration working = now.minus(DurationMath.min(restoredAt, now));
    if (lifetime.isFresh(grantedAt) && DurationMath.scale(working, 10).compareTo(restoring) < 0) {
      // No successor would do better, and a step or two for each lifetime would never end.
      String problem =
          "restoring took " + DurationMath.describe(restoring) + " and left no time to work; ";
      runOutOfTime(problem + circumstances(), now);
    } else if (stage.steps()) {
      release(now);
    } else {
      retire(Failure.Cause.RETURNED, "the worker's life ended before the first step", now);
    }
  }

  /** A task has few tries to fit into a lifetime, and slow storage or hosts must not use them. */
  private void runOutOfTime(String problem, Duration now) {
    if (stalledKey != null) {
      retire(
          Failure.Cause.STORAGE, "storage did not answer for " + stalledKey + ": " + problem, now);
    } else if (turn.wasHeldUp()) {
      retire(Failure.Cause.STORAGE, "storage had more writers than it could take: " + problem, now);
    } else {
      retire();
      fail(account.outOfTime(problem, now).setPosition(position).build(), now);
    }
  }

  private void release(Duration now) {
    stage = Stage.RELEASING;
    askToSave(true, now);
  }

  private void askToSave(boolean last, Duration now) {
    askedAt = now;
    account.askedToSave();
    actions.accept(new Action.Save(token(), last, wanted == null ? List.of() : wanted));
    wanted = null;
  }

  private void enqueue(FromWorker message, Duration now) {
    closedAt = now;
    outbox.add(message, timeLeft(now));
  }

  private Failure failure(Failure.Cause cause, String message) {
    return Failure.newBuilder().setCause(cause).setMessage(message).setPosition(position).build();
  }

  private String circumstances() {
    return (onlyInput == null ? "" : "it was reading " + onlyInput + ", ")
        + "the state last held "
        + pacer.bytes()
        + " bytes, and a worker lives "
        + DurationMath.describe(lifetime.cap());
  }
}
