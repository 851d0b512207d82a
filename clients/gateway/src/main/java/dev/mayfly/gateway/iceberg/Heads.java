package dev.mayfly.gateway.iceberg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.Parallel;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.http.Response;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.storage.BucketKey;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.tables.commit.ViewProperties;
import dev.mayfly.tables.metadata.RecentHistory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** Answers with a table's head, and its {@link RecentHistory}. Thread-safe. */
final class Heads {
  private static final int MOST_BYTES = 48 << 20;
  private static final int SMALL_BYTES = 1 << 20;

  /** How many times its size JSON takes while it is parsed. */
  private static final int PARSED = 6;

  /** Memory for the heads that are being read. A user holds, or waits for, only a share of it. */
  private record Lane(Semaphore memory, int share, Map<String, Semaphore> shares) {
    Lane(int share, int users) {
      this(new Semaphore(share * users, true), share, new ConcurrentHashMap<>());
    }

    byte[] holding(String user, int bytes, Parallel.Call<byte[]> read)
        throws IOException, InterruptedException {
      Semaphore own = shares.computeIfAbsent(user, _ -> new Semaphore(share, true));
      own.acquire(bytes);
      try {
        memory.acquire(bytes);
        try {
          return read.run();
        } finally {
          memory.release(bytes);
        }
      } finally {
        own.release(bytes);
      }
    }
  }

  /**
   * A materialized view has a part for each file that it read, which may be behind another's view.
   */
  private static final Pattern STORED_PARTS =
      Pattern.compile(
          "(\"(?:%s|%s)\"\\s*:\\s*\")[^\"]*+"
              .formatted(
                  Pattern.quote(ViewProperties.INDEX), Pattern.quote(ViewProperties.OBJECTS)));

  private final Lane small = new Lane(SMALL_BYTES, 32);
  private final Lane large = new Lane(MOST_BYTES, 2);
  private final ObjectStore store;
  private final String bucket;

  Heads(ObjectStore store, String bucket) {
    this.store = store;
    this.bucket = bucket;
  }

  /** No job pins the head, so it may expire or be dropped before it is read. */
  Response loadCurrent(String user, boolean trusted, Parallel.Call<Head> current)
      throws IOException, InterruptedException {
    try {
      return load(user, current.run(), trusted);
    } catch (RestError perhapsExpired) {
      return load(user, current.run(), trusted);
    }
  }

  private Response load(String user, Head head, boolean trusted)
      throws IOException, InterruptedException {
    if (head.size() > MOST_BYTES) {
      throw unusable(head, "has over " + (MOST_BYTES >> 20) + " MiB; expire some snapshots");
    }
    byte[] stored =
        (head.size() <= SMALL_BYTES ? small : large)
            .holding(user, (int) head.size(), () -> read(head, trusted));
    long more = RecentHistory.bytesFor(stored);
    return Response.json(
        200,
        more == 0
            ? stored
            : large.holding(
                user,
                (int) Math.min(MOST_BYTES, PARSED * (stored.length + more)),
                () -> withHistory(stored)));
  }

  /** A lost archive must not keep anyone from the current rows. */
  private byte[] withHistory(byte[] stored) throws IOException {
    try {
      return RecentHistory.addedTo(
          stored,
          (file, offset, length) -> store.read(file.key(), offset, length, null),
          Instant.now());
    } catch (BadInputException damaged) {
      return stored;
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof NoSuchObjectException
          || e.getCause() instanceof ObjectChangedException) {
        return stored;
      }
      throw new IOException(e.getMessage(), e);
    }
  }

  private byte[] read(Head head, boolean trusted) throws IOException {
    int size = (int) head.size();
    byte[] front =
        "{\"metadata-location\":%s,\"metadata\":"
            .formatted(Json.MAPPER.writeValueAsString(new BucketKey(bucket, head.key()).toString()))
            .getBytes(UTF_8);
    try (InputStream in = store.read(head.key(), 0, size, null)) {
      byte[] body = Arrays.copyOf(front, front.length + size + 1);
      CRC32C crc = new CRC32C();
      crc.update(body, front.length, in.readNBytes(body, front.length, size));
      if ((int) crc.getValue() != head.crc32c()) {
        throw unusable(head, "is damaged: it fails its checksum");
      }
      body[body.length - 1] = '}';
      return (trusted
          ? body
          : STORED_PARTS
              .matcher(new String(body, ISO_8859_1))
              .replaceAll("$1")
              .getBytes(ISO_8859_1));
    } catch (NoSuchObjectException | ObjectChangedException e) {
      throw unusable(head, "is missing or cut short");
    }
  }

  private static RestError unusable(Head head, String problem) {
    return new RestError(
        500, "ServiceFailureException", "The table's metadata file " + head.key() + " " + problem);
  }
}
