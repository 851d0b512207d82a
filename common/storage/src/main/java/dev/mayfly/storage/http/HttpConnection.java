package dev.mayfly.storage.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A socket that carries HTTP/1.1 requests one after another, for one thread at a time. */
public final class HttpConnection {
  private static final Watchdog WATCHDOG = new Watchdog();

  /** A request this small fits the socket's buffer, so writing it can't block. */
  private static final int SMALL_BYTES = 8 << 10;

  private static final int SLICE_BYTES = 128 << 10;
  private static final int MAX_LINE_BYTES = 16 << 10;

  /** Beneath any TLS, whose own close would wait for a blocked write. */
  private final Socket socket;

  private final Input in;
  private final OutputStream out;
  private final Runnable release;
  private final Endpoint endpoint;

  /** The read or write that is under way, if any. */
  private volatile @Nullable Wait blocked;

  private volatile boolean stalled;
  private int readTimeoutMillis;

  /** Told of silence, while a request is under way at one of several endpoints. */
  private volatile @Nullable Liveness liveness;

  /** One call that may block. Only the watchdog changes it. */
  private static final class Wait {
    final long beganNanos = System.nanoTime();
    final long limitNanos;
    long suspectAfterNanos = Liveness.SUSPECT_NANOS;

    final @Nullable Alarm alarm;

    Wait(long limitNanos, @Nullable Alarm alarm) {
      this.limitNanos = limitNanos;
      this.alarm = alarm;
    }
  }

  /** What to do, without blocking, at each look that finds that no byte has left for so long. */
  public record Alarm(long afterMillis, Runnable action) {}

  /** Written by the pool, under its lock. */
  long idleSinceNanos;

  HttpConnection(Endpoint endpoint, Socket socket, Line line) {
    this.endpoint = endpoint;
    this.socket = socket;
    this.in = new Input(new Watched(line.in()));
    this.out = line.out();
    this.release = line.release();
  }

  /** The machine that it leads to. */
  public InetSocketAddress address() {
    return (InetSocketAddress) socket.getRemoteSocketAddress();
  }

  /** Has the endpoint checked whenever the request that follows falls silent. */
  public void guardBy(Liveness guard) {
    liveness = guard;
    endpoint.guarded.add(this);
    WATCHDOG.watch(this);
  }

  /** The request is over. */
  void unguard() {
    liveness = null;
    endpoint.guarded.remove(this);
    WATCHDOG.forget(this);
  }

  /**
   * Sends a request, and counts a large body as it leaves.
   *
   * @return how many milliseconds the last {@link SlowTransfers#MOST_HIDDEN_BYTES} took to leave
   */
  public long send(
      String head,
      byte[] body,
      int length,
      int stallMillis,
      AtomicLong sentBytes,
      @Nullable Alarm alarm)
      throws IOException {
    byte[] headBytes = head.getBytes(ISO_8859_1);
    if (length <= SMALL_BYTES) {
      byte[] whole = Arrays.copyOf(headBytes, headBytes.length + length);
      System.arraycopy(body, 0, whole, headBytes.length, length);
      out.write(whole);
      return 0;
    }
    long lastBeganNanos = System.nanoTime();
    WATCHDOG.watch(this);
    try {
      out.write(headBytes);
      for (int sent = 0, slice; sent < length; sent += slice) {
        slice = Math.min(SLICE_BYTES, length - sent);
        Wait wait =
            new Wait(
                Math.max(stallMillis, SlowTransfers.blockedMillis(socket.getSendBufferSize()))
                    * 1_000_000L,
                alarm);
        blocked = wait;
        if (length - sent >= SlowTransfers.MOST_HIDDEN_BYTES) {
          lastBeganNanos = wait.beganNanos;
        }
        out.write(body, sent, slice);
        sentBytes.addAndGet(slice);
      }
      return (System.nanoTime() - lastBeganNanos) / 1_000_000;
    } catch (IOException e) {
      throw stalled ? new SocketTimeoutException("Write timed out") : e;
    } finally {
      blocked = null;
      if (liveness == null) {
        WATCHDOG.forget(this);
      }
    }
  }

  /** For the watchdog. A long silence is reported less and less often. */
  void checkProgress() {
    Wait wait = blocked;
    Liveness guard = liveness;
    long waited = wait == null ? 0 : System.nanoTime() - wait.beganNanos;
    if (wait != null && waited > wait.limitNanos) {
      closeAsStalled();
    } else if (wait != null && guard != null && waited > wait.suspectAfterNanos) {
      wait.suspectAfterNanos *= 4;
      guard.suspect(endpoint);
    } else if (wait != null
        && wait.alarm != null
        && waited / 1_000_000 > wait.alarm.afterMillis()) {
      wait.alarm.action().run();
    }
  }

  /** Ends the read or write that is under way, or the next one, as if it had timed out. */
  void closeAsStalled() {
    stalled = true;
    close();
  }

  public void setReadTimeout(long millis) throws IOException {
    if (stalled) {
      throw timedOut();
    }
    readTimeoutMillis = (int) Math.min(millis, Integer.MAX_VALUE);
    socket.setSoTimeout(readTimeoutMillis);
  }

  /** Waits for the next byte or the end, and returns false if neither came in time. */
  public boolean awaitByte(long millis) throws IOException {
    int usual = readTimeoutMillis;
    setReadTimeout(Math.min(millis, usual));
    try {
      in.await();
      return true;
    } catch (SocketTimeoutException late) {
      return false;
    } finally {
      setReadTimeout(usual);
    }
  }

  int read(byte[] bytes, int offset, int length) throws IOException {
    return in.read(bytes, offset, length);
  }

  String readLine() throws IOException {
    StringBuilder line = new StringBuilder(64);
    for (int b = in.read(); b != '\n'; b = in.read()) {
      if (b < 0) {
        throw new EOFException("the connection was closed");
      } else if (line.length() > MAX_LINE_BYTES) {
        throw new IOException("the reply is not HTTP");
      } else if (b != '\r') {
        line.append((char) b);
      }
    }
    return line.toString();
  }

  public void close() {
    unguard();
    try {
      socket.close();
    } catch (IOException ignored) {
      // The descriptor is released either way.
    }
    release.run();
  }

  private static SocketTimeoutException timedOut() {
    return new SocketTimeoutException("The server has stopped answering");
  }

  /** Shows the watchdog when the socket is awaited, and the endpoint when it is heard from. */
  private final class Watched extends FilterInputStream {
    Watched(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      blocked = new Wait(Long.MAX_VALUE, null);
      try {
        int count = super.read(bytes, offset, length);
        endpoint.heard();
        return count;
      } catch (IOException e) {
        throw stalled ? timedOut() : e;
      } finally {
        blocked = null;
      }
    }
  }

  /** Can wait for a byte without taking it. */
  private static final class Input extends BufferedInputStream {
    Input(InputStream in) {
      super(in);
    }

    void await() throws IOException {
      if (read() >= 0) {
        pos--;
      }
    }
  }
}
