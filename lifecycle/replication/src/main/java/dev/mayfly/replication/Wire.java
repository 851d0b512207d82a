package dev.mayfly.replication;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection between members, carrying frames of a length and bytes. Used by one thread. */
final class Wire {
  static final int MAX_FRAME_BYTES = ReplicatedLog.MAX_ENTRY_BYTES + (8 << 20);

  private static final Logger LOG = LoggerFactory.getLogger(Wire.class);
  private static final int FAILURE = 255;

  /**
   * An empty frame that says that a request is still arriving. Its sender sees only its buffers.
   */
  private static final int ARRIVING = 254;

  private static final Duration ARRIVING_EVERY = Duration.ofMillis(250);
  private static final int PIECE_BYTES = 1 << 16;
  private static final ScheduledThreadPoolExecutor DEADLINES =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("log-deadlines").daemon().factory());

  static {
    DEADLINES.setRemoveOnCancelPolicy(true);
  }

  /** A request's {@link PeerCall}, or zero, and the body. */
  record Frame(int kind, byte[] body) {}

  /** Work on a socket. */
  interface Exchange<T> {
    /** {@code moved} starts its time limit again. */
    T run(Runnable moved) throws IOException;
  }

  private final DataInputStream in;
  private final DataOutputStream out;

  Wire(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
  }

  /** Closes the socket when time is up: unlike a read timeout, that ends a stuck write too. */
  static <T> T within(Duration limit, Socket socket, Exchange<T> exchange) throws IOException {
    try (Deadline deadline = new Deadline(limit, socket)) {
      try {
        return exchange.run(deadline::restart);
      } catch (IOException e) {
        throw deadline.passed ? new IOException("no answer in " + limit.toMillis() + " ms", e) : e;
      }
    }
  }

  private static final class Deadline implements AutoCloseable {
    private final Duration limit;
    private final Socket socket;
    private Future<?> timer;
    private volatile boolean passed;

    Deadline(Duration limit, Socket socket) {
      this.limit = limit;
      this.socket = socket;
      timer = schedule();
    }

    private Future<?> schedule() {
      return DEADLINES.schedule(this::pass, limit.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void pass() {
      passed = true;
      Wire.close(socket);
    }

    void restart() {
      close();
      timer = schedule();
    }

    @Override
    public void close() {
      timer.cancel(false);
    }
  }

  static void close(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Could not close {}", socket, e);
    }
  }

  void send(int kind, byte[] body) throws IOException {
    send(kind, body, () -> {});
  }

  private void send(int kind, byte[] body, Runnable moved) throws IOException {
    out.writeByte(kind);
    out.writeInt(body.length);
    for (int at = 0; at < body.length; at += PIECE_BYTES) {
      if (at > 0) {
        moved.run();
      }
      out.write(body, at, Math.min(PIECE_BYTES, body.length - at));
    }
    out.flush();
  }

  /** Sends a request and returns its answer. It calls {@code moved} as a long request advances. */
  byte[] call(PeerCall call, byte[] request, Runnable moved) throws IOException {
    send(call.ordinal(), request, moved);
    while (true) {
      Frame frame = receive(MAX_FRAME_BYTES);
      if (frame.kind() != ARRIVING) {
        return frame.body();
      }
      moved.run();
    }
  }

  /** The other side is running, and has said why it does not answer. */
  static final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    RefusedException(String cause) {
      super(cause);
    }
  }

  /** Makes the other side's {@link #receive} throw. */
  void sendFailure(String cause) throws IOException {
    send(FAILURE, cause.getBytes(StandardCharsets.UTF_8));
  }

  /** Receives what the other side's {@link #call} sends, and tells it while that takes long. */
  Frame receiveRequest() throws IOException {
    return receive(MAX_FRAME_BYTES, true);
  }

  Frame receive(int maxBytes) throws IOException {
    return receive(maxBytes, false);
  }

  private Frame receive(int maxBytes, boolean tells) throws IOException {
    int kind = in.read();
    if (kind < 0) {
      throw new IOException("the connection was closed");
    }
    int length = in.readInt();
    if (length < 0 || length > maxBytes) {
      throw new IOException("the other side is not a log member with the same TLS setting");
    }
    byte[] body = new byte[length];
    long toldAt = System.nanoTime();
    for (int at = 0; at < length; at += PIECE_BYTES) {
      if (tells && at > 0 && System.nanoTime() - toldAt >= ARRIVING_EVERY.toNanos()) {
        toldAt = System.nanoTime();
        send(ARRIVING, new byte[0]);
      }
      in.readFully(body, at, Math.min(PIECE_BYTES, length - at));
    }
    if (kind == FAILURE) {
      throw new RefusedException(new String(body, StandardCharsets.UTF_8));
    }
    return new Frame(kind, body);
  }
}
