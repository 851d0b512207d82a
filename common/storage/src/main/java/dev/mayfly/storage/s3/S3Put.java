package dev.mayfly.storage.s3;

import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.http.Reply;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Stores an object in one request, without ever overwriting it with a copy of itself. Some stores
 * undo an overwrite whose connection closes by deleting the object, and so would lose what they had
 * acknowledged to an earlier try, a late request's twin, or another leader.
 */
final class S3Put {
  /** Marks an object as one call's, for when the reply that stored it is lost. */
  static final String MARK_HEADER = "x-amz-meta-mayfly-upload";

  private S3Put() {}

  static String newMark() {
    return Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  /** Returns the ETag. */
  static String send(S3Transport transport, String key, byte[] bytes, int length)
      throws IOException {
    return send(transport, new S3Request("PUT", key), bytes, length);
  }

  /** For a caller that counts the tries of a bare request. */
  static String send(S3Transport transport, S3Request create, byte[] bytes, int length)
      throws IOException {
    String key = create.key;
    String mark = newMark();
    create.data(bytes, length).header(S3Request.IF_ABSENT, "*").header(MARK_HEADER, mark);
    create.inquiry =
        new LateWrite.Inquiry(
            new S3Request("HEAD", key), found -> found.reply().header(MARK_HEADER).equals(mark));
    try {
      return transport.call(create).reply().header("etag");
    } catch (S3Exception e) {
      // A store that has no conditions says 501.
      if (e.status() != 412 && e.status() != 501) {
        throw e;
      }
    }
    Optional<String> same = etagIfSame(transport, key, mark, bytes, length);
    return same.isPresent() ? same.get() : replace(transport, key, bytes, length);
  }

  private static Optional<String> etagIfSame(
      S3Transport transport, String key, String mark, byte[] bytes, int length) throws IOException {
    Reply stored;
    try {
      stored = transport.call(new S3Request("HEAD", key)).reply();
    } catch (S3Exception e) {
      if (e.status() != 404) {
        throw e;
      }
      return Optional.empty();
    }
    String etag = stored.header("etag");
    if (stored.header(MARK_HEADER).equals(mark)) {
      return Optional.of(etag);
    } else if (stored.contentLength() != length) {
      return Optional.empty();
    }
    return etagIfHolds(transport, key, etag, bytes, length);
  }

  private static Optional<String> etagIfHolds(
      S3Transport transport, String key, @Nullable String etag, byte[] bytes, int length)
      throws IOException {
    try (var in = new ResumingRead(transport, key, 0, ResumingRead.WHOLE, etag)) {
      boolean same =
          in.remaining() == length
              && Arrays.equals(in.readNBytes(length), 0, length, bytes, 0, length);
      return same ? Optional.of(in.etag()) : Optional.empty();
    } catch (NoSuchObjectException | ObjectChangedException replaced) {
      return Optional.empty();
    }
  }

  /** Other bytes are there. A staged upload replaces them at most once, however it is retried. */
  private static String replace(S3Transport transport, String key, byte[] bytes, int length)
      throws IOException {
    try (S3Upload upload = new S3Upload(transport, key)) {
      upload.write(bytes, 0, length);
      upload.stage();
      return upload.commit();
    }
  }
}
