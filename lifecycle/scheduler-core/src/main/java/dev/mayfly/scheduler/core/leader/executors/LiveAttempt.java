package dev.mayfly.scheduler.core.leader.executors;

import dev.mayfly.proto.Heartbeat;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import java.util.List;

/** A live lease or backup: what its worker has said of it, and what the leader has asked. */
public final class LiveAttempt {
  /** How near the attempt is to its end. It only moves down this list. */
  public enum State {
    WORKING,
    /** It has been asked to save and give the task back. */
    YIELDING,
    /** Its worker has sent a last checkpoint, which is in the log's queue. */
    RELEASED,
    /** Its end is in the log's queue. */
    REVOKED
  }

  /** How the store treats its large writes. */
  public enum Writes {
    FREE,
    /** It waits or writes while the store is full, so no other worker would be faster. */
    HELD_UP,
    /** The store serves the others and not this one, which can save nothing until it does. */
    HUNG
  }

  /** What any stop costs besides what its worker measures: a commit, a grant and a first byte. */
  private static final long LEAST_PRICE_MS = 250;

  public final Lease lease;
  public final ExecutorProxy holder;
  public final long startedAtMs;
  public final Headway headway;
  public final RecentEffort effort;
  public final RecentReads reads = new RecentReads();
  public final RecentReads throttledReads = new RecentReads();

  /** Whether the worker had most of its life before it. */
  public final boolean hadFreshWorker;

  /** Every current disk has had this marker since it began. It is -1 if there is none. */
  public final long marker;

  /** When it began, or a checkpoint last advanced its task. */
  private long advancedAtMs;

  /** The time since then that storage has cost it. */
  private long storageMs;

  private long storageDelayMs;

  private State state = State.WORKING;
  private long enteredAtMs;
  private Heartbeat.Phase phase = Heartbeat.Phase.FETCHING;
  private boolean awaitsStorage;
  private long starvedMs;
  private long starvedAtProgressMs;
  private long writingSinceMs = Long.MAX_VALUE;
  private long worstWriteMs;
  private long stopMs;
  private long heardAtMs;
  private long savedAtMs;
  private long askedToSaveAtMs;
  private List<Long> cutsAsked = List.of();
  private long cutsAskedOn;
  private boolean twinned;

  private long worstSilenceMs;

  /** Checkpoints that wait for the log, which is not the worker's fault. */
  private int commitsInLog;

  LiveAttempt(
      Lease lease,
      ExecutorProxy holder,
      long nowMs,
      Headway headway,
      boolean hadFreshWorker,
      long marker) {
    this.marker = marker;
    this.lease = lease;
    this.holder = holder;
    this.hadFreshWorker = hadFreshWorker;
    this.headway = headway;
    effort = new RecentEffort(nowMs);
    startedAtMs = nowMs;
    savedAtMs = nowMs;
    askedToSaveAtMs = nowMs;
    advancedAtMs = nowMs;
    heardAtMs = nowMs;
  }

  public State state() {
    return state;
  }

  /** Returns false, and does nothing, if the attempt has already got so far. */
  public boolean enter(State next, long nowMs) {
    if (next.compareTo(state) <= 0) {
      return false;
    }
    state = next;
    enteredAtMs = nowMs;
    return true;
  }

  /** When it entered its state. */
  public long enteredAtMs() {
    return enteredAtMs;
  }

  public boolean working() {
    return state == State.WORKING;
  }

  /** Whether nothing that will end it is in the log's queue. */
  public boolean running() {
    return state.compareTo(State.YIELDING) <= 0;
  }

