package dev.mayfly.scheduler.server.http;

import dev.mayfly.http.BodySink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;

/** Collects a body of a known length, within a deadline. Owned by its network thread. */
final class Body implements BodySink {
  private static final Duration DEADLINE = Duration.ofMinutes(1);

  private final long started = System.nanoTime();
  private final ByteBuffer bytes;
  private final Consumer<byte[]> complete;
  private final Runnable aborted;

  /** Exactly one of the two callbacks is called. */
  Body(int length, Consumer<byte[]> complete, Runnable aborted) {
    this.bytes = ByteBuffer.allocate(length);
    this.complete = complete;
    this.aborted = aborted;
  }

  /** For a request that is answered without it. */
  static Body ignored() {
    return new Body(0, _ -> {}, () -> {});
  }

  @Override
  public void write(ByteBuffer part) throws IOException {
    if (System.nanoTime() - started > DEADLINE.toNanos()) {
      throw new IOException("a request's body took over " + DEADLINE.toSeconds() + " s");
    }
    // Only an ignored body is longer than its buffer.
    bytes.put(part.slice(part.position(), Math.min(part.remaining(), bytes.remaining())));
    part.position(part.limit());
  }

  @Override
  public void finish() {
    complete.accept(bytes.array());
  }

  @Override
  public void abort() {
    aborted.run();
  }
}
