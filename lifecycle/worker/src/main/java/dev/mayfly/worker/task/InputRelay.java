package dev.mayfly.worker.task;

import dev.mayfly.api.task.InputOpener;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An attempt's part in reading ahead: what was opened for it, and how to open the next input. */
final class InputRelay {
  record Offer(String name, InputOpener opener, ClassLoader loader) {}

  private final @Nullable NextInput inherited;
  private volatile @Nullable Offer offer;

  InputRelay(@Nullable NextInput inherited) {
    this.inherited = inherited;
  }

  void awaitInherited() throws Exception {
    if (inherited != null) {
      inherited.await();
    }
  }

  <T extends AutoCloseable> Optional<T> take(String name, Class<T> type) {
    return inherited == null ? Optional.empty() : inherited.take(name, type);
  }

  void closeIfUntaken() {
    if (inherited != null) {
      inherited.closeIfUntaken();
    }
  }

  void offer(String name, InputOpener opener) {
    if (offer == null) {
      offer = new Offer(name, opener, Thread.currentThread().getContextClassLoader());
    }
  }

  @Nullable Offer offer() {
    return offer;
  }
}
