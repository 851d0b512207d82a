package dev.mayfly.scheduler.server.http;

import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.server.loop.Driver;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * Cancels the jobs of users who are removed or trusted less, since a job keeps the standing with
 * which it was admitted. A user who is merely missing from this member's file keeps their jobs: the
 * file may be an old copy.
 */
public final class DemotedUsers implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Event.Caller CANCELLER =
      new Event.Caller("a change of the users file", true);

  private record Active(String job, String user, boolean byAdmin) {}

  private final Driver driver;
  private final Users users;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("users").factory());

  /** An editor may show half a file for a moment, so only what lasts for two rounds counts. */
  private Set<Active> suspects = Set.of();

  public DemotedUsers(Driver driver, Users users) {
    this.driver = driver;
    this.users = users;
    var _ =
        timer.scheduleWithFixedDelay(
            this::round, PAUSE.toMillis(), PAUSE.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void round() {
    Set<Active> before = suspects;
    suspects = Set.of();
    try {
      Set<String> demoted = users.demoted();
      suspects =
          jobs().stream()
              .filter(
                  job ->
                      demoted.contains(job.user())
                          || (job.byAdmin() && users.isOrdinary(job.user())))
              .collect(Collectors.toSet());
      for (Active job : suspects) {
        if (before.contains(job)) {
          var _ = driver.request(number -> new Event.Cancel(number, CANCELLER, job.job()));
        }
      }
      demoted.stream()
          .filter(
              user ->
                  before.stream().anyMatch(job -> job.user().equals(user))
                      || suspects.stream().noneMatch(job -> job.user().equals(user)))
          .forEach(users::settle);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(DemotedUsers.class)
          .debug("the users or the jobs can't be read now", e);
    }
  }

  private List<Active> jobs() {
    return !driver.leads()
        ? List.of()
        : Call.await(
            driver.query(
                core ->
                    core.state().activeJobs().stream()
                        .map(job -> new Active(job.id(), job.analyst(), job.byAdmin()))
                        .toList()));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
