package dev.mayfly.replication;

import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the log again, empty, if its folder turns out to be from a history that the other members
 * have given up. That is found before it votes or takes an entry, so to them it has lost its disk.
 * It also opens the log again, whole, when three members grow to five, or a snapshot has overruled
 * its end.
 */
final class ReopeningLog implements ReplicatedLog, RatisLog.Reopener {
  private static final Logger LOG = LoggerFactory.getLogger(ReopeningLog.class);

  private final LogSettings settings;
  private final LogListener listener;
  private volatile @Nullable RatisLog log;
  private VoteFloor floor = new VoteFloor();
  private boolean closed;

  private ReopeningLog(LogSettings settings, LogListener listener) {
    this.settings = settings;
    this.listener = listener;
  }

  static ReopeningLog open(LogSettings settings, LogListener listener) throws IOException {
    ReopeningLog opened = new ReopeningLog(settings, listener);
    opened.openFolder();
    return opened;
  }

  private synchronized void openFolder() throws IOException {
    floor = new VoteFloor();
    log = RatisLog.open(settings, listener, floor, this);
  }

  /** It keeps its floor, since its disk can't have changed, and so waits for nobody. */
  @Override
  public synchronized void dropOverruledTail(RatisLog from) {
    if (closed || !from.equals(log) || from.status().role() == LogStatus.Role.STOPPED) {
      return;
    }
    try {
      LOG.info("Opening the log again, to drop entries that a snapshot has overruled");
      from.leave();
      listener.reset();
      log = RatisLog.open(settings, listener, floor, this);
    } catch (IOException e) {
      listener.failed(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public synchronized void grow() {
    if (closed || log().status().growthWaitsFor() == null) {
      return;
    }
    try {
      LOG.info("Growing to the members {}", settings.names());
      log().leave();
      StoredMembers.store(settings);
      listener.reset();
      openFolder();
    } catch (IOException e) {
      listener.failed("cannot grow the log in " + settings.dir() + ": " + e.getMessage());
    }
  }

  @Override
  public synchronized void startAfresh() {
    if (closed) {
      return;
    }
    try {
      log().close();
      LOG.warn(
          "This folder is from a history that the other members have given up. Its log is now in"
              + " {}, and this member catches up with theirs",
          LogFolder.setAside(settings));
      listener.reset();
      openFolder();
    } catch (IOException e) {
      listener.failed("cannot set aside the log in " + settings.dir() + ": " + e.getMessage());
    }
  }

  RatisLog log() {
    return Objects.requireNonNull(log);
  }

  @Override
  public CompletableFuture<AppendOutcome> append(long term, byte[] entry) {
    return log().append(term, entry);
  }

  @Override
  public CompletableFuture<Boolean> readBarrier() {
    return log().readBarrier();
  }

  @Override
  public LogStatus status() {
    return log().status();
  }

  @Override
  public Optional<String> diskShortage() {
    return log().diskShortage();
  }

  @Override
  public CompletableFuture<Void> overrideWait() {
    return log().overrideWait();
  }

  @Override
  public CompletableFuture<Void> replaceMember(Member replacement) {
    return log().replaceMember(replacement);
  }

  @Override
  public synchronized void close() {
    closed = true;
    log().close();
  }
}
