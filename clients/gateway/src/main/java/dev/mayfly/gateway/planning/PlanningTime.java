package dev.mayfly.gateway.planning;

import dev.mayfly.client.UnavailableException;
import dev.mayfly.storage.http.StorageDownException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Counts the time that a planner has had, in steps. A pause of the gateway counts as one step, and
 * so does a time in which the cluster does not answer, since neither is the statement's doing.
 */
public record PlanningTime(Probe probe) {
  private static final Duration STEP = Duration.ofSeconds(1);

  /** Asks something of storage and of the leader. */
  @FunctionalInterface
  public interface Probe {
    void ask() throws IOException;
  }

  <T> T await(Future<T> call, Duration limit)
      throws ExecutionException, InterruptedException, TimeoutException {
    CompletableFuture<Boolean> answered = CompletableFuture.completedFuture(true);
    for (Duration left = limit; ; ) {
      Duration step = left.compareTo(STEP) < 0 ? left : STEP;
      try {
        return call.get(step.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        left = answered.getNow(false) ? left.minus(step) : left;
        if (!left.isPositive()) {
          throw e;
        } else if (answered.isDone()) {
          answered = CompletableFuture.supplyAsync(this::isAnswered, Thread::startVirtualThread);
        }
      }
    }
  }

  /** A refusal is an answer too. */
  private boolean isAnswered() {
    try {
      probe.ask();
      return true;
    } catch (IOException | RuntimeException e) {
      return !(e instanceof UnavailableException || StorageDownException.isBehind(e));
    }
  }
}
