package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.protocol.MarkerKey;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Work that runs while a marker is being confirmed, and whose result is held until it has been. A
 * marker that fails is followed by another, but the work runs once and its result is given once.
 */
final class OverlappedWork<T> implements Vouching.Waiter {
  private final Consumer<Consumer<T>> work;
  private final Consumer<T> then;
  private final boolean ahead;
  private boolean begun;
  private boolean released;
  private @Nullable T held;

  /**
   * @param ahead whether it is enough that the confirmation is proposed
   */
  OverlappedWork(Consumer<Consumer<T>> work, Consumer<T> then, boolean ahead) {
    this.ahead = ahead;
    this.work = work;
    this.then = then;
  }

  @Override
  public void written(MarkerKey marker) {
    begin();
  }

  @Override
  public void proposed(MarkerKey marker, MarkerListing listing) {
    if (ahead) {
      release();
    }
  }

  @Override
  public void applied() {
    release();
  }

  private void begin() {
    if (!begun) {
      begun = true;
      work.accept(
          result -> {
            held = result;
            passOn();
          });
    }
  }

  private void release() {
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
