package dev.mayfly.replication;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's state machine: unwraps committed entries for the listener and keeps its snapshots.
 *
 * <p>Each entry starts with the term in which it was decided. One that Ratis logged in a later
 * term, because the leader was deposed and elected again in between, is skipped by every member.
 */
final class LogMachine extends BaseStateMachine {
  private static final Message SKIPPED = Message.valueOf("skipped");

  final Purges purges;

  private final SnapshotStore snapshots = new SnapshotStore();
  private final Delivery delivery;
  private final LogFolder folder;
  private final LogTuning tuning;
  private final Runnable wakeUpkeep;
  private final NavigableMap<Long, CompletableFuture<Boolean>> readers = new TreeMap<>();
  private final AtomicLong entriesSinceSnapshot = new AtomicLong();
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private volatile long snapshotBytes;
  private volatile long configurationTerm;
  private volatile long loadedIndex = -1;
  private volatile boolean paused;
  private volatile boolean snapshotting;
  private volatile List<Opening> openings = List.of();
  private volatile @Nullable FolderSync folderSync;
  private volatile @Nullable Throwable failure;

  LogMachine(Delivery delivery, LogFolder folder, LogTuning tuning, Runnable wakeUpkeep) {
    this.folder = folder;
    this.delivery = delivery;
    this.tuning = tuning;
    purges = new Purges(tuning);
    this.wakeUpkeep = wakeUpkeep;
  }

  static ByteString wrap(long term, byte[] entry) {
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(Long.BYTES + entry.length).putLong(term).put(entry).array());
  }

  /** What was appended, unless the entry is to be skipped. */
  static Optional<byte[]> unwrap(LogEntryProto entry) {
    ByteString data = entry.getStateMachineLogEntry().getLogData();
    return data.substring(0, Long.BYTES).asReadOnlyByteBuffer().getLong() == entry.getTerm()
        ? Optional.of(data.substring(Long.BYTES).toByteArray())
        : Optional.empty();
  }

  static boolean wasApplied(RaftClientReply reply) {
    return reply.isSuccess() && reply.getMessage().getContent().isEmpty();
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    snapshots.init(storage);
    folderSync = new FolderSync(storage.getStorageDir().getCurrentDir().toPath());
    restore();
  }

  /** Ratis calls this before each sync of a segment, and counts no entry as synced if it fails. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      Objects.requireNonNull(folderSync).syncIfChanged();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      noteFailure(e);
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Those that have been applied. */
  List<Opening> openings() {
    return openings;
  }

  private void opened(Opening opening) {
    List<Opening> next = new ArrayList<>(openings);
    next.add(opening);
    if (next.size() > History.MOST_OPENINGS) {
      next.remove(1);
    }
    openings = next;
  }

  /**
   * The log's entries up to this one may never have been committed. Ratis keeps a segment that
   * reaches past a snapshot that it installs, and a snapshot that was found at the start may have
   * been installed.
   */
  long overruledIndex() {
    SingleFileSnapshotInfo loading = paused ? snapshots.getLatestSnapshot() : null;
    return loading == null ? loadedIndex : loading.getIndex();
  }

  /** Whether it is writing or loading a snapshot, and so applies nothing. */
  boolean isBusyWithSnapshot() {
    return snapshotting || paused;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    requireNext(entry.getIndex());
    Opening.of(entry).ifPresent(this::opened);
    Optional<byte[]> current = unwrap(entry);
    try {
      folder.committed(entry.getIndex());
      if (current.isPresent()) {
        delivery.apply(entry.getTerm(), entry.getIndex(), current.get());
      }
    } catch (IOException | RuntimeException e) {
      if (delivery.isStopped()) {
        return CompletableFuture.completedFuture(SKIPPED);
      }
      throw stopping(e);
    }
    purges.applied(entry.getStateMachineLogEntry().getLogData());
    entriesSinceSnapshot.incrementAndGet();
    bytesSinceSnapshot.addAndGet(entry.getStateMachineLogEntry().getLogData().size());
    reached(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(current.isPresent() ? Message.EMPTY : SKIPPED);
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    requireNext(index);
    reached(term, index);
  }

  /** Ratis keeps an applied index of its own. If that runs ahead, the state would lack entries. */
  private void requireNext(long index) {
    if (index > appliedIndex() + 1 && !delivery.isStopped()) {
      throw stopping(
          new IOException(
              "entry %d does not follow entry %d, the last in this member's state; start it again"
                  .formatted(index, appliedIndex())));
    }
  }

  private void reached(long term, long index) {
    super.notifyTermIndexUpdated(term, index);
    List<CompletableFuture<Boolean>> due;
    synchronized (readers) {
      Map<Long, CompletableFuture<Boolean>> reached = readers.headMap(index, true);
      due = List.copyOf(reached.values());
      reached.clear();
    }
    due.forEach(reader -> reader.complete(true));
  }

  long appliedIndex() {
    return Position.of(getLastAppliedTermIndex()).index();
  }

  CompletableFuture<Boolean> whenApplied(long index) {
    synchronized (readers) {
      return appliedIndex() >= index
          ? CompletableFuture.completedFuture(true)
          : readers.computeIfAbsent(index, _ -> new CompletableFuture<>());
    }
  }

  /** Large state waits for as many bytes of entries, so snapshots at most double the writes. */
  boolean wantsSnapshot() {
    return purges.wantsSnapshot()
        || entriesSinceSnapshot.get() >= tuning.snapshotEntries()
        || bytesSinceSnapshot.get() >= Math.max(tuning.snapshotBytes(), snapshotBytes);
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex at = getLastAppliedTermIndex();
    // Reset first, so that a snapshot that finds no room is not tried again at once.
    entriesSinceSnapshot.set(0);
    bytesSinceSnapshot.set(0);
    purges.snapshotTaken();
    snapshotting = true;
    try {
      snapshotBytes = snapshots.write(at, openings, delivery::takeSnapshot);
    } finally {
      snapshotting = false;
    }
    return at.getIndex();
  }

  @Override
  public void pause() {
    try {
      snapshots.beginInstall();
    } catch (IOException e) {
      throw stopping(e);
    }
    paused = true;
  }

  @Override
  public void reinitialize() {
    try {
      snapshots.endInstall();
      restore();
    } catch (IOException | RuntimeException e) {
      // Ratis never finishes a close during which this throws. The next start loads the snapshot.
      if (!delivery.isStopped()) {
        throw stopping(e);
      }
    }
    paused = false;
  }

  private void restore() throws IOException {
    SingleFileSnapshotInfo snapshot = snapshots.getLatestSnapshot();
    if (snapshot != null) {
      try (InputStream state = SnapshotStore.open(snapshot, saved -> openings = saved)) {
        delivery.restore(state);
      }
      entriesSinceSnapshot.set(0);
      bytesSinceSnapshot.set(0);
      loadedIndex = snapshot.getIndex();
      purges.restored();
      reached(snapshot.getTerm(), snapshot.getIndex());
    }
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  /** A leader opens its term with a configuration entry, and is ready when that is applied. */
  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto unused) {
    configurationTerm = term;
  }

  @Override
  public void notifyLeaderReady() {
    delivery.beginLeadership(configurationTerm);
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    wakeUpkeep.run();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    noteFailure(cause);
  }

  /** Returns the first error after which this member cannot go on. */
  @Nullable Throwable failure() {
    return failure;
  }

  private IllegalStateException stopping(Exception cause) {
    noteFailure(cause);
    return new IllegalStateException(cause);
  }

  private synchronized void noteFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
    wakeUpkeep.run();
  }
}
