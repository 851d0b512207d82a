package dev.mayfly.scheduler.server.chores;

import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Ends jobs whose clients no longer ask about them. Only the leader hears every client.
 * Thread-safe.
 */
public final class AbandonedJobs implements AutoCloseable {
  private static final int ROUNDS = 10;
  private static final Event.Caller CANCELLER = new Event.Caller(JobStatus.CLIENT_TIMEOUT, true);

  private final Driver driver;
  private final Predicate<Job> needsItsClient;
  private final Consumer<String> end;
  private final Thread thread;

  /** Rounds, not time, so that a leader's own pause is not held against a client. */
  private final Map<String, Integer> silentRounds = new ConcurrentHashMap<>();

  /**
   * Cancels gateways' queries. A write is left to run, since it has an effect without its client.
   */
  public static AbandonedJobs ofGateways(Driver driver, Duration timeout) {
    if (!timeout.isPositive()) {
      throw new IllegalArgumentException("--client-timeout must be above zero");
    }
    return new AbandonedJobs(
        driver,
        timeout,
        job -> job.output().startsWith(GatewayKeys.RESULTS),
        job -> {
          var _ = driver.request(number -> new Event.Cancel(number, CANCELLER, job));
        });
  }

  /**
   * Starts to watch whenever this member leads.
   *
   * @param end is given a silent job's id in every round, until that job has ended
   */
  public AbandonedJobs(
      Driver driver, Duration timeout, Predicate<Job> needsItsClient, Consumer<String> end) {
    this.needsItsClient = needsItsClient;
    this.end = end;
    this.driver = driver;
    thread = Thread.ofVirtual().name("abandoned").unstarted(() -> run(timeout.dividedBy(ROUNDS)));
    thread.start();
  }

  /** A job's client has asked about it. */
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
      Set<String> running = driver.query(this::running).get();
      silentRounds.keySet().retainAll(running);
      for (String job : running) {
        if (silentRounds.merge(job, 1, Integer::sum) > ROUNDS) {
          end.accept(job);
        }
      }
    } catch (ExecutionException | RefusedException notLeading) {
      silentRounds.clear();
    }
  }

  private Set<String> running(SchedulerCore core) {
    return core.state().activeJobs().stream()
        .filter(job -> job.state() == JobState.RUNNING)
        .filter(needsItsClient)
        .map(Job::id)
        .collect(Collectors.toSet());
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
