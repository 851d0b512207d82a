package dev.mayfly.fleetmodel.worker;

import dev.mayfly.fleetmodel.ground.Ground;
import dev.mayfly.fleetmodel.ground.Store;
import dev.mayfly.fleetmodel.job.Work;
import dev.mayfly.operators.exchange.Fetcher;

/** The bytes that come to one task over its link, a little ahead of its computing. */
final class Inflow {
  // The windows of the real readers.
  private static final double EXCHANGE_WINDOW = 16 << 20;
  private static final double LEAST_LEAD = 2 << 20;
  private static final double LARGEST_LEAD = 64 << 20;
  private static final double PAST_PER_LEAD = 64;
  private static final double LARGEST_EXTRA = 256 << 20;
  private static final double PAST_PER_EXTRA = 4;
  private static final double LAST_BYTES = 4 << 20;

  /** All that it is to fetch, what has come, and what the task has taken of that. */
  double total;

  double fetched;
  double taken;

  private final Site site;
  private final Sandbox sandbox;
  private final boolean isInput;
  private final Store.Lane lane;
  private final double requestsPerByte;
  private final double mostInARound;
  private final long firstByteAtMs;
  private double wanted;
  private long movedAtMs;

  Inflow(Site site, Sandbox sandbox, Work work, long positions) {
    this.site = site;
    this.sandbox = sandbox;
    Work.Intake intake = work.intake();
    isInput = work.code() == Work.Code.SCAN;
    lane = isInput ? site.store().input : site.store().reads;
    total = (double) positions * intake.bytesPerPosition();
    requestsPerByte = 1 / Math.clamp(total, 1, Math.max(1, intake.bytesPerRequest()));
    double inFlight =
        Math.min(EXCHANGE_WINDOW, Fetcher.CONCURRENT_FETCHES * intake.bytesPerRequest());
    double link = site.linkBytesInARound();
    mostInARound =
        isInput ? link : Math.min(link, inFlight * Ground.ROUND_MS / site.ground().readMs());
    firstByteAtMs = site.nowMs() + site.store().readLatencyMs();
    movedAtMs = site.nowMs();
  }

  /**
   * Asks the store for this round's bytes, and returns them.
   *
   * @param appetite the most that the task could take in this round
   * @param paused whether the task is saving or has yet to begin, which widens the window
   */
  double ask(double appetite, boolean paused) {
    double lead =
        isInput ? Math.clamp(taken / PAST_PER_LEAD, LEAST_LEAD, LARGEST_LEAD) : EXCHANGE_WINDOW;
    if (isInput && paused) {
      lead += taken == 0 ? LARGEST_EXTRA : Math.min(LARGEST_EXTRA, taken / PAST_PER_EXTRA);
    }
    double room = Math.min(total, taken + appetite + lead) - fetched;
    boolean waits = site.nowMs() < firstByteAtMs || (!isInput && site.store().isStalled());
    wanted = waits ? 0 : Math.clamp(room, 0, mostInARound * sandbox.health);
    if (room <= 0) {
      movedAtMs = site.nowMs();
    }
    lane.queue.ask(wanted * lane.secondsPerByte(requestsPerByte));
    return wanted;
  }

  /** Takes what the store gives, if the host has the cores for this part of it. */
  double receive(double partOfCores) {
    double given = lane.queue.partOf(wanted * lane.secondsPerByte(requestsPerByte));
    double bytes = wanted * (isInput ? Math.min(given, partOfCores) : given);
    fetched += bytes;
    lane.count(bytes * requestsPerByte, bytes);
    double refused = site.ground().oneQueue() && !isInput ? 0 : wanted * (1 - given);
    if (isInput || site.settings().speeds().scratchBuckets() == 0) {
      sandbox.reads += (bytes + refused) * requestsPerByte;
      sandbox.throttledReads += refused * requestsPerByte;
    }
    movedAtMs = bytes > 0 ? site.nowMs() : movedAtMs;
    return bytes;
  }

  boolean isInput() {
    return isInput;
  }

  boolean isNearlyFetched() {
    return total - fetched <= LAST_BYTES;
  }

  double requests() {
    return fetched * requestsPerByte;
  }

  /** For how long it has wanted bytes and got none. */
  long waitedMs() {
    return site.nowMs() - movedAtMs;
  }
}
