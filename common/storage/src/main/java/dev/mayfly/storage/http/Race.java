package dev.mayfly.storage.http;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies of one request, each on its own connection and thread. The first to finish closes the
 * others' connections, which wakes their threads and stops their sending. Thread-safe.
 */
public final class Race {
  private final List<HttpConnection> running = new ArrayList<>();
  private @Nullable Reply winner;
  private boolean over;

  /** Fails if the race is over, since the request's body may by then hold other bytes. */
  public synchronized void enter(HttpConnection connection) throws IOException {
    if (over) {
      throw new IOException("another copy of the request has been answered");
    }
    running.add(connection);
  }

  /** Takes the reply as the answer, or discards it if the race is over. */
  public synchronized void finish(Reply reply) {
    if (!over) {
      winner = reply;
      running.remove(reply.connection);
      var _ = end();
    }
  }

  public synchronized boolean isOver() {
    return over;
  }

  /** Waits for the race to be over, and returns false if the time ran out first. */
  public synchronized boolean endsWithin(long millis) {
    long deadline = System.nanoTime() + millis * 1_000_000;
    try {
      for (long left; !over && (left = deadline - System.nanoTime()) > 0; ) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
      return over;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  /** Ends the copies that still run, as if they had timed out. */
  public synchronized void stall() {
    running.forEach(HttpConnection::closeAsStalled);
  }

  /** Stops all copies but the winner, and returns its reply if there is one. */
  public synchronized @Nullable Reply end() {
    over = true;
    notifyAll();
    running.forEach(HttpConnection::close);
    running.clear();
    return winner;
  }
}
