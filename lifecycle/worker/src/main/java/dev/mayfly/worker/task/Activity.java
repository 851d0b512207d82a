package dev.mayfly.worker.task;

import dev.mayfly.proto.Usage;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.worker.account.Ledger;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Counts what an attempt does, and refuses more once it has ended. Thread-safe. */
final class Activity {
  /** Far over a healthy answer, and within the shortest margin of a hand-off. */
  private static final Duration STALL = Duration.ofMillis(250);

  /** A slow link may take this long to drain a socket's buffer, while nothing more is sent. */
  static final Duration SENDING_STALL = Duration.ofSeconds(4);

  private record Wait(String key, long sinceNanos, boolean sending) {}

  final Ledger ledger = new Ledger(System::nanoTime);

  private final AtomicLong progress = new AtomicLong();
  private final AtomicLong steps = new AtomicLong();
  private final AtomicLong reads = new AtomicLong();
  private final AtomicLong inputBytes = new AtomicLong();
  private final AtomicLong writes = new AtomicLong();
  private final Map<Thread, Wait> awaited = new ConcurrentHashMap<>();
  private final StorageDelay delay;
  private volatile boolean ended;
  private volatile Duration replay = Duration.ZERO;
  private long lastSentBytes;
  private long sentAtNanos = System.nanoTime();

  Activity(StorageDelay delay) {
    this.delay = delay;
  }

  /** This thread waits for storage to answer about a key, until it calls {@link #answered}. */
  void awaits(String key) {
    begin(new Wait(key, System.nanoTime(), false));
  }

  /** As {@link #awaits}, for a large write, which is not waiting while bytes leave. */
  void sends(String key) {
    begin(new Wait(key, System.nanoTime(), true));
  }

  private void begin(Wait wait) {
    if (awaited.put(Thread.currentThread(), wait) == null) {
      delay.waitBegan(wait.sinceNanos());
    }
  }

  void answered() {
    if (awaited.remove(Thread.currentThread()) != null) {
      delay.waitEnded(System.nanoTime());
    }
  }

  /** The key of a large write that storage has turned away or cut off, and has yet to take. */
  @Nullable String refusedKey(ObjectStore store) {
    for (Wait wait : awaited.values()) {
      if (wait.sending() && store.isRetrying(wait.key())) {
        return wait.key();
      }
    }
    return null;
  }

  /** Takes the count of all bytes that have been sent to storage. */
  synchronized @Nullable String stalledKey(long sentBytes) {
    long now = System.nanoTime();
    if (sentBytes != lastSentBytes) {
      lastSentBytes = sentBytes;
      sentAtNanos = now;
    }
    for (Wait wait : awaited.values()) {
      long waitedNanos = now - wait.sinceNanos();
      if (wait.sending()
          ? Math.min(waitedNanos, now - sentAtNanos) > SENDING_STALL.toNanos()
          : waitedNanos > Math.max(STALL.toNanos(), delay.nanosForARequest)) {
        return wait.key();
      }
    }
    return null;
  }

  void stepped() {
    steps.incrementAndGet();
    progress.incrementAndGet();
  }

  void moved(long bytes) {
    progress.addAndGet(bytes);
  }

  void received(long bytes, boolean ofAFile) {
    moved(bytes);
    delay.moved(bytes);
    inputBytes.addAndGet(ofAFile ? bytes : 0);
    ledger.received(bytes, ofAFile);
  }

  /** As {@link #awaits}, for a read, which ends with {@link #readAnswered}. */
  void awaitsRead(String key) {
    awaits(key);
    ledger.reading(1);
  }

  void readAnswered() {
    ledger.reading(-1);
    answered();
  }

  void read() {
    delay.requested();
    reads.incrementAndGet();
  }

  /** Takes on the bill for reads that were made for a task that did not come. */
  void payFor(Activity wasted) {
    reads.addAndGet(wasted.reads.getAndSet(0));
  }

  void payForARead() {
    reads.incrementAndGet();
  }

  void wrote() {
    delay.requested();
    writes.incrementAndGet();
  }

  void replayTakes(Duration time) {
    replay = time;
  }

  Duration replay() {
    return replay;
  }

  long progress() {
    return progress.get();
  }

  /** Returns what was used since the last call. */
  Usage takeUsage() {
    return Usage.newBuilder()
        .setSteps(steps.getAndSet(0))
        .setStorageReads(reads.getAndSet(0))
        .setInputBytes(inputBytes.getAndSet(0))
        .setStorageWrites(writes.getAndSet(0))
        .build();
  }

  void end() {
    ended = true;
  }

  void checkLive() throws InterruptedIOException {
    if (ended) {
      throw new InterruptedIOException("the attempt has ended");
    }
  }
}
