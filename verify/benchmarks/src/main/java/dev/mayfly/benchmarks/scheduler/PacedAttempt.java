package dev.mayfly.benchmarks.scheduler;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.Usage;
import dev.mayfly.worker.lease.LeaseKeeper;
import dev.mayfly.worker.lease.Saved;
import java.time.Duration;

/** A simulated attempt whose position follows the clock. Its state counts the positions covered. */
final class PacedAttempt {
  /** What a real worker needs to fetch and restore a checkpoint, so that a yield is not free. */
  private static final Duration RESTORE = Duration.ofMillis(100);

  private final LeaseKeeper keeper;
  private final Tally tally;
  private final Grant grant;
  private final long token;
  private final long from;
  private final Duration restore;
  private final Duration firstStepAt;
  private boolean stopped;

  PacedAttempt(LeaseKeeper keeper, Tally tally, Grant grant, Duration now) {
    this.keeper = keeper;
    this.tally = tally;
    this.grant = grant;
    token = grant.getLease().getToken();
    from = grant.hasHead() ? grant.getHead().getPosition() : grant.getStart();
    restore = grant.hasHead() ? RESTORE : Duration.ZERO;
    firstStepAt = now.plus(restore);
  }

  Duration length() {
    return tally.step.multipliedBy(grant.getEnd() - from).plus(restore);
  }

  private long position(Duration now) {
    return Math.clamp(
        from + now.minus(firstStepAt).toNanos() / tally.step.toNanos(), from, grant.getEnd());
  }

  void report(Duration now) {
    keeper.progressed(token, Heartbeat.Phase.RUNNING, position(now), position(now) - from);
  }

  void save(Saved.Sequel sequel, Duration now) {
    if (stopped) {
      return;
    }
    long position = sequel == Saved.Sequel.FINISHES ? grant.getEnd() : position(now);
    long before =
        grant.hasHead() ? Long.parseLong(grant.getHead().getState().getInline().toStringUtf8()) : 0;
    long covered = before + position - from;
    if (sequel == Saved.Sequel.FINISHES) {
      tally.covered(grant, covered);
    }
    Checkpoint checkpoint =
        Checkpoint.newBuilder()
            .setPosition(position)
            .setState(Blob.newBuilder().setInline(ByteString.copyFromUtf8(Long.toString(covered))))
            .build();
    keeper.saved(
        token, new Saved(sequel, checkpoint, Usage.getDefaultInstance(), Duration.ZERO, 0, 0), now);
    stopped = sequel != Saved.Sequel.CONTINUES;
    if (stopped) {
      keeper.stopped(token, now);
    }
  }
}
