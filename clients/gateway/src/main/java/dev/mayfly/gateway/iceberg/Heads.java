package dev.mayfly.gateway.iceberg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.Parallel;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.http.Response;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.storage.BucketKey;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.tables.commit.ViewProperties;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** Answers with a table's head as it is stored. Thread-safe. */
final class Heads {
  /** For all the heads that are being read. Further requests wait their turn. */
  private static final int MOST_BYTES = 48 << 20;

  /**
   * A materialized view has a part for each file that it read, which may be behind another's view.
   */
  private static final Pattern STORED_PARTS =
      Pattern.compile(
          "(\"(?:%s|%s)\"\\s*:\\s*\")[^\"]*+"
              .formatted(
                  Pattern.quote(ViewProperties.INDEX), Pattern.quote(ViewProperties.OBJECTS)));

  private final Semaphore memory = new Semaphore(MOST_BYTES, true);
  private final Map<String, Semaphore> turns = new ConcurrentHashMap<>();
  private final ObjectStore store;
  private final String bucket;

  Heads(ObjectStore store, String bucket) {
    this.store = store;
    this.bucket = bucket;
  }

  /** No job pins the head, so it may expire or be dropped before it is read. */
  Response loadCurrent(String user, boolean trusted, Parallel.Call<Head> current)
      throws IOException, InterruptedException {
    // With two places each in the queue for memory, no user can fill it.
    Semaphore turn = turns.computeIfAbsent(user, _ -> new Semaphore(2, true));
    turn.acquire();
    try {
      return load(current.run(), trusted);
    } catch (RestError perhapsExpired) {
      return load(current.run(), trusted);
    } finally {
      turn.release();
    }
  }

  private Response load(Head head, boolean trusted) throws IOException, InterruptedException {
    if (head.size() > MOST_BYTES) {
      throw unusable(head, "has over " + (MOST_BYTES >> 20) + " MiB; expire some snapshots");
    }
    int size = (int) head.size();
    byte[] front =
        "{\"metadata-location\":%s,\"metadata\":"
            .formatted(Json.MAPPER.writeValueAsString(new BucketKey(bucket, head.key()).toString()))
            .getBytes(UTF_8);
    memory.acquire(size);
    try (InputStream in = store.read(head.key(), 0, size, null)) {
      byte[] body = Arrays.copyOf(front, front.length + size + 1);
      CRC32C crc = new CRC32C();
      crc.update(body, front.length, in.readNBytes(body, front.length, size));
      if ((int) crc.getValue() != head.crc32c()) {
        throw unusable(head, "is damaged: it fails its checksum");
      }
      body[body.length - 1] = '}';
      return Response.json(
          200,
          trusted
              ? body
              : STORED_PARTS
                  .matcher(new String(body, ISO_8859_1))
                  .replaceAll("$1")
                  .getBytes(ISO_8859_1));
    } catch (NoSuchObjectException | ObjectChangedException e) {
      throw unusable(head, "is missing or cut short");
    } finally {
      memory.release(size);
    }
  }

  private static RestError unusable(Head head, String problem) {
    return new RestError(
        500, "ServiceFailureException", "The table's metadata file " + head.key() + " " + problem);
  }
}
