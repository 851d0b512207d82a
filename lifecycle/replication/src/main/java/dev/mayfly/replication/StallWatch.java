package dev.mayfly.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader that is stuck give way. Heartbeats need no disk and none of Ratis's other threads,
 * so they would keep the followers from standing. The watch takes no lock and touches no disk.
 */
final class StallWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StallWatch.class);
  private static final Duration STEP = Duration.ofMillis(100);
  private static final int PATIENCE_TIMEOUTS = 8;
  private static final int SNAPSHOT_FACTOR = 10;

  private final LogThreads.Loop watch = new LogThreads.Loop();
  private final LocalRaft raft;
  private final PeerTransport transport;
  private final Appends appends;
  private final Delivery delivery;
  private final Fitness fitness;
  private final Path probe;
  private final boolean alone;

  /** Time is counted in steps, so that a pause of the whole process is no stall. */
  private final long patience;

  private volatile long step;
  private volatile long probingSince = Long.MAX_VALUE;
  private List<Long> progress = List.of();
  private long moves;
  private long progressedAt;
  private long restsUntil;
  private long mustApply = -1;

  StallWatch(
      LogSettings settings,
      LocalRaft raft,
      PeerTransport transport,
      Appends appends,
      Delivery delivery,
      Fitness fitness) {
    this.transport = transport;
    this.raft = raft;
    this.appends = appends;
    this.delivery = delivery;
    this.fitness = fitness;
    probe = LogFolder.probe(settings);
    alone = settings.members().size() == 1;
    patience = settings.tuning().electionTimeout().multipliedBy(PATIENCE_TIMEOUTS).dividedBy(STEP);
  }

  void start() {
    watch.start("log-stalls", STEP, this::look);
  }

  /** Syncs one byte. One thread must call it over and over, or a hung disk goes unnoticed. */
  void probeDisk() {
    probingSince = step;
    try (FileChannel file = FileChannel.open(probe, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(1));
      file.force(false);
    } catch (IOException e) {
      // A disk that answers with errors stops the member at its next real write.
      LOG.debug("Could not probe the disk", e);
    } finally {
      probingSince = Long.MAX_VALUE;
    }
  }

  private void look() {
    long now = step + 1;
    step = now;
    long term = raft.term();
    boolean leads = !alone && raft.leads(term) && fitness.gaveWayIn < term;
    List<Long> reached = raft.progress();
    // A long entry may take a slow link longer than this patience. That excuses no failure to
    // apply.
    long moved = transport.moves();
    boolean sending = moved != moves && raft.machine().appliedIndex() >= raft.commitIndex();
    moves = moved;
    if (!leads
        || sending
        || !reached.equals(progress)
        || (delivery.leadingTerm() == term && !appends.anyOpen())) {
      progress = reached;
      progressedAt = now;
    }
    boolean stuck =
        now - progressedAt > patience * (raft.machine().isBusyWithSnapshot() ? SNAPSHOT_FACTOR : 1);
    if (stuck) {
      restsUntil = now + patience;
      mustApply = raft.commitIndex();
    }
    String problem = problem(now);
    fitness.problem = problem;
    if (leads && problem != null) {
      fitness.gaveWayIn = term;
      appends.abandon(term);
      // Printing may need the same disk.
      Thread.ofPlatform()
          .daemon()
          .start(() -> LOG.warn("Giving way in term {}: {}", term, problem));
    }
  }

  private @Nullable String problem(long now) {
    long silent = now - Math.min(now, probingSince);
    if (silent > patience) {
      return "its disk has not answered for " + STEP.multipliedBy(silent).toSeconds() + " s";
    }
    return now < restsUntil || raft.machine().appliedIndex() < mustApply
        ? "it gave way as leader, since it could not commit or apply its log"
        : null;
  }

  @Override
  public void close() {
    watch.close();
  }
}
