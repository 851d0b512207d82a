package dev.mayfly.client.http;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.Threads;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * One question to members, whose answers all waiting calls share. A gateway has thousands of those,
 * and their probes alone would fill the schedulers. Thread-safe.
 */
final class SharedProbes<K, T> {
  private record Probe<T>(Future<T> answer, long sentAtNanos) {}

  private final Duration freshFor;
  private final Map<K, Probe<T>> latest = new HashMap<>();

  SharedProbes(Duration freshFor) {
    this.freshFor = freshFor;
  }

  /** Returns a probe that was sent a moment ago, or sends one. */
  synchronized Future<T> of(K key, Parallel.Call<T> ask) {
    long now = System.nanoTime();
    latest.values().removeIf(probe -> now - probe.sentAtNanos() >= freshFor.toNanos());
    return latest
        .computeIfAbsent(
            key,
            _ -> {
              FutureTask<T> probe = new FutureTask<>(ask::run);
              Threads.start(probe);
              return new Probe<>(probe, now);
            })
        .answer();
  }
}
