package dev.mayfly.scheduler.server.upgrade;

import dev.mayfly.replication.LogListener;
import dev.mayfly.replication.LogSettings;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.replication.StoredLog;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Stands between the log and the core, and holds back what an earlier release wrote. The first
 * member to lead has all of that, wherever each had stopped. It translates it, and logs the state
 * that results before its core leads. So every member starts from the same bytes, and no later
 * build judges those records again.
 */
public final class Upgrade implements LogListener {
  private final LogListener core;
  private final CompletableFuture<ReplicatedLog> log;
  private EarlierLog earlier = new EarlierLog();

  /** The term in which the core is to lead once it has the state, or zero. */
  private long awaitedTerm;

  public Upgrade(LogListener core, CompletableFuture<ReplicatedLog> log) {
    this.core = core;
    this.log = log;
  }

  /**
   * Throws if a member's own log shows that the upgrade must be declined, before anything in its
   * folder has changed. One of several may just lack the last entries of 0.4.0, so those are left
   * to the first leader. An empty file spares later starts this reading of the log.
   */
  public static void check(Path folder, LogSettings settings) throws IOException {
    Path passed = folder.resolve("has-a-level");
    if (Files.exists(passed)) {
      return;
    }
    EarlierLog earlier = new EarlierLog();
    AtomicBoolean hasLevel = new AtomicBoolean();
    try {
      StoredLog.read(
          settings,
          snapshot -> hasLevel.set(!earlier.beginWith(new BufferedInputStream(snapshot))),
          entry -> hasLevel.set(!earlier.add(entry)));
    } catch (IOException e) {
      throw new IOException("cannot read the log in " + settings.dir() + ": " + e.getMessage(), e);
    }
    if (hasLevel.get()) {
      Files.write(passed, new byte[0]);
    } else if (earlier.isAllOlder() || (!earlier.isEmpty() && settings.members().size() == 1)) {
      var _ = earlier.translate();
    }
  }

  @Override
  public void apply(long index, byte[] entry) {
    try {
      Optional<InputStream> state = StateEntry.snapshotIn(entry);
      if (state.isPresent()) {
        earlier = new EarlierLog();
        core.restore(state.get());
        if (awaitedTerm != 0) {
          core.becameLeader(awaitedTerm);
        }
      } else if (!earlier.add(entry)) {
        core.apply(index, entry);
      }
    } catch (IOException e) {
      core.failed("entry " + index + " cannot be read: " + e.getMessage());
    }
  }

  @Override
  public void becameLeader(long term) {
    if (earlier.isEmpty()) {
      core.becameLeader(term);
      return;
    }
    awaitedTerm = term;
    EarlierLog whole = earlier;
    Thread.ofPlatform().name("upgrade").daemon().start(() -> logState(whole, term));
  }

  /** If the entry is lost, so is the lead, and the next leader does the same. */
  private void logState(EarlierLog whole, long term) {
    try {
      var _ = log.join().append(term, StateEntry.of(whole.translate()));
    } catch (IOException | RuntimeException e) {
      core.failed(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void lostLeadership() {
    awaitedTerm = 0;
    core.lostLeadership();
  }

  @Override
  public void takeSnapshot(OutputStream out) throws IOException {
    if (!earlier.isEmpty()) {
      throw new IOException("the log has yet to be upgraded");
    }
    core.takeSnapshot(out);
  }

  @Override
  public void restore(InputStream snapshot) throws IOException {
    BufferedInputStream buffered = new BufferedInputStream(snapshot);
    earlier = new EarlierLog();
    if (!earlier.beginWith(buffered)) {
      core.restore(buffered);
    }
  }

  @Override
  public void reset() throws IOException {
    earlier = new EarlierLog();
    core.reset();
  }

  @Override
  public boolean isVouchedFor() {
    return core.isVouchedFor();
  }

  @Override
  public void failed(String cause) {
    core.failed(cause);
  }
}
