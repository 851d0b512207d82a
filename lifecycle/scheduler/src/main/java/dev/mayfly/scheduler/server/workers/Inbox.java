package dev.mayfly.scheduler.server.workers;

import dev.mayfly.proto.FromWorker;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * One connection's messages that the loop has not reached. A heartbeat replaces one that is still
 * waiting at the end, so a stalled loop owes each worker a few steps however long it stalls.
 */
final class Inbox {
  /** A worker has one unanswered commit or failure, with heartbeats around it. */
  private static final int CAPACITY = 32;

  enum Offer {
    /** The loop must be told to {@link #take} once more. */
    ADDED,
    MERGED,
    FULL
  }

  private final Deque<FromWorker> waiting = new ArrayDeque<>(2);

  synchronized Offer offer(FromWorker message) {
    if (message.hasHeartbeat() && !waiting.isEmpty() && waiting.getLast().hasHeartbeat()) {
      waiting.removeLast();
      waiting.addLast(message);
      return Offer.MERGED;
    }
    if (waiting.size() == CAPACITY) {
      return Offer.FULL;
    }
    waiting.addLast(message);
    return Offer.ADDED;
  }

  synchronized FromWorker take() {
    return waiting.removeFirst();
  }
}
