package dev.mayfly.worker.runner;

import dev.mayfly.worker.task.WriteTurns;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The large writes of one attempt that wait for its lease keeper's word. Thread-safe. */
final class QueuedWrites implements WriteTurns {
  private final long token;
  private final AttemptListener reports;
  private final Queue<CompletableFuture<Void>> waiting = new ConcurrentLinkedQueue<>();

  QueuedWrites(long token, AttemptListener reports) {
    this.token = token;
    this.reports = reports;
  }

  @Override
  public CompletableFuture<Void> ask(long bytes) {
    CompletableFuture<Void> turn = new CompletableFuture<>();
    waiting.add(turn);
    reports.writeQueued(token, bytes);
    return turn;
  }

  @Override
  public void ended(long bytes) {
    reports.writeEnded(token, bytes);
  }

  @Override
  public void buffered(long bytes) {
    reports.writesBuffered(token, bytes);
  }

  /** Lets the first one go. Returns false if none waits. */
  boolean release() {
    CompletableFuture<Void> first = waiting.poll();
    return first != null && first.complete(null);
  }

  /** Lets all go, to find that their attempt has ended and clean up. */
  void releaseAll() {
    while (release()) {}
  }
}
