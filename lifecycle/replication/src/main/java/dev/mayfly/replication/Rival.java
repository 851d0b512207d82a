package dev.mayfly.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Keeps asking another member for its {@link Standing}, and times the answers. Thread-safe. */
final class Rival implements AutoCloseable {
  /** A member of an earlier release refuses the question, and each try costs a handshake. */
  private static final Duration AFTER_A_REFUSAL = Duration.ofSeconds(5);

  /**
   * @param caughtUp whether it had all that this member had committed when it was asked
   */
  record Heard(Standing standing, long tripMs, boolean caughtUp) {}

  final String name;
  private final LocalRaft raft;
  private final PeerLink link;
  private final LogThreads.Loop asking = new LogThreads.Loop();
  private volatile @Nullable Heard heard;

  Rival(String name, LocalRaft raft, PeerLink link) {
    this.name = name;
    this.raft = raft;
    this.link = link;
  }

  void start(Duration pause) {
    asking.start("log-rival", pause, this::ask);
  }

  private void ask() {
    try {
      heard = call();
    } catch (IOException e) {
      heard = null;
      if (e instanceof Wire.RefusedException) {
        LockSupport.parkNanos(AFTER_A_REFUSAL.toNanos());
      }
    }
  }

  private synchronized Heard call() throws IOException {
    long committed = raft.commitIndex();
    link.open();
    long began = System.nanoTime();
    Standing standing =
        Standing.decode(link.call(PeerCall.STANDING, new byte[Standing.BYTES], PeerLink.QUICK));
    long tripMs = Duration.ofNanos(System.nanoTime() - began).toMillis();
    return new Heard(standing, tripMs, standing.lastIndex() >= committed);
  }

  /** Its last answer, unless a later question has failed. */
  Optional<Heard> heard() {
    return Optional.ofNullable(heard);
  }

  /**
   * Asks it to stand for election once it has this entry. That goes over the open connection, since
   * a slow link might not carry a handshake in time.
   */
  synchronized void offerTheLead(Position last) throws IOException {
    var _ = link.call(PeerCall.TAKE_OVER, last.encode(), PeerLink.QUICK.multipliedBy(2));
  }

  @Override
  public void close() {
    asking.close();
    link.close();
  }
}
