package dev.mayfly.scheduler.server.http;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Runs calls with equal keys one at a time, in their order of arrival. Thread-safe. */
final class Turns<K> {
  private static final CompletableFuture<Boolean> NOBODY = CompletableFuture.completedFuture(true);

  /** For each key in use, when its latest call and all before it have ended. */
  private final Map<K, CompletableFuture<Boolean>> lastEnds = new ConcurrentHashMap<>();

  /** A call whose turn does not come in time is refused as unavailable, and never runs. */
  <T> T take(K key, Supplier<T> call) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    CompletableFuture<Boolean> turn = Objects.requireNonNullElse(lastEnds.put(key, end), NOBODY);
    try {
      Call.await(turn.copy());
      return call.get();
    } finally {
      var _ =
          turn.thenRun(
              () -> {
                lastEnds.remove(key, end);
                end.complete(true);
              });
    }
  }
}
