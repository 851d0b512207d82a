package dev.mayfly.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies of one request, each on its own connection and thread. The first to finish closes the
 * others' connections, which wakes their threads and stops their sending. Thread-safe.
 */
final class Race {
  private final List<HttpConnection> running = new ArrayList<>();
  private @Nullable Reply winner;
  private boolean over;

  /** Fails if the race is over, since the request's body may by then hold other bytes. */
  synchronized void enter(HttpConnection connection) throws IOException {
    if (over) {
      throw new IOException("another copy of the request has been answered");
    }
    running.add(connection);
  }

  /** Takes the reply as the answer, or discards it if the race is over. */
  synchronized void finish(Reply reply) {
    if (!over) {
      winner = reply;
      running.remove(reply.connection);
      var _ = end();
    }
  }

  synchronized boolean isOver() {
    return over;
  }

  /** Stops all copies but the winner, and returns its reply if there is one. */
  synchronized @Nullable Reply end() {
    over = true;
    running.forEach(HttpConnection::close);
    running.clear();
    return winner;
  }
}
