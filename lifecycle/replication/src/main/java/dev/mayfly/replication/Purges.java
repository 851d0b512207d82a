package dev.mayfly.replication;

import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Gets applied entries off every member's disk within a stated time, since they may hold rows that
 * are to be erased. Ratis purges only whole files, and begins a new one only when the last is full.
 * So the leader fills it with an entry that every member skips. A second such entry then lies in a
 * new file, and each member takes a snapshot when it meets that one. Thread-safe.
 */
final class Purges {
  /** No leader has this term, so even a member of an earlier release skips these entries. */
  private static final long NO_TERM = 0;

  private static final ByteString SIGNAL = LogMachine.wrap(NO_TERM, new byte[0]);

  private final LogTuning tuning;

  /** When the oldest entry that no signal has followed was applied. */
  private @Nullable Long oldestNanos;

  private boolean signalled;

  Purges(LogTuning tuning) {
    this.tuning = tuning;
  }

  synchronized void applied(ByteString entry) {
    if (entry.equals(SIGNAL)) {
      oldestNanos = null;
      signalled = true;
    } else {
      restored();
    }
  }

  /** The log may still have entries from before the snapshot. */
  synchronized void restored() {
    if (oldestNanos == null) {
      oldestNanos = System.nanoTime();
    }
  }

  synchronized boolean wantsSnapshot() {
    return signalled;
  }

  synchronized void snapshotTaken() {
    signalled = false;
  }

  private synchronized boolean isDue() {
    return oldestNanos != null && System.nanoTime() - oldestNanos >= tuning.purgeEvery().toNanos();
  }

  /** Only for the leader. It waits until the entries are applied, or have failed. */
  void beginIfDue(LocalRaft raft) {
    if (isDue()) {
      var _ = raft.submit(LogMachine.wrap(NO_TERM, new byte[(int) tuning.segmentBytes() + 1]));
      var _ =
          raft.submit(SIGNAL)
              .handle((_, _) -> true)
              .completeOnTimeout(false, PeerLink.SLOW.toMillis(), TimeUnit.MILLISECONDS)
              .join();
    }
  }
}
