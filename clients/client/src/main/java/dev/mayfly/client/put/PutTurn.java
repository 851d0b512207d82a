package dev.mayfly.client.put;

import dev.mayfly.client.LeaderChecks;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.Threads;
import dev.mayfly.scheduler.api.PutRequest;
import dev.mayfly.scheduler.api.PutStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A put's place in the log's order. It is renewed only as the put makes progress, so one that
 * storage keeps waiting gives way to a later put just as a killed one does. Thread-safe.
 */
public final class PutTurn {
  private static final Duration RENEW_AFTER = Duration.ofSeconds(1);

  /** A put that has failed is run again, so its end is not worth an outage's wait. */
  private static final Duration END_WAIT = Duration.ofSeconds(5);

  /** The log takes a put for killed after a minute, if another needs its room. */
  private static final Duration SENDING_EVERY = Duration.ofSeconds(15);

  private final LeaderChecks referee;
  private final String token;
  private long askedAtNanos;

  private PutTurn(LeaderChecks referee, String token) {
    this.referee = referee;
    this.token = token;
  }

  /** Begins a put of some keys under a prefix, which may also delete any other there. */
  public static PutTurn begin(
      LeaderChecks referee, String prefix, Set<String> keys, boolean deletes) throws IOException {
    List<String> names =
        deletes || PutRequest.weight(keys) > PutRequest.MOST_WEIGHT
            ? List.of(prefix.replaceFirst("/$", ""))
            : List.copyOf(keys);
    return new PutTurn(referee, referee.beginPut(new PutRequest(names)).token());
  }

  String token() {
    return token;
  }

  /** Runs the step that sends the files, and meanwhile tells the log that this put is alive. */
  public <T> T whileSending(Parallel.Call<T> step) throws IOException {
    FutureTask<Void> reports = new FutureTask<>(this::keepReporting, null);
    Threads.start(reports);
    try {
      return step.run();
    } finally {
      reports.cancel(true);
    }
  }

  private void keepReporting() {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        Thread.sleep(SENDING_EVERY);
        referee.keepPut(token);
      } catch (InterruptedException sent) {
        return;
      } catch (IOException unheard) {
        // If that has cost the put its place, it learns so when it takes hold.
      }
    }
  }

  /**
   * Returns once no other put holds these names, and fails if this one has been overtaken. So a put
   * that overtakes it later finds all that it wrote before this call.
   */
  public synchronized PutStatus hold() throws IOException {
    long now = System.nanoTime();
    PutStatus status = referee.holdPut(token);
    askedAtNanos = now;
    return status;
  }

  /** The same if it is due, for steps that another put can fence without the log. */
  synchronized void renew() throws IOException {
    if (System.nanoTime() - askedAtNanos > RENEW_AFTER.toNanos()) {
      var _ = hold();
    }
  }

  /**
   * Ends a put that has made all its changes. Until the log knows, it keeps jobs from its names.
   */
  void finish() throws IOException {
    referee.endPut(token, true);
  }

  /** Ends a put that has failed. None of its uploads may be able to complete any more. */
  public void release() {
    FutureTask<Boolean> end =
        new FutureTask<>(
            () -> {
              referee.endPut(token, false);
              return true;
            });
    Threads.start(end);
    boolean interrupted = Thread.interrupted();
    try {
      var _ = end.get(END_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      interrupted = true;
    } catch (ExecutionException | TimeoutException unheard) {
      // The next put of these names overtakes this one.
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
