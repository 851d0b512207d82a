package dev.mayfly.worker.lease;

import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Writing;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Holds one attempt's large writes back until the leader gives it a turn at the store. Only the
 * leader sees all the writers, and a small store breaks down if they all come at once.
 */
final class WriteTurn {
  /** An attempt that writes without a pause lets others in after this many. */
  private static final int WRITES_IN_A_TURN = 4;

  /** A store with room gives a turn far sooner, even across a change of leader. */
  private static final Duration LONG_WAIT = Duration.ofSeconds(2);

  private final long token;
  private final LeaderLink link;
  private final Consumer<Action> actions;

  private Writing.State state = Writing.State.DONE;
  private boolean hurried;
  private int queued;
  private int started;
  private int ended;
  private long bytes;
  private long unsentBytes;
  private long bufferedBytes;
  private double bytesPerSecond;
  private Duration enteredAt = Duration.ZERO;
  private Duration waited = Duration.ZERO;

  WriteTurn(Grant grant, LeaderLink link, Consumer<Action> actions) {
    token = grant.getLease().getToken();
    bytesPerSecond = CheckpointPacer.expectedBytesPerSecond(grant);
    this.link = link;
    this.actions = actions;
  }

  /** How long what is buffered or queued should take to write, once it has its turn. */
  Duration backlog() {
    return DurationMath.ofSeconds((double) (bufferedBytes + unsentBytes) / bytesPerSecond);
  }

  /** Whether a full store has kept the attempt waiting. */
  boolean wasHeldUp() {
    return waited.compareTo(LONG_WAIT) >= 0;
  }

  void buffered(long size) {
    bufferedBytes = size;
  }

  void queued(long size, Duration now) {
    unsentBytes += size;
    queued++;
    advance(now);
  }

  void granted(Duration now) {
    if (state == Writing.State.WAITS) {
      begin(now);
    }
  }

  /** From now on it waits for nobody, since its worker's life is ending. */
  void hurry(Duration now) {
    hurried = true;
    advance(now);
  }

  void ended(long written, Duration now) {
    ended++;
    bytes += written;
    unsentBytes -= written;
    advance(now);
  }

  /** Tells a leader that may not know it where the turn stands. */
  void resend() {
    send(Writing.newBuilder());
  }

  private void advance(Duration now) {
    if (state == Writing.State.WRITES) {
      for (; queued > 0 && started < WRITES_IN_A_TURN; queued--, started++) {
        actions.accept(new Action.Write(token));
      }
      if (ended == started) {
        state = Writing.State.DONE;
        long micros = Math.max(1, now.minus(enteredAt).toNanos() / 1000);
        bytesPerSecond = bytes > 0 ? 1e6 * (double) bytes / (double) micros : bytesPerSecond;
        send(Writing.newBuilder().setBytes(bytes).setMicros(micros));
      }
    }
    if (queued > 0 && state != Writing.State.WRITES && hurried) {
      begin(now);
      resend();
    } else if (queued > 0 && state == Writing.State.DONE) {
      state = Writing.State.WAITS;
      enteredAt = now;
      resend();
    }
  }

  private void begin(Duration now) {
    if (state == Writing.State.WAITS) {
      waited = waited.plus(now.minus(enteredAt));
    }
    state = Writing.State.WRITES;
    started = 0;
    ended = 0;
    bytes = 0;
    enteredAt = now;
    advance(now);
  }

  private void send(Writing.Builder writing) {
    link.send(FromWorker.newBuilder().setWriting(writing.setToken(token).setState(state)).build());
  }
}
