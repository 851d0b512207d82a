package dev.mayfly.storage.s3;

import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ReadDeniedException;
import dev.mayfly.storage.http.Frames;
import dev.mayfly.storage.http.ReadSpeeds;
import dev.mayfly.storage.http.Reply;
import dev.mayfly.storage.http.Retries;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A range of one version of an object. After a cut, a stall or a lag it asks for the rest, and each
 * byte of progress renews its budget of retries. Used by one thread.
 */
final class ResumingRead extends InputStream {
  /** As a length: the whole object, however long the first reply says it is. */
  static final long WHOLE = -1;

  /** MinIO cuts a reply at a block that it can't rebuild. So many cuts at one byte take 18 s. */
  private static final int CUTS_AT_DAMAGE = 20;

  private final S3Transport transport;
  private final String key;
  private final byte[] single = new byte[1];

  /**
   * Taking an outage for damage would fail a job if the object is its input, and not redo a task.
   */
  private final boolean mayInferDamage;

  private @Nullable String etag;
  private long position;
  private long remaining;
  private @Nullable Reply reply;
  private @Nullable Frames frames;
  private ReadSpeeds.@Nullable Meter speed;
  private boolean guarded;
  private boolean closed;

  /** Sends the first request, so that a missing or changed object is reported at once. */
  ResumingRead(S3Transport transport, String key, long offset, long length, @Nullable String etag)
      throws IOException {
    this.transport = transport;
    this.key = key;
    this.position = offset;
    this.remaining = length;
    this.etag = etag;
    this.mayInferDamage = etag == null;
    this.reply = open(transport.newRetries());
  }

  /** The version that is being read. */
  String etag() {
    return Objects.requireNonNull(etag);
  }

  long remaining() {
    return remaining;
  }

  /** Whether exactly {@code [from, to)} is left. */
  boolean covers(long from, long to) {
    return position == from && remaining == to - from;
  }

  /** Drops what lies before and after a part of its range. It is closed if that fails. */
  void narrowTo(long offset, long length) throws IOException {
    try {
      skipNBytes(offset - position);
    } catch (IOException e) {
      close();
      throw e;
    }
    remaining = length;
  }

  /** Whether damage to the latest reply on its way would be noticed here. */
  boolean isGuarded() {
    return guarded;
  }

  /** Those that the first reply carries. Ask before reading. */
  Optional<BlockChecksums> checksums() {
    return Optional.ofNullable(reply).flatMap(BlockChecksums::in);
  }

  @Override
  public int read() throws IOException {
    return read(single, 0, 1) < 0 ? -1 : single[0] & 0xFF;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    if (closed) {
      throw new IOException("the read of " + key + " is closed");
    } else if (length == 0 || remaining == 0) {
      return length == 0 ? 0 : -1;
    }
    Retries retries = null;
    int cuts = 0;
    while (true) {
      Reply source = reply;
      if (source == null) {
        retries = retries == null ? transport.newRetries() : retries;
        source = open(retries);
        reply = source;
      }
      try {
        long askedNanos = System.nanoTime();
        if ((frames == null || !frames.hasData()) && transport.isLate(source)) {
          leave(source);
          continue;
        }
        int most = (int) Math.min(length, remaining);
        int count =
            frames == null ? source.read(bytes, offset, most) : frames.read(bytes, offset, most);
        if (count != 0) {
          advance(count);
          if (Objects.requireNonNull(speed).lags(count, remaining, askedNanos, System.nanoTime())
              && transport.mayAskElsewhere()) {
            leave(source);
          }
          return count;
        }
      } catch (IOException e) {
        if (e instanceof SocketTimeoutException) {
          source.endpoint.lagged(source.connection);
        }
        release();
        cuts = e instanceof SocketTimeoutException ? 0 : cuts + 1;
        if (cuts == CUTS_AT_DAMAGE && mayInferDamage && !transport.kind.isTrusted()) {
          throw new DamagedObjectException(key, "every reply ends at offset " + position);
        }
        retries = retries == null ? transport.newRetries() : retries;
        Optional<String> culprit = cuts > 1 ? Optional.of(key) : Optional.empty();
        retries.afterFailure(source.endpoint, e, () -> culprit);
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    release();
  }

  private void advance(int count) throws EOFException {
    if (count < 0) {
      throw new EOFException("the reply ended early");
    }
    position += count;
    remaining -= count;
    if (remaining == 0) {
      release();
    }
  }

  private void leave(Reply lagging) {
    lagging.endpoint.lagged(lagging.connection);
    release();
  }

  private void release() {
    if (reply != null) {
      reply.close();
      reply = null;
    }
  }

  private Reply open(Retries retries) throws IOException {
    S3Request request = new S3Request("GET", key);
    if (remaining != WHOLE) {
      request.header("range", "bytes=" + position + "-" + (position + remaining - 1));
    }
    if (etag != null) {
      request.header("if-match", etag);
    }
    if (!transport.isSecure()) {
      request.header(Frames.HEADER, "wanted");
    }
    Reply opened;
    try {
      opened = transport.stream(request, retries);
    } catch (S3Exception e) {
      if (e.is("NoSuchKey")) {
        throw new NoSuchObjectException(key);
      }
      if (e.status() == DamagedObjectException.STATUS) {
        throw new DamagedObjectException(key, String.valueOf(e.getMessage()));
      }
      if (e.isDenial()) {
        throw new ReadDeniedException(String.valueOf(e.getMessage()));
      }
      throw e.status() == 412 || e.status() == 416 ? new ObjectChangedException(key) : e;
    }
    try {
      check(opened);
    } catch (IOException e) {
      opened.close();
      throw e;
    }
    return opened;
  }

  /** Trusts no server to honour Range or If-Match: the wrong bytes would be a wrong answer. */
  private void check(Reply opened) throws IOException {
    boolean placed =
        opened.status == 206
            ? opened.header("content-range").startsWith("bytes " + position + "-")
            : position == 0;
    if (!placed) {
      throw new IOException(
          opened.endpoint.uri + " sent another range of " + key + " than was asked");
    }
    String version = opened.header("etag");
    String framed = opened.header(Frames.HEADER);
    long length = framed.isEmpty() ? opened.contentLength() : Reply.number(framed, 10);
    if ((etag != null && !etag.equals(version)) || length < remaining) {
      throw new ObjectChangedException(key);
    }
    frames = framed.isEmpty() ? null : new Frames(opened, length);
    guarded = frames != null || opened.endpoint.isSecure();
    speed = transport.readSpeeds.meter(opened.connection.address(), System.nanoTime());
    etag = version;
    remaining = remaining == WHOLE ? length : remaining;
  }
}
