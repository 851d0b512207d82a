package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.proto.ChangeUsers;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.UserRecord;
import dev.mayfly.proto.UserRecord.Trust;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.state.cluster.UserDirectory;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the log, the bucket and this member's own copy each all the versions of users that the
 * others have, and cancels the jobs that outlast their users' standing. Thread-safe.
 */
public final class UserKeeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UserKeeper.class);
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Event.Caller CANCELLER = new Event.Caller("a change of its user", true);

  /** A request that was let in just before a change may reach the log this much later. */
  private static final Duration IN_FLIGHT = Duration.ofSeconds(5);

  private interface Chore {
    void run() throws IOException;
  }

  /** The copies are compared again whenever this changes. */
  private record Standing(
      long term, String stamp, int level, boolean isCurrent, UserDirectory logged) {}

  private final Users users;
  private final Driver driver;
  private final ReplicatedLog log;
  private final StoredUsers stored;
  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(3, Thread.ofVirtual().name("users").factory());
  private volatile @Nullable Standing compared;

  public UserKeeper(
      Users users, Driver driver, ReplicatedLog log, ObjectStore store, Tickets secrets) {
    this.users = users;
    this.driver = driver;
    this.log = log;
    stored = new StoredUsers(store, secrets);
    users.follow(driver::users);
    repeat("keep its copy of the users", users::keepLocally);
    repeat("copy the users", this::compareIfDue);
    repeat("cancel the jobs of removed users", this::cancelJobs);
  }

  private void repeat(String what, Chore chore) {
    AtomicBoolean isFailing = new AtomicBoolean();
    Runnable round =
        () -> {
          try {
            chore.run();
            isFailing.set(false);
          } catch (IOException | RuntimeException e) {
            boolean passes =
                e instanceof RefusedException refused
                    && refused.refusal().reason() == Reason.UNAVAILABLE;
            if (!passes && !timer.isShutdown() && !isFailing.getAndSet(true)) {
              LOG.warn("this member can't {} now: {}", what, e.toString());
            }
          }
        };
    var _ = timer.scheduleWithFixedDelay(round, 0, PAUSE.toMillis(), TimeUnit.MILLISECONDS);
  }

  private Standing standing() {
    long term = log.status().term();
    return await(
        driver.query(
            core ->
                new Standing(
                    term,
                    core.state().stamp(),
                    core.state().level(),
                    core.hasLooked() && core.loss().isEmpty(),
                    core.state().users())));
  }

  private void compareIfDue() throws IOException {
    if (driver.leads() && driver.level() >= UserDirectory.LEVEL) {
      Standing now = standing();
      if (!now.equals(compared) || !now.logged().newsAmong(users.known().all()).isEmpty()) {
        compare();
      }
    }
  }

  /** Learns the bucket's users. That is safe whichever copy of the bucket it is. */
  StoredUsers.Survey recall() throws IOException {
    StoredUsers.Survey survey = stored.survey(users.known());
    users.learn(survey.unknown());
    return survey;
  }

  /** The file is imported only if a bucket that the log vouches for has no users either. */
  void compare() throws IOException {
    Standing before = standing();
    users.learn(before.logged().all());
    StoredUsers.Survey survey = recall();
    if (before.isCurrent()) {
      if (users.known().isEmpty()) {
        users.importFile(await(driver.query(core -> NamedUsers.in(core.state()))));
      }
      var _ = logKnown();
      stored.complete(survey, users.known().all());
    }
    compared = before;
  }

  /** Returns the log's users, once it has all that this member knows of. */
  UserDirectory logKnown() {
    if (users.awaitsImport()) {
      throw RefusedException.unavailable("the users have yet to move into the log");
    }
    List<UserRecord> news = standing().logged().newsAmong(users.known().all());
    return news.isEmpty()
        ? standing().logged()
        : append(ChangeUsers.newBuilder().addAllUsers(news));
  }

  /** Returns the log's users after the record, which may have been refused. */
  UserDirectory append(ChangeUsers.Builder change) {
    if (!Call.append(driver, log, log.status().term(), LogRecord.newBuilder().setUsers(change))) {
      throw RefusedException.unavailable("the leader changed; repeat the request");
    }
    UserDirectory logged = standing().logged();
    users.learn(logged.all());
    return logged;
  }

  /** Returns once neither the log nor the bucket can lose these versions unnoticed. */
  void secure(List<UserRecord> versions) throws IOException {
    cancelJobs();
    stored.put(versions);
    await(driver.vouch(Event.Vouch.Kind.MARK));
  }

  private void cancelJobs() {
    if (driver.runsJobs()) {
      await(driver.query(UserKeeper::jobsToCancel)).stream()
          .map(job -> driver.request(number -> new Event.Cancel(number, CANCELLER, job)))
          .map(cancel -> cancel.handle((_, _) -> true))
          .toList()
          .forEach(Call::await);
    }
  }

  private static List<String> jobsToCancel(SchedulerCore core) {
    UserDirectory logged = core.state().users();
    return logged.all().stream()
        .filter(user -> user.getVersion() > 1)
        .flatMap(
            user ->
                core.state().activeJobsOf(user.getName()).stream()
                    .filter(
                        job ->
                            logged.named(user.getName()).stream()
                                .noneMatch(each -> mayRun(each, job))))
        .map(Job::id)
        .distinct()
        .toList();
  }

  /**
   * A job keeps the standing with which it was admitted. Only one on tables records a lack of
   * trust.
   */
  private static boolean mayRun(UserRecord user, Job job) {
    return !user.getRemoved()
        && (user.getTrust() == Trust.ADMIN || !job.byAdmin())
        && (user.getTrust() != Trust.UNTRUSTED
            || job.transaction().getUntrusted()
            || job.state() == JobState.RESERVED
            || job.submittedAtMs() > user.getTrustedUntilMs() + IN_FLIGHT.toMillis());
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
