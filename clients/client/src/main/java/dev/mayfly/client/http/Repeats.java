package dev.mayfly.client.http;

import dev.mayfly.client.Threads;
import dev.mayfly.client.http.Transport.Reply;
import dev.mayfly.client.http.Transport.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/**
 * Sends a pending call again now and then, since a connection can fall silent while its member is
 * well. The first try stays open, so a leader that is merely slow still gets to answer it.
 */
final class Repeats implements AutoCloseable {
  private static final int TRIES_IN_AN_OUTAGE = 4;

  /** A repeat would take half of the link from a body that is still on its way. */
  private static final long SLOW_BYTES_PER_SECOND = 256 << 10;

  private final Callable<Reply> send;
  private final Duration gap;
  private final List<FutureTask<Reply>> sent = new ArrayList<>();
  private long lastSent = System.nanoTime();

  Repeats(Request request, WaitLimits limits, Callable<Reply> send) {
    this.send = send;
    byte[] body = request.body();
    gap =
        limits
            .outage()
            .dividedBy(TRIES_IN_AN_OUTAGE)
            .plus(request.held())
            .plusSeconds(body == null ? 0 : body.length / SLOW_BYTES_PER_SECOND);
  }

  void sendIfDue() {
    if (System.nanoTime() - lastSent > gap.toNanos()) {
      lastSent = System.nanoTime();
      sent.add(new FutureTask<>(send));
      Threads.start(sent.getLast());
    }
  }

  /** A failure is no answer: a repeat of a reservation may only have queued behind the first. */
  Optional<Reply> answer() {
    return sent.stream()
        .filter(repeat -> repeat.state() == FutureTask.State.SUCCESS)
        .map(FutureTask::resultNow)
        .filter(reply -> reply.status() < 500)
        .findFirst();
  }

  @Override
  public void close() {
    sent.forEach(repeat -> repeat.cancel(true));
  }
}
