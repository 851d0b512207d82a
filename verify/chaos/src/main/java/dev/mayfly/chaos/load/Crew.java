package dev.mayfly.chaos.load;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Threads that each repeat a round until told to stop. Thread-safe. */
public final class Crew {
  private static final Duration UNWINDING = Duration.ofSeconds(5);

  private final Recorder history;
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private volatile boolean stopping;
  private volatile boolean abandoned;

  /** One turn of a member's work. */
  public interface Round {
    void run() throws IOException, InterruptedException;
  }

  public Crew(Recorder history) {
    this.history = history;
  }

  /** Runs a round at least once. A failure ends the thread, and fails the run. */
  void repeat(String name, Round round) {
    once(
        name,
        () -> {
          do {
            round.run();
          } while (!stopping);
        });
  }

  /** Runs a round, which {@link #stop} waits for. */
  public void once(String name, Round round) {
    threads.add(Thread.ofPlatform().daemon().name(name).start(() -> work(name, round)));
  }

  private void work(String name, Round round) {
    try {
      round.run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!abandoned) {
        history.add(new Event.Broke(history.now(), name + ": " + e));
      }
    }
  }

  /** Lets the current rounds end, and returns false if some had to be interrupted instead. */
  public boolean stop(Duration patience) throws InterruptedException {
    stopping = true;
    if (!join(patience)) {
      abandoned = true;
      threads.forEach(Thread::interrupt);
      join(UNWINDING);
    }
    return !abandoned;
  }

  private boolean join(Duration patience) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    for (Thread thread : threads) {
      if (!thread.join(Duration.ofNanos(deadline - System.nanoTime()))) {
        return false;
      }
    }
    return true;
  }
}