  public void observe(Heartbeat heartbeat, long nowMs, Headway.Pace usual, Writes writes) {
    boolean heldUp = writes == Writes.HELD_UP;
    boolean writing = heldUp || heartbeat.getPhase() == Heartbeat.Phase.SAVING;
    writingSinceMs = writing ? Math.min(writingSinceMs, nowMs) : Long.MAX_VALUE;
    worstWriteMs = Math.max(worstWriteMs, nowMs - writingSinceMs);
    stopMs = Math.max(heartbeat.getStopMs(), worstWriteMs);
    // A request that stands still is seen at once, and a slow one only by the worker's account.
    storageMs +=
        Math.max(
            heartbeat.getAwaitsStorage() ? nowMs - heardAtMs : 0,
            heartbeat.getStorageDelayMs() - storageDelayMs);
    storageDelayMs = heartbeat.getStorageDelayMs();
    heardAtMs = nowMs;
    reads.observe(heartbeat.getStorageReads(), nowMs);
    throttledReads.observe(heartbeat.getThrottledReads(), nowMs);
    effort.observe(heartbeat, nowMs);
    phase = heartbeat.getPhase();
    awaitsStorage = heartbeat.getAwaitsStorage();
    starvedMs = heartbeat.getStarvedMs();
    headway.observe(heartbeat, nowMs, usual, writes == Writes.HUNG);
    if (awaitsLog() || heldUp) {
      headway.excuse(nowMs);
    }
    starvedAtProgressMs = headway.stillMs() == 0 ? starvedMs : starvedAtProgressMs;
  }

  /** A checkpoint has advanced its task. */
  public void advanced(long nowMs) {
    advancedAtMs = nowMs;
    storageMs = 0;
    // It stood still in order to save, and its next heartbeat would show that too late.
    if (headway.stillMs() > 0) {
      headway.excuse(nowMs);
    }
  }

  public boolean hasAdvanced() {
    return advancedAtMs != startedAtMs;
  }

  /**
   * Its own time since its task last advanced. A stretch that storage took most of says nothing,
   * and its remainders must not add up over a long outage.
   */
  public long idledMs(long nowMs) {
    long allMs = nowMs - advancedAtMs;
    return 2 * storageMs > allMs ? 0 : allMs - storageMs;
  }

  public Heartbeat.Phase phase() {
    return phase;
  }

  public boolean awaitsStorage() {
    return awaitsStorage;
  }

  /** For how long its own code, and not storage, has kept it from doing anything. */
  public long blockedMs() {
    return awaitsStorage ? 0 : headway.stillMs();
  }

  /** The part of {@link #blockedMs} in which its host would have let it run. */
  public long stuckMs() {
    return blockedMs() - (starvedMs - starvedAtProgressMs);
  }

  /** For how long its host had kept it from a core, by its last heartbeat. */
  public long starvedMs() {
    return starvedMs;
  }

  public void noteSilence(long silenceMs) {
    worstSilenceMs = Math.max(worstSilenceMs, silenceMs);
  }

  public long worstSilenceMs() {
    return worstSilenceMs;
  }

  public boolean awaitsLog() {
    return commitsInLog > 0;
  }

  /**
   * The work that is lost by stopping it, by its last heartbeat: a save, a restore and any reading
   * again. One that is blocked in a call can't save, and so also loses all that it has not saved.
   */
  public long priceMs() {
    return LEAST_PRICE_MS + stopMs + (blockedMs() > 0 ? Math.max(0, heardAtMs - savedAtMs) : 0);
  }

  /** Whether it has run for twice its price, so that its task has gained if it is stopped now. */
  public boolean hasPaidItsWay() {
    return heardAtMs - startedAtMs >= 2 * priceMs();
  }

  void commitProposed() {
    commitsInLog++;
  }

  public void commitDecided() {
    commitsInLog = Math.max(0, commitsInLog - 1);
  }

  /** When it began, or last saved. */
  public long savedAtMs() {
    return savedAtMs;
  }

  /** When it began, last saved, or was last asked to save. */
  public long savedOrAskedAtMs() {
    return Math.max(savedAtMs, askedToSaveAtMs);
  }

  void askedToSave(List<Long> cuts, long nowMs) {
    askedToSaveAtMs = nowMs;
    if (!cuts.isEmpty()) {
      cutsAsked = cuts;
      cutsAskedOn = holder.connection();
    }
  }

  /** Whether it has yet to make, or to pass, cuts whose request can't have been lost. */
  public boolean owesCuts() {
    return !cutsAsked.isEmpty()
        && cutsAskedOn == holder.connection()
        && lease.task().end() > cutsAsked.getLast()
        && headway.position() <= cutsAsked.getFirst();
  }

  /** Whether its task was given a backup only for being short. */
  public boolean twinned() {
    return twinned;
  }

  public void twin() {
    twinned = true;
  }

  public void saved(long nowMs) {
    savedAtMs = nowMs;
  }
}
