package dev.mayfly.scheduler.server.chores;

import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.state.Tally;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * Keeps ended jobs' attempts in storage, since a member remembers only the most recent, and none
 * from before its snapshot. They are only ever shown, so any leader may write them again.
 */
public final class TimelineArchive implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineArchive.class);
  private static final Duration ROUND = Duration.ofMillis(200);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);
  private static final JsonMapper JSON = JsonMapper.shared();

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

  /** Returns the stored attempts of a job, or none. */
  public List<Attempt> read(String job) throws IOException {
    try (InputStream in =
        new GZIPInputStream(new ByteArrayInputStream(store.get(Layout.timelineKey(job))))) {
      return List.of(JSON.readValue(in, Attempt[].class));
    } catch (NoSuchObjectException e) {
      return List.of();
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
      for (Ended each : ended) {
        if (!written.contains(each)) {
          write(each, driver.query(core -> core.attempts(each.job())).get().orElse(List.of()));
          written.add(each);
        }
      }
      return true;
    } catch (IOException | ExecutionException e) {
      LOG.warn("timelines are not being stored: {}", e.getMessage());
      return false;
    }
  }

  /** A swept job may be forgotten at any moment, and then nothing would delete its timeline. */
  private static List<Ended> recentlyEnded(SchedulerCore core) {
    return core.state().jobs().stream()
        .filter(job -> job.state().ended() && !job.swept())
        .map(job -> new Ended(job.id(), job.tally(Tally.GRANTS), job.tally(Tally.FENCED)))
        .toList();
  }

  private void write(Ended ended, List<Attempt> attempts) throws IOException {
    String key = Layout.timelineKey(ended.job());
    if (attempts.isEmpty() || (attempts.size() < ended.grants() && store.head(key).isPresent())) {
      return;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(JSON.writeValueAsBytes(attempts));
    }
    store.put(key, bytes.toByteArray());
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
