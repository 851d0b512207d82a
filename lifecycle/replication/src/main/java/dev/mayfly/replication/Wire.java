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
    T run() throws IOException;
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
    long start = System.nanoTime();
    Future<?> deadline =
        DEADLINES.schedule(() -> close(socket), limit.toNanos(), TimeUnit.NANOSECONDS);
    try {
      return exchange.run();
    } catch (IOException e) {
      boolean late = System.nanoTime() - start >= limit.toNanos();
      throw late ? new IOException("no answer in " + limit.toMillis() + " ms", e) : e;
    } finally {
      deadline.cancel(false);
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
    out.writeByte(kind);
    out.writeInt(body.length);
    out.write(body);
    out.flush();
  }

  /** Makes the other side's {@link #receive} throw. */
  void sendFailure(String cause) throws IOException {
    send(FAILURE, cause.getBytes(StandardCharsets.UTF_8));
  }

  Frame receive(int maxBytes) throws IOException {
    int kind = in.read();
    if (kind < 0) {
      throw new IOException("the connection was closed");
    }
    int length = in.readInt();
    if (length < 0 || length > maxBytes) {
      throw new IOException("the other side is not a log member with the same TLS setting");
    }
    byte[] body = new byte[length];
    in.readFully(body);
    if (kind == FAILURE) {
      throw new IOException(new String(body, StandardCharsets.UTF_8));
    }
    return new Frame(kind, body);
  }
}
