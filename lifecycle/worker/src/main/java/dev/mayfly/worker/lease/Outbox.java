package dev.mayfly.worker.lease;

import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.FromWorker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * A lease's messages that await an answer: at most a periodic checkpoint and a closing message.
 * Only the first is sent, with the time that the worker has left at that moment.
 */
final class Outbox {
  private enum Gate {
    OPEN,
    /** A backup runs, which a periodic checkpoint would end. */
    PAUSED,
    /** It is paused, and keeps back a checkpoint that was under way when the pause began. */
    WITHHOLDING
  }

  private final LeaderLink link;
  private final Deque<FromWorker> messages = new ArrayDeque<>(2);
  private Gate gate;

  Outbox(LeaderLink link, boolean paused) {
    this.link = link;
    gate = paused ? Gate.PAUSED : Gate.OPEN;
  }

  boolean isPaused() {
    return gate != Gate.OPEN;
  }

  void pause() {
    gate = gate == Gate.OPEN ? Gate.PAUSED : gate;
  }

  void open(Duration timeLeft) {
    boolean unsent = gate == Gate.WITHHOLDING;
    gate = Gate.OPEN;
    if (unsent) {
      send(timeLeft);
    }
  }

  /** A message that ends the lease is not kept back, and neither is the checkpoint before it. */
  void add(FromWorker message, Duration timeLeft) {
    boolean unsent = gate == Gate.WITHHOLDING || messages.isEmpty();
    messages.add(message);
    if (isPaused()) {
      boolean periodic =
          message.hasCommit() && message.getCommit().getKind() == Commit.Kind.PERIODIC;
      gate = periodic ? Gate.WITHHOLDING : Gate.PAUSED;
    }
    if (unsent) {
      send(timeLeft);
    }
  }

  /** Takes the answer to a checkpoint, and returns its kind unless that answer is an old one. */
  Optional<Commit.Kind> answered(CheckpointId id, Duration timeLeft) {
    FromWorker sent = messages.peek();
    if (sent == null || !sent.hasCommit() || !sent.getCommit().getCheckpoint().getId().equals(id)) {
      return Optional.empty();
    }
    messages.remove();
    send(timeLeft);
    return Optional.of(sent.getCommit().getKind());
  }

  /** Sends the first message, if there is one that may go, for the first time or again. */
  void send(Duration timeLeft) {
    FromWorker first = messages.peek();
    if (first == null || gate == Gate.WITHHOLDING) {
      return;
    }
    FromWorker.Builder message = FromWorker.newBuilder();
    if (first.hasCommit()) {
      message.setCommit(first.getCommit().toBuilder().setTimeLeftMs(timeLeft.toMillis()));
    } else {
      message.setFailure(first.getFailure().toBuilder().setTimeLeftMs(timeLeft.toMillis()));
    }
    link.send(message.build());
  }
}
