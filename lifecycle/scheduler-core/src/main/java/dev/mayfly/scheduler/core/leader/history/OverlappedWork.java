package dev.mayfly.scheduler.core.leader.history;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Work that runs while a marker is being confirmed, and whose result is held until it has been. A
 * marker that fails is followed by another, but the work runs once and its result is given once.
 */
final class OverlappedWork<T> {
  private final Consumer<Consumer<T>> work;
  private final Consumer<T> then;
  private boolean begun;
  private boolean released;
  private @Nullable T held;

  OverlappedWork(Consumer<Consumer<T>> work, Consumer<T> then) {
    this.work = work;
    this.then = then;
  }

  void begin() {
    if (!begun) {
      begun = true;
      work.accept(
          result -> {
            held = result;
            passOn();
          });
    }
  }

  void release() {
    released = true;
    begin();
    passOn();
  }

  private void passOn() {
    T result = held;
    if (released && result != null) {
      held = null;
      then.accept(result);
    }
  }
}
