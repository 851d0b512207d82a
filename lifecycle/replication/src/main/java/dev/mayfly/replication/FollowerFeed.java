package dev.mayfly.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's threads for one follower. One sends whatever the follower lacks, a batch at a time.
 * Unlike Ratis's own, it believes a follower whose log has gone backwards. The other sends
 * heartbeats on a second connection, so that a large entry or a slow disk causes no election.
 */
final class FollowerFeed extends LogAppenderBase {
  private static final Logger FEED_LOG = LoggerFactory.getLogger(FollowerFeed.class);
  private static final Duration PULSE = Duration.ofMillis(100);
  private static final Duration RETRY = Duration.ofMillis(50);
  private static final int BATCH_BYTES = 4 << 20;

  private final Semaphore signals = new Semaphore(0);
  private final PeerTransport transport;
  private final PeerLink entryLink;
  private final PeerLink pulseLink;
  private final Acknowledgements acknowledgements;

  /** The next entry to send. Ratis's own figure is lost whenever an acknowledgement is dropped. */
  private long next;

  /** The round in which the follower was last sent entries. */
  private long askedIn;

  private record Answer(AppendEntriesReplyProto reply, long mark) {}

  FollowerFeed(
      RaftServer.Division server,
      Acknowledgements acknowledgements,
      FollowerInfo follower,
      PeerTransport transport) {
    super(server, acknowledgements.leader, follower);
    this.acknowledgements = acknowledgements;
    next = follower.getNextIndex();
    acknowledgements.add(follower, signals::release);
    this.transport = transport;
    entryLink = transport.link(follower.getId().toString());
    pulseLink = transport.link(follower.getId().toString());
  }

  /** Returns the index up to which the follower has the leader's log, if it accepts this. */
  static long lastIndexOf(AppendEntriesRequestProto request) {
    long previous = request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1;
    return previous + request.getEntriesCount();
  }

  @Override
  public void run() throws InterruptedException {
    Thread.ofPlatform().name("log-pulse").daemon().start(this::pulse);
    boolean reachable = true;
    while (isRunning()) {
      try {
        sendNext();
        if (!reachable) {
          FEED_LOG.info("{} is taking entries again", getFollowerId());
        }
        reachable = true;
        awaitEntries();
      } catch (IOException | RuntimeException e) {
        // Ratis throws unchecked exceptions when the term ends or the log is purged under a read.
        if (reachable && isRunning()) {
          FEED_LOG.warn("Cannot send entries to {}: {}", getFollowerId(), e.toString());
        }
        reachable = false;
        Thread.sleep(RETRY);
      }
    }
  }

  /** Ratis's own signal is lost if it comes just before the wait, which would stall a commit. */
  @Override
  public void notifyLogAppender() {
    signals.release();
  }

  /** Returns after a pulse at the latest, so that followers learn what has been committed. */
  private void awaitEntries() throws InterruptedException {
    signals.drainPermits();
    while (next >= getRaftLog().getNextIndex()
        && askedIn == acknowledgements.round()
        && signals.tryAcquire(PULSE.toMillis(), TimeUnit.MILLISECONDS)) {
      signals.drainPermits();
    }
  }

  private void sendNext() throws IOException {
    long round = acknowledgements.round();
    if (round != askedIn) {
      entryLink.hangUp();
    }
    askedIn = round;
    LogMachine machine = (LogMachine) getServer().getStateMachine();
    long overruled = machine.overruledIndex();
    TermIndex previous = next - 1 > overruled ? getPrevious(next) : snapshotEndingAt(next - 1);
    if (previous == null && (next > 0 || overruled >= 0 || getRaftLog().getStartIndex() != 0)) {
      sendSnapshot(Objects.requireNonNull(machine.getLatestSnapshot()));
      return;
    }
    AppendEntriesRequestProto request = request(batchFrom(next), previous);
    Answer answer = send(entryLink, request, PeerLink.SLOW);
    AppendEntriesReplyProto reply = answer.reply();
    if (reply.getResult() == AppendResult.SUCCESS) {
      getLeaderState().onFollowerCommitIndex(getFollower(), reply.getFollowerCommit());
      next = lastIndexOf(request) + 1;
      acknowledgements.count(getFollower(), lastIndexOf(request), answer.mark(), askedIn);
    } else {
      if (reply.getNextIndex() <= getFollower().getMatchIndex()) {
        FEED_LOG.warn(
            "{} has lost its entries from {} on; sending them again",
            getFollowerId(),
            reply.getNextIndex());
        Acknowledgements.forget(getFollower());
      }
      next = reply.getNextIndex();
    }
  }

