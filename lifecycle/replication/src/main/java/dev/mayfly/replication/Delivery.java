package dev.mayfly.replication;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the listener's calls one at a time, and keeps its view of leadership in step with the
 * entries. Thread-safe. Never call it while holding one of Ratis's locks.
 */
final class Delivery {
  private static final Logger LOG = LoggerFactory.getLogger(Delivery.class);

  private final LogListener listener;
  private volatile long leadingTerm;
  private volatile boolean stopped;

  Delivery(LogListener listener) {
    this.listener = listener;
  }

  /** Returns the term in which the listener believes that it leads, or zero. */
  long leadingTerm() {
    return leadingTerm;
  }

  boolean isVouchedFor() {
    return leadingTerm != 0 && listener.isVouchedFor();
  }

  boolean isStopped() {
    return stopped;
  }

  synchronized void apply(long term, long index, byte[] entry) throws IOException {
    if (term > leadingTerm) {
      endLeadership(leadingTerm);
    }
    checkRunning();
    listener.apply(index, entry);
  }

  synchronized void takeSnapshot(OutputStream out) throws IOException {
    checkRunning();
    listener.takeSnapshot(out);
  }

  synchronized void restore(InputStream snapshot) throws IOException {
    endLeadership(leadingTerm);
    checkRunning();
    listener.restore(snapshot);
  }

  synchronized void beginLeadership(long term) {
    endLeadership(leadingTerm);
    if (!stopped) {
      LOG.info("Leading in term {}", term);
      leadingTerm = term;
      listener.becameLeader(term);
    }
  }

  synchronized void endLeadership(long term) {
    if (term != 0 && term == leadingTerm) {
      LOG.info("No longer leading in term {}", term);
      leadingTerm = 0;
      listener.lostLeadership();
    }
  }

  void fail(String cause) {
    synchronized (this) {
      if (stopped) {
        return;
      }
      leave();
    }
    // Without the lock, so that the listener may close the log or exit from here.
    listener.failed(cause);
  }

  synchronized void leave() {
    endLeadership(leadingTerm);
    stop();
  }

  /** The listener gets no new call after this. */
  void stop() {
    stopped = true;
    leadingTerm = 0;
  }

  /** A skipped entry must not count as applied, or a snapshot could be taken without it. */
  private void checkRunning() throws IOException {
    if (stopped) {
      throw new IOException("the log has stopped");
    }
  }
}
