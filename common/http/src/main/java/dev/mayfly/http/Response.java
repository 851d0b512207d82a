package dev.mayfly.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.http.Frames;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/** An answer. The server adds its length, and leaves out the body when answering a HEAD. */
public record Response(int status, Map<String, String> headers, Body body) {
  /** What follows the headers. */
  public sealed interface Body {
    long length();
  }

  /** A body in memory. */
  public record Bytes(byte[] bytes) implements Body {
    @Override
    public long length() {
      return bytes.length;
    }
  }

  /**
   * Part of a file, sent without copying unless it is framed or TLS is on. The server closes the
   * file.
   *
   * @param size how many of the file's bytes
   * @param frameBytes how many go in each of its {@link Frames}, or zero if it has none
   * @param sent hears of each count of the file's bytes that leaves
   * @param check is asked about the bytes that are copied, before they leave
   */
  public record FileRange(
      FileChannel file, long offset, long size, int frameBytes, LongConsumer sent, Check check)
      implements Body {
    /** Cuts a reply off by throwing. */
    public interface Check {
      void require(long from, long to) throws IOException;
    }

    public FileRange(FileChannel file, long offset, long size, int frameBytes) {
      this(file, offset, size, frameBytes, _ -> {}, (_, _) -> {});
    }

    @Override
    public long length() {
      return framed() ? Frames.lengthOf(size, frameBytes) : size;
    }

    boolean framed() {
      return frameBytes > 0;
    }
  }

  /** Part of a file that is sent no faster than a rate. */
  public record Paced(FileRange range, double bytesPerSecond) implements Body {
    @Override
    public long length() {
      return range.length();
    }
  }

  /** Declares a length but sends only {@code sent}: the answer to a HEAD, or an injected stall. */
  public record Partial(long length, Body sent) implements Body {}

  public static Response empty(int status) {
    return new Response(status, Map.of(), new Bytes(new byte[0]));
  }

  public static Response of(int status, String contentType, byte[] body) {
    return new Response(status, Map.of("Content-Type", contentType), new Bytes(body));
  }

  public static Response text(int status, String text) {
    return of(status, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  public static Response json(int status, byte[] json) {
    return of(status, "application/json", json);
  }

  public Response withHeader(String name, String value) {
    Map<String, String> all = new LinkedHashMap<>(headers);
    all.put(name, value);
    return new Response(status, all, body);
  }
}
