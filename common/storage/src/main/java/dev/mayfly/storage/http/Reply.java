package dev.mayfly.storage.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** An HTTP response whose body is still on the wire. Closing it frees or ends the connection. */
public final class Reply implements Closeable {
  private static final int MAX_HEADERS = 200;
  private static final int MAX_TEXT_BYTES = 32 << 20;

  public final Endpoint endpoint;
  public final int status;
  public final HttpConnection connection;
  private final Map<String, String> headers = new HashMap<>();
  private final boolean chunked;
  private final boolean endsAtClose;

  /** Unread bytes of the body, or of its current chunk. */
  private long remaining;

  private boolean ended;
  private boolean closed;

  /** Reads the status line and the headers. */
  public Reply(Endpoint endpoint, HttpConnection connection, boolean toHead) throws IOException {
    this.endpoint = endpoint;
    this.connection = connection;
    String first = connection.readLine();
    if (!first.startsWith("HTTP/1.") || first.length() < 12) {
      throw new IOException("the reply is not HTTP");
    }
    status = (int) number(first.substring(9, 12), 10);
    readHeaders();
    boolean bodiless = toHead || status == 204 || status == 304;
    chunked = !bodiless && header("transfer-encoding").equalsIgnoreCase("chunked");
    endsAtClose = !bodiless && !chunked && !headers.containsKey("content-length");
    remaining = bodiless || chunked ? 0 : endsAtClose ? Long.MAX_VALUE : contentLength();
    ended = !chunked && remaining == 0;
  }

  /** A header's value by its lower-case name, or "". */
  public String header(String name) {
    return headers.getOrDefault(name, "");
  }

  public long contentLength() throws IOException {
    return number(header("content-length"), 10);
  }

  /** Reads as a stream does, but a body that was cut short is an error rather than an end. */
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (chunked && remaining == 0 && !ended) {
      nextChunk();
    }
    if (ended) {
      return -1;
    }
    int count = connection.read(bytes, offset, (int) Math.min(length, remaining));
    if (count >= 0) {
      remaining -= count;
      ended = !chunked && remaining == 0;
    } else if (!endsAtClose) {
      throw new EOFException("the connection was closed in mid-reply");
    }
    return count;
  }

  public String text() throws IOException {
    byte[] bytes = new byte[1024];
    int length = 0;
    for (int count; (count = read(bytes, length, bytes.length - length)) >= 0; ) {
      length += count;
      if (length == MAX_TEXT_BYTES) {
        throw new IOException("the reply is longer than " + MAX_TEXT_BYTES + " bytes");
      } else if (length == bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * length);
      }
    }
    String expected = header(Frames.BODY_CHECKSUM);
    if (length > 0
        && !expected.isEmpty()
        && !expected.equals(
            Integer.toHexString(Frames.checksum(ByteBuffer.wrap(bytes, 0, length))))) {
      throw new IOException("the reply was damaged on the way");
    }
    return new String(bytes, 0, length, UTF_8);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      if (ended && !header("connection").equalsIgnoreCase("close")) {
        endpoint.release(connection);
      } else {
        connection.close();
      }
    }
  }

  public static long number(String text, int radix) throws IOException {
    try {
      long number = Long.parseLong(text, radix);
      if (number >= 0) {
        return number;
      }
    } catch (NumberFormatException e) {
      throw new IOException("the reply has '" + text + "' where a number belongs", e);
    }
    throw new IOException("the reply has the negative size " + text);
  }

  private void nextChunk() throws IOException {
    String line = connection.readLine();
    if (line.isEmpty()) {
      line = connection.readLine();
    }
    remaining = number(line.split(";", 2)[0].strip(), 16);
    if (remaining == 0) {
      readHeaders();
      ended = true;
    }
  }

  private void readHeaders() throws IOException {
    int count = 0;
    for (String line = connection.readLine(); !line.isEmpty(); line = connection.readLine()) {
      int colon = line.indexOf(':');
      if (colon < 0 || ++count > MAX_HEADERS) {
        throw new IOException("the reply's headers are malformed");
      }
      headers.put(
          line.substring(0, colon).toLowerCase(Locale.ROOT), line.substring(colon + 1).strip());
    }
  }
}
