package dev.mayfly.scheduler.server.http;

import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.server.loop.Driver;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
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
 * file may be an old copy. A member that does not lead keeps what it has seen until it does.
 */
public final class DemotedUsers implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Event.Caller CANCELLER =
      new Event.Caller("a change of the users file", true);

  /**
   * @param withoutTrust whether its record shows that, as that of a statement on tables does from
   *     level 6
   */
  private record Active(String job, String user, boolean byAdmin, boolean withoutTrust) {}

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
      if (!driver.leads()) {
        return;
      }
      suspects = jobs().stream().filter(job -> mustEnd(job, demoted)).collect(Collectors.toSet());
      Set<String> settled = new HashSet<>(demoted);
      suspects.forEach(job -> settled.remove(Leavers.lower(job.user())));
      List<Active> due = suspects.stream().filter(before::contains).toList();
      due.stream()
          .map(job -> driver.request(number -> new Event.Cancel(number, CANCELLER, job.job())))
          .toList()
          .forEach(Call::await);
      due.stream()
          .map(job -> Leavers.lower(job.user()))
          .filter(demoted::contains)
          .forEach(settled::add);
      users.settle(settled);
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(DemotedUsers.class)
          .debug("the users or the jobs can't be read now", e);
    }
  }

  private boolean mustEnd(Active job, Set<String> demoted) {
    return demoted.contains(Leavers.lower(job.user()))
        ? !job.withoutTrust() || !users.has(job.user())
        : job.byAdmin() && users.isOrdinary(job.user());
  }

  private List<Active> jobs() {
    return Call.await(
        driver.query(
            core ->
                core.state().activeJobs().stream()
                    .map(
                        job ->
                            new Active(
                                job.id(),
                                job.analyst(),
                                job.byAdmin(),
                                job.transaction().getUntrusted()))
                    .toList()));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
