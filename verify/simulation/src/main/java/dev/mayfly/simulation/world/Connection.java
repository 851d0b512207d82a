package dev.mayfly.simulation.world;

import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.ToWorker;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A worker's TCP connection: each direction delivers a prefix of what was sent, in order. */
public final class Connection {
  /** One direction. */
  public final class Pipe<M> {
    private Consumer<M> onMessage = _ -> {};
    private Runnable onClose = () -> {};
    private long lastArrivalMs;

    /** Names the process that reads this direction. */
    public void listen(Node reader, Consumer<M> received, Runnable closed) {
      onMessage = message -> reader.run(() -> received.accept(message));
      onClose = () -> reader.run(closed);
    }

    public void send(M message) {
      carry(() -> onMessage.accept(message));
    }

    /** The reader learns of it after everything that was sent. */
    public void close() {
      carry(() -> onClose.run());
    }

    private void carry(Runnable arrival) {
      long leavesAtMs = Math.max(world.nowMs(), cutUntilMs.getAsLong());
      lastArrivalMs = Math.max(lastArrivalMs, leavesAtMs + world.latencyMs());
      world.after(
          lastArrivalMs - world.nowMs(),
          () -> {
            if (!broken) {
              arrival.run();
            }
          });
    }
  }

  private final World world;
  private final LongSupplier cutUntilMs;
  private final Pipe<FromWorker> up = new Pipe<>();
  private final Pipe<ToWorker> down = new Pipe<>();
  private boolean broken;

  /** What is sent before {@code cutUntilMs} arrives after it, as TCP's retries would have it. */
  public Connection(World world, LongSupplier cutUntilMs) {
    this.world = world;
    this.cutUntilMs = cutUntilMs;
  }

  public Pipe<FromWorker> up() {
    return up;
  }

  public Pipe<ToWorker> down() {
    return down;
  }

  /** Nothing arrives any more, and neither end is told. */
  public void silence() {
    broken = true;
  }

  /** Nothing arrives any more, and both ends are told. */
  public void reset() {
    silence();
    world.after(world.latencyMs(), () -> up.onClose.run());
    world.after(world.latencyMs(), () -> down.onClose.run());
  }
}
