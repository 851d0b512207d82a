package dev.mayfly.worker.task;

import java.util.concurrent.CompletableFuture;

/** Says when each of an attempt's large writes may begin. Thread-safe. */
public interface WriteTurns {
  /** For an attempt that has the store to itself. */
  WriteTurns AT_ONCE =
      new WriteTurns() {
        @Override
        public CompletableFuture<Void> ask(long bytes) {
          return CompletableFuture.completedFuture(null);
        }

        @Override
        public void ended(long bytes) {}

        @Override
        public void buffered(long bytes) {}
      };

  /** Completes when one more write may begin. Those who ask are served in order. */
  CompletableFuture<Void> ask(long bytes);

  /** Follows each write that was asked for, with the bytes that storage took. */
  void ended(long bytes);

  /** Says how many bytes the open segments may hold, which a checkpoint would have to write. */
  void buffered(long bytes);
}
