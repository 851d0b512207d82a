package dev.mayfly.fleetmodel.worker;

import dev.mayfly.fleetmodel.ground.Store;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RetryLimits;

/**
 * The writes of one checkpoint. Bytes leave as soon as the sockets have room, so the worker sees
 * nothing move while the store works on them.
 */
final class Upload {
  /** A write of up to this needs no turn. */
  private static final int FREE_BYTES = 1 << 20;

  private static final double SOCKET_BYTES = 4 << 20;

  /** The silence after which a write is sent again. It doubles with each try. */
  private static final long STALL_MS = RetryLimits.DEFAULT.stall().toMillis();

  /** To wait for a late answer, and to ask the store whether it has the object. */
  private static final long QUESTION_MS = 400;

  /** When a worker says that the store keeps it waiting, for a large write and a small one. */
  private static final long LARGE_STALL_MS = 4000;

  private static final long SMALL_STALL_MS = 250;
  private static final int SMALL_BYTES = 256 << 10;
  private static final long LARGE_PART_BYTES = 82 << 20;

  final long bytes;
  final int requests;
  private final Site site;
  private final Sandbox sandbox;
  private final int requestsInTurn;
  private final double secondsPerByte;
  private long beganAtMs = -1;
  private long servedFromMs;
  private long sentAtMs;
  private double sent;
  private double stored;
  private double wanted;

  /** What a segment of plain rows takes. */
  static int requestsFor(long bytes) {
    return bytes <= ExchangeWriter.SEGMENT_BYTES
        ? 1
        : 2 + (int) Math.ceilDiv(bytes, LARGE_PART_BYTES);
  }

  Upload(Site site, Sandbox sandbox, long bytes, int requests, int requestsInTurn) {
    this.site = site;
    this.sandbox = sandbox;
    this.bytes = bytes;
    this.requestsInTurn = requestsInTurn;
    this.requests = requests;
    secondsPerByte = site.store().writes.secondsPerByte((double) requests / (double) (bytes + 1));
  }

  boolean needsATurn() {
    return bytes > FREE_BYTES;
  }

  boolean hasBegun() {
    return beganAtMs >= 0;
  }

  void begin() {
    Store store = site.store();
    beganAtMs = site.nowMs();
    sentAtMs = beganAtMs;
    servedFromMs = beganAtMs;
    if (requests > 0) {
      for (int request = 0; request <= requestsInTurn; request++) {
        int hung = Math.max(store.hungTries(), sandbox.triesToHang);
        sandbox.triesToHang = 0;
        servedFromMs += store.writeLatencyMs() + hungMs(hung);
      }
      store.writes.count(requests, 0);
    }
  }

  /** Each copy is taken to get past whatever held the try before it. */
  private long hungMs(int tries) {
    long copyMs =
        sandbox.usualWrites.hungAfterMillis(Math.clamp(bytes, 1, ObjectStore.Upload.PART_BYTES));
    return Math.min(tries * (copyMs + QUESTION_MS), STALL_MS * ((1L << tries) - 1));
  }

  void ask() {
    boolean served = hasBegun() && site.nowMs() >= servedFromMs && !site.store().isStalled();
    wanted = served ? Math.min((double) bytes - stored, link()) : 0;
    site.store().writes.queue.ask(wanted * secondsPerByte);
  }

  private double link() {
    return site.linkBytesInARound() * sandbox.health;
  }

  /** Returns the bytes that have left the worker in this round. */
  double advance() {
    if (!hasBegun()) {
      return 0;
    }
    double taken = wanted * site.store().writes.queue.partOf(wanted * secondsPerByte);
    stored += taken;
    site.store().writes.count(0, taken);
    double leaving = Math.min(link(), Math.min((double) bytes, stored + SOCKET_BYTES) - sent);
    sent += leaving;
    sentAtMs = leaving > 0 ? site.nowMs() : sentAtMs;
    return leaving;
  }

  boolean isDone() {
    return hasBegun() && site.nowMs() >= servedFromMs && stored > (double) bytes - 1;
  }

  boolean isStalled() {
    return hasBegun()
        && (bytes > SMALL_BYTES
            ? site.nowMs() - sentAtMs > LARGE_STALL_MS
            : site.nowMs() - beganAtMs > SMALL_STALL_MS);
  }

  /** Whether it has taken longer than a worker allows a sound store, at half the given speed. */
  boolean isLate(long fastestBytesPerSecond) {
    double allowedMs = 100 + 2000 * (double) bytes / Math.max(1e6, (double) fastestBytesPerSecond);
    return hasBegun() && (double) (site.nowMs() - beganAtMs) > allowedMs;
  }
}
