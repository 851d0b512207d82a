package dev.mayfly.scheduler.server.chores;

import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.server.loop.Driver;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/**
 * Cancels gateways' queries that no client asks about. Only the leader hears every gateway. A write
 * is left to run, since it has an effect without its client. Thread-safe.
 */
public final class AbandonedQueries implements AutoCloseable {
  private static final int ROUNDS = 10;
  private static final Event.Caller CANCELLER = new Event.Caller(JobStatus.CLIENT_TIMEOUT, true);

  private final Driver driver;
  private final Thread thread;

  /** Rounds, not time, so that a leader's own pause is not held against a client. */
  private final Map<String, Integer> silentRounds = new ConcurrentHashMap<>();

  /** Starts to watch whenever this member leads. */
  public AbandonedQueries(Driver driver, Duration timeout) {
    if (!timeout.isPositive()) {
      throw new IllegalArgumentException("--client-timeout must be above zero");
    }
    this.driver = driver;
    thread = Thread.ofVirtual().name("abandoned").unstarted(() -> run(timeout.dividedBy(ROUNDS)));
    thread.start();
  }

  /** A gateway has asked about a job for its client. */
  public void asked(String job) {
    silentRounds.remove(job);
  }

  private void run(Duration pause) {
    try {
      while (true) {
        Thread.sleep(pause);
        round();
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void round() throws InterruptedException {
    try {
      Set<String> running = driver.query(AbandonedQueries::running).get();
      silentRounds.keySet().retainAll(running);
      for (String job : running) {
        if (silentRounds.merge(job, 1, Integer::sum) > ROUNDS) {
          var _ = driver.request(number -> new Event.Cancel(number, CANCELLER, job));
        }
      }
    } catch (ExecutionException notLeading) {
      silentRounds.clear();
    }
  }

  private static Set<String> running(SchedulerCore core) {
    return core.state().activeJobs().stream()
        .filter(job -> job.state() == JobState.RUNNING)
        .filter(job -> job.output().startsWith(GatewayKeys.RESULTS))
        .map(Job::id)
        .collect(Collectors.toSet());
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