  private @Nullable TermIndex snapshotEndingAt(long index) {
    SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
    return snapshot != null && snapshot.getIndex() == index ? snapshot.getTermIndex() : null;
  }

  private List<LogEntryProto> batchFrom(long first) throws IOException {
    List<LogEntryProto> batch = new ArrayList<>();
    long end = getRaftLog().getNextIndex();
    long bytes = 0;
    for (long index = first; index < end && bytes < BATCH_BYTES; index++) {
      LogEntryProto entry = getRaftLog().get(index);
      if (entry == null) {
        throw new IOException("entry " + index + " has just been purged");
      }
      batch.add(entry);
      bytes += entry.getSerializedSize();
    }
    return batch;
  }

  private void sendSnapshot(SnapshotInfo snapshot) throws IOException {
    FEED_LOG.info("Sending {} the snapshot at entry {}", getFollowerId(), snapshot.getIndex());
    for (InstallSnapshotRequestProto chunk :
        newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
      transport.checkNotGivenWay(chunk.getLeaderTerm());
      InstallSnapshotReplyProto reply =
          InstallSnapshotReplyProto.parseFrom(
              entryLink.call(PeerCall.SNAPSHOT, chunk.toByteArray(), PeerLink.SLOW));
      if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
        break;
      }
      if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
        onFollowerTerm(reply.getTerm());
        throw new IOException("it refused the snapshot: " + reply.getResult());
      }
    }
    next = snapshot.getIndex() + 1;
  }

  private void pulse() {
    while (isRunning()) {
      try {
        send(pulseLink, request(List.of(), null), PeerLink.QUICK);
      } catch (IOException | RuntimeException e) {
        FEED_LOG.debug("No heartbeat to {}", getFollowerId(), e);
        // A connection that was cut silently would hold the entries up for its whole limit.
        entryLink.hangUp();
      }
      LockSupport.parkNanos(PULSE.toNanos());
    }
  }

  /** Call it after reading the entries: it throws if this member's term has changed. */
  private AppendEntriesRequestProto request(
      List<LogEntryProto> entries, @Nullable TermIndex previous) {
    AppendEntriesRequestProto request =
        getLeaderState()
            .newAppendEntriesRequestProto(
                getFollower(), entries, previous, CallId.getAndIncrement());
    // With no previous entry, Ratis's follower would commit one entry more than it has matched.
    return request.toBuilder()
        .setLeaderCommit(Math.min(request.getLeaderCommit(), lastIndexOf(request)))
        .build();
  }

  private Answer send(PeerLink link, AppendEntriesRequestProto request, Duration limit)
      throws IOException {
    transport.checkNotGivenWay(request.getLeaderTerm());
    getFollower().updateLastRpcSendTime(request.getEntriesCount() == 0);
    StartMark.Reply marked =
        StartMark.Reply.decode(link.call(PeerCall.APPEND, request.toByteArray(), limit));
    AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(marked.body());
    if (reply.getResult() == AppendResult.NOT_LEADER) {
      onFollowerTerm(reply.getTerm());
      throw new IOException("it has moved on to term " + reply.getTerm());
    }
    getFollower().updateLastRpcResponseTime();
    transport.noteFollowed(getFollowerId().toString());
    return new Answer(reply, marked.mark());
  }

  /**
   * Does not wait for the threads, which can send nothing once their links are closed. Ratis waits
   * up to 5 s for this future while it holds a lock that they may need in order to end.
   */
  @Override
  public CompletableFuture<LifeCycle.State> stopAsync() {
    entryLink.close();
    pulseLink.close();
    return CompletableFuture.completedFuture(super.stopAsync().getNow(LifeCycle.State.CLOSING));
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
