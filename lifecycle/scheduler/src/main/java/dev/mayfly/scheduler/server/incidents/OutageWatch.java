package dev.mayfly.scheduler.server.incidents;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.Incidents.Kind;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.members.Directory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes outages while this member leads, and saves the book. A follower can't tell the cluster's
 * outage from its own, so it only keeps the time at which it last knew of a leader.
 */
public final class OutageWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OutageWatch.class);
  private static final Duration ROUND = Duration.ofMillis(250);
  private static final Duration LAST_SAVE = Duration.ofSeconds(5);

  /** A member that has missed its rounds for so long was paused. */
  private static final long PAUSE_MS = 3000;

  /** For so long after a pause, a follower may name a leader that it has not heard since. */
  private static final long DOUBT_MS = 10_000;

  private final Driver driver;
  private final ReplicatedLog log;
  private final Directory directory;
  private final IncidentBook book;
  private final Path lastLedFile;
  private final Thread thread;

  // Owned by the thread. A time is zero if there is none.
  private long lastLookMs;
  private long wokeAtMs;
  private long indexAtWaking;
  private long lastLedMs;
  private boolean ledByThisMember;
  private long storageDownSinceMs;
  private boolean failing;

  /**
   * Starts to watch.
   *
   * @param lastLedFile keeps that time for an outage in which every member stops
   */
  public OutageWatch(
      Driver driver, ReplicatedLog log, Directory directory, IncidentBook book, Path lastLedFile) {
    this.driver = driver;
    this.log = log;
    this.directory = directory;
    this.book = book;
    this.lastLedFile = lastLedFile;
    lastLedMs = timeIn(lastLedFile);
    thread = Thread.ofPlatform().daemon().name("outages").unstarted(this::run);
    thread.start();
  }

  private static long timeIn(Path file) {
    try {
      return Long.parseLong(Files.readString(file));
    } catch (IOException | NumberFormatException none) {
      return 0;
    }
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(ROUND);
        look();
        save();
      }
    } catch (InterruptedException closed) {
      save();
    }
  }

  private void look() throws InterruptedException {
    long nowMs = driver.now().toEpochMilli();
    if (lastLookMs > 0 && nowMs - lastLookMs > PAUSE_MS) {
      wokeAtMs = nowMs;
      indexAtWaking = log.status().appliedIndex();
    }
    lastLookMs = nowMs;
    try {
      if (driver.leads() && lookAsLeader(nowMs)) {
        ledByThisMember = true;
        lastLedMs = nowMs;
        return;
      }
    } catch (ExecutionException deposed) {
      LOG.debug("the lead ended during a look", deposed);
    }
    ledByThisMember = false;
    storageDownSinceMs = 0;
    boolean outOfDate = nowMs - wokeAtMs < DOUBT_MS && log.status().appliedIndex() == indexAtWaking;
    if (directory.otherLeaderUrl().isPresent() && !outOfDate) {
      lastLedMs = nowMs;
    }
  }

  /** False if it only thinks that it leads, as after a pause in which another took over. */
  private boolean lookAsLeader(long nowMs) throws InterruptedException, ExecutionException {
    if (lastLedMs > 0 && nowMs - lastLedMs > (ledByThisMember ? PAUSE_MS : 0)) {
      if (!log.readBarrier().get()) {
        return false;
      }
      book.outage(Kind.CLUSTER, lastLedMs, nowMs);
    }
    if (driver.query(SchedulerCore::cluster).get().storageProblem() == null) {
      storageDownSinceMs = 0;
    } else if (storageDownSinceMs == 0) {
      storageDownSinceMs = nowMs;
    } else {
      book.outage(Kind.STORAGE, storageDownSinceMs, nowMs);
    }
    return true;
  }

  private void save() {
    try {
      book.save();
      // In place, so that a crash can't leave it empty.
      Files.writeString(lastLedFile, Long.toString(lastLedMs), CREATE, WRITE);
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("outages and refused runs are not being saved: {}", e.toString());
      }
      failing = true;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    try {
      var _ = thread.join(LAST_SAVE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
