package dev.mayfly.worker.account;

import dev.mayfly.proto.Account;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.OperatorRows;
import dev.mayfly.protocol.Accounts;
import dev.mayfly.protocol.RequestTimes;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * One attempt's account. At each moment the attempt is in one state, by its stage and by the
 * requests that are under way, so no operator has to time its own waits. Each {@link #settle} books
 * the processor's time first, and leaves the rest of the time with those states. Thread-safe.
 */
public final class Ledger {
  /** How far the attempt has come. */
  public enum Stage {
    /** It fetches its code and its payload. */
    STARTING,
    /** The task loads its state and its tables. */
    RESTORING,
    STEPPING,
    /** It has its last checkpoint or its failure, which has yet to count. */
    REPORTING
  }

  // The states, in the order in which processor time is taken from them: those in which the process
  // is likeliest to be running come first.
  private static final int WORKING = 0;
  private static final int READING = 1;
  private static final int RESTORING = 2;
  private static final int STARTING = 3;
  private static final int WRITING = 4;
  private static final int TURN = 5;
  private static final int LOG = 6;
  private static final int STATES = 7;

  /** The most by which the kernel's figure for a process can be off. */
  private static final long SLACK_NANOS = 2 * Processor.TICK_NANOS;

  private final LongSupplier clock;
  private final RequestTimes readTimes = new RequestTimes();
  private final RequestTimes writeTimes = new RequestTimes();

  /** The time in each state since the last settling, and what settlings have left with each. */
  private final long[] unsettled = new long[STATES];

  private final long[] settled = new long[STATES];

  private Stage stage = Stage.STARTING;
  private int reads;
  private int writes;
  private int awaitedTurns;
  private int flushes;
  private int state = STARTING;
  private long enteredAt;
  private long countedAt;
  private long writeWait;

  private Processor.Reading atOpening = new Processor.Reading(0, 0, 0);
  private Processor.Reading atSettling = atOpening;
  private long starvedAtSettling;
  private long computing;
  private long compiling;
  private long collecting;
  private long otherCores;
  private long starved;

  private long bytesIn;
  private long fileBytes;
  private long bytesOut;
  private long rowsIn;
  private long rowsOut;
  private final Map<String, AtomicLong> operatorRows = new LinkedHashMap<>();

  /** Takes a clock of nanoseconds. */
  public Ledger(LongSupplier clock) {
    this.clock = clock;
    countedAt = clock.getAsLong();
  }

  /** The attempt was granted at this time. What was read ahead for it counts, but not its time. */
  public synchronized void open(long grantedAt, Processor.Reading used) {
    Arrays.fill(unsettled, 0);
    enteredAt = grantedAt;
    countedAt = grantedAt;
    atOpening = used;
    atSettling = used;
  }

  public synchronized void enter(Stage next) {
    stage = next;
    changed();
  }

  /** One more read is under way, or with -1 one fewer. */
  public synchronized void reading(int change) {
    reads += change;
    changed();
  }

  /** The same for writes. */
  public synchronized void writing(int change) {
    writes += change;
    changed();
  }

  /** The same for writes that wait for the leader's word. */
  public synchronized void awaitingTurn(int change) {
    awaitedTurns += change;
    changed();
  }

  /** The same for threads that can't go on until writes are durable. */
  public synchronized void flushing(int change) {
    flushes += change;
    changed();
  }

  /** A read took so long to its first byte. */
  public synchronized void readAnswered(long nanos) {
    readTimes.add(nanos);
  }

  public synchronized void received(long bytes, boolean ofAFile) {
    bytesIn += bytes;
    fileBytes += ofAFile ? bytes : 0;
  }

  public synchronized void wrote(long bytes, long nanos) {
    bytesOut += bytes;
    writeTimes.add(nanos);
  }

  public synchronized void tookRows(long rows) {
    rowsIn += rows;
  }

  /** The counter of one operator's rows. Those past the protocol's bounds count for nothing. */
  public synchronized LongConsumer rowsOf(String operator) {
    AtomicLong rows = operatorRows.getOrDefault(operator, new AtomicLong());
    if (Accounts.hasRoomFor(operator, operatorRows)) {
      operatorRows.put(operator, rows);
    }
    return rows::addAndGet;
  }

  public synchronized void gaveRows(long rows) {
    rowsOut += rows;
  }

  private void changed() {
    int next = stateNow();
    if (next != state) {
      count();
      state = next;
      enteredAt = countedAt;
    }
  }

  private int stateNow() {
    if (stage == Stage.REPORTING) {
      return LOG;
    } else if (flushes > 0) {
      return writes == 0 && awaitedTurns > 0 ? TURN : WRITING;
    } else if (stage == Stage.STEPPING) {
      return reads > 0 ? READING : WORKING;
    }
    return stage == Stage.STARTING ? STARTING : RESTORING;
  }

  private void count() {
    long passed = Math.max(0, clock.getAsLong() - countedAt);
    unsettled[state] += passed;
    writeWait += state == WRITING || state == TURN ? passed : 0;
    countedAt += passed;
  }

  /**
   * Books the time since the last call.
   *
   * @param starvedNanos for how long the host has kept the process from a core since the grant
   */
  public synchronized void settle(Processor.Reading used, long starvedNanos) {
    count();
    long room = 0;
    for (long nanos : unsettled) {
      room += nanos;
    }
    long unbooked = used.all() - atOpening.all() - computing - compiling - collecting - otherCores;
    long collected = Math.min(room, used.collecting() - atSettling.collecting());
    long compiled = used.compiling() - atSettling.compiling();
    long kept = starvedNanos - starvedAtSettling;
    // Within the kernel's error, a task that waited for nothing was computing.
    long measured = unbooked - collected - compiled;
    long unexplained = unsettled[WORKING] - collected - compiled - kept;
    long computed =
        Math.clamp(Math.clamp(unexplained, measured, measured + SLACK_NANOS), 0, room - collected);
    // A compiler that had a core of its own took no time from the task.
    compiled = Math.min(compiled, room - collected - computed);
    long ran = collected + computed + compiled;
    kept = Math.clamp(kept, 0, room - ran);

    collecting += collected;
    computing += computed;
    compiling += compiled;
    otherCores += Math.max(0, unbooked - ran - SLACK_NANOS);
    starved += kept;
    leaveAllBut(ran + kept);
    atSettling = used;
    starvedAtSettling = starvedNanos;
  }

  private void leaveAllBut(long booked) {
    long left = booked;
    for (int each = 0; each < STATES; each++) {
      long taken = Math.min(left, unsettled[each]);
      settled[each] += unsettled[each] - taken;
      unsettled[each] = 0;
      left -= taken;
    }
  }

  /**
   * The account as of the last settling. Only the last one has the requests' times and the
   * operators' rows.
   */
  public synchronized Account account(boolean last) {
    Account.Builder account =
        Account.newBuilder()
            .setComputingMicros(computing / 1000)
            .setCompilingMicros(compiling / 1000)
            .setCollectingMicros(collecting / 1000)
            .setStartingMicros(settled[STARTING] / 1000)
            .setRestoringMicros(settled[RESTORING] / 1000)
            .setReadingMicros(settled[READING] / 1000)
            .setTurnMicros(settled[TURN] / 1000)
            .setWritingMicros(settled[WRITING] / 1000)
            .setLogMicros(settled[LOG] / 1000)
            .setStarvedMicros(starved / 1000)
            .setBlockedMicros(settled[WORKING] / 1000)
            .setOtherCoresMicros(otherCores / 1000)
            .setBytesIn(bytesIn)
            .setBytesOut(bytesOut)
            .setFileBytes(fileBytes)
            .setRowsIn(rowsIn)
            .setRowsOut(rowsOut);
    if (last) {
      account.addAllReadTimes(readTimes.counts()).addAllWriteTimes(writeTimes.counts());
      operatorRows.forEach(
          (name, rows) ->
              account.addOperators(OperatorRows.newBuilder().setName(name).setRows(rows.get())));
    }
    return account.build();
  }

  /** Says in a heartbeat what the attempt waits for. */
  public synchronized void describeWaits(Heartbeat.Builder heartbeat) {
    count();
    Heartbeat.Wait wait =
        switch (state) {
          case TURN -> Heartbeat.Wait.TURN;
          case WRITING -> Heartbeat.Wait.WRITE;
          case LOG -> Heartbeat.Wait.LOG;
          default -> reads > 0 ? Heartbeat.Wait.READ : Heartbeat.Wait.NOTHING;
        };
    heartbeat
        .setWaitsFor(wait)
        .setWaitingMs(wait == Heartbeat.Wait.NOTHING ? 0 : (countedAt - enteredAt) / 1_000_000)
        .setWriteWaitMs(writeWait / 1_000_000);
  }
}
