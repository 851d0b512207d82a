package dev.mayfly.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** A socket that carries HTTP/1.1 requests one after another, for one thread at a time. */
final class HttpConnection {
  private static final WriteWatchdog WATCHDOG = new WriteWatchdog();

  /** A request this small fits the socket's buffer, so writing it can't block. */
  private static final int SMALL_BYTES = 8 << 10;

  private static final int SLICE_BYTES = 128 << 10;
  private static final int MAX_LINE_BYTES = 16 << 10;

  /** Beneath any TLS, whose own close would wait for a blocked write. */
  private final Socket socket;

  private final Input in;
  private final OutputStream out;
  private volatile long writeDeadlineNanos;
  private volatile boolean writeStalled;

  /** Written by the pool, under its lock. */
  long idleSinceNanos;

  HttpConnection(Socket socket, Socket layered) throws IOException {
    this.socket = socket;
    this.in = new Input(layered.getInputStream());
    this.out = layered.getOutputStream();
  }

  /** Sends a request, and counts a large body as it leaves. */
  void send(String head, byte[] body, int length, int stallMillis, AtomicLong sentBytes)
      throws IOException {
    byte[] headBytes = head.getBytes(ISO_8859_1);
    if (length <= SMALL_BYTES) {
      byte[] whole = Arrays.copyOf(headBytes, headBytes.length + length);
      System.arraycopy(body, 0, whole, headBytes.length, length);
      out.write(whole);
      return;
    }
    writeDeadlineNanos = System.nanoTime() + stallMillis * 1_000_000L;
    WATCHDOG.watch(this);
    try {
      out.write(headBytes);
      for (int sent = 0, slice; sent < length; sent += slice) {
        slice = Math.min(SLICE_BYTES, length - sent);
        out.write(body, sent, slice);
        sentBytes.addAndGet(slice);
        writeDeadlineNanos = System.nanoTime() + stallMillis * 1_000_000L;
      }
    } catch (IOException e) {
      throw writeStalled ? new SocketTimeoutException("Write timed out") : e;
    } finally {
      WATCHDOG.forget(this);
    }
  }

  void closeIfWriteStalled() {
    if (System.nanoTime() - writeDeadlineNanos > 0) {
      writeStalled = true;
      close();
    }
  }

  void setReadTimeout(long millis) throws IOException {
    socket.setSoTimeout((int) Math.min(millis, Integer.MAX_VALUE));
  }

  /** Waits for the next byte or the end, and returns false if neither came in time. */
  boolean awaitByte(long millis) throws IOException {
    int usual = socket.getSoTimeout();
    setReadTimeout(Math.min(millis, usual));
    try {
      in.await();
      return true;
    } catch (SocketTimeoutException late) {
      return false;
    } finally {
      socket.setSoTimeout(usual);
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

  void close() {
    try {
      socket.close();
    } catch (IOException ignored) {
      // The descriptor is released either way.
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
