package dev.mayfly.worker.tls;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A value that is made when it is first needed. Thread-safe. */
final class Lazy<T> {
  interface Maker<T> {
    T make() throws IOException;
  }

  private final Maker<T> maker;
  private @Nullable T value;

  Lazy(Maker<T> maker) {
    this.maker = maker;
  }

  static <T> Lazy<T> of(T value) {
    return new Lazy<>(() -> value);
  }

  synchronized T get() throws IOException {
    if (value == null) {
      value = maker.make();
    }
    return value;
  }
}
