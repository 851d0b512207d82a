package dev.mayfly.scheduler.server.chores;

import dev.mayfly.proto.Ending;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.leader.JobHistory;
import dev.mayfly.scheduler.core.report.JobRecord;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps how ended jobs ran in storage, since a member remembers only the most recent attempts, none
 * from before its snapshot, and accounts only from the time in which it led. They are only ever
 * shown, so any leader may write them again.
 */
public final class TimelineArchive implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineArchive.class);
  private static final Duration ROUND = Duration.ofMillis(200);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);

  /** One write at a time would keep up with only 20 jobs a second. */
  private static final int AT_ONCE = 16;

  /** A job as it stands. A zombie that is refused after the end changes its timeline. */
  private record Ended(String job, long grants, long fenced) {}

  private final Driver driver;
  private final ObjectStore store;
  private final Thread thread;

  /** Owned by the thread. */
  private final Set<Ended> written = new HashSet<>();

  /** Starts to archive whenever this member leads. */
  public TimelineArchive(Driver driver, ObjectStore store) {
    this.driver = driver;
    this.store = store;
    thread = Thread.ofVirtual().name("timelines").unstarted(this::run);
    thread.start();
  }

  /** Returns the stored summary of a job, without parsing the rest. */
  public Optional<JobTimes> times(String job) throws IOException {
    return read(job, "times", JobTimes.class);
  }

  /** Returns the stored attempts of a job, or none. */
  public List<Attempt> attempts(String job) throws IOException {
    return read(job, "attempts", Attempt[].class).map(List::of).orElse(List.of());
  }

  /** Returns the stored decisions about a job, or none. */
  public List<Decision> decisions(String job) throws IOException {
    return read(job, "decisions", Decision[].class).map(List::of).orElse(List.of());
  }

  private <T> Optional<T> read(String job, String field, Class<T> type) throws IOException {
    try {
      return TimelineObject.read(store.get(Layout.timelineKey(job)), field, type);
    } catch (NoSuchObjectException e) {
      return Optional.empty();
    }
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(!driver.leads() || round() ? ROUND : AFTER_FAILURE);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean round() throws InterruptedException {
    try {
      List<Ended> ended = driver.query(TimelineArchive::recentlyEnded).get();
      written.retainAll(new HashSet<>(ended));
      List<Ended> due = ended.stream().filter(each -> !written.contains(each)).toList();
      for (int from = 0; from < due.size(); from += AT_ONCE) {
        List<Ended> some = due.subList(from, Math.min(due.size(), from + AT_ONCE));
        written.addAll(Lookups.inParallel(some, this::archive));
      }
      return true;
    } catch (IOException | ExecutionException e) {
      LOG.warn("timelines are not being stored: {}", e.getMessage());
      return false;
    }
  }

  private List<Ended> archive(Ended ended) throws IOException {
    Optional<JobRecord> record =
        Lookups.await(driver.query(core -> core.copyOf(ended.job()))).map(Supplier::get);
    if (record.isPresent()) {
      write(record.get());
    }
    return List.of(ended);
  }

  /** A swept job may be forgotten at any moment, and then nothing would delete its timeline. */
  private static List<Ended> recentlyEnded(SchedulerCore core) {
    return core.state().unsweptJobs().stream()
        .filter(job -> job.state().ended() && !JobHistory.isFleeting(job))
        .map(job -> new Ended(job.id(), job.tally(Tally.GRANTS), job.tally(Tally.FENCED)))
        .toList();
  }

  private void write(JobRecord record) throws IOException {
    String key = Layout.timelineKey(record.job().id());
    List<Attempt> attempts = record.attempts();
    if (attempts.isEmpty() || (!isFirstHand(record) && store.head(key).isPresent())) {
      return;
    }
    store.put(key, TimelineObject.of(record, driver.level()));
  }

  /** Whether it is whole, and comes from the leader that heard the job's last result. */
  public static boolean isFirstHand(JobRecord record) {
    return record.attempts().size() >= record.job().counts().grants()
        && record.attempts().stream()
            .filter(attempt -> Ending.FINISHED.name().equals(attempt.ending()))
            .max(Comparator.comparingLong(Attempt::endedAt))
            .map(last -> last.account() != null)
            .orElse(true);
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
