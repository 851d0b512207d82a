package dev.mayfly.gateway.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.Parallel;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.http.Response;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.storage.BucketKey;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;

/** Answers with a table's head as it is stored. Thread-safe. */
final class Heads {
  /** For all the heads that are being read. Further requests wait their turn. */
  private static final int MOST_BYTES = 48 << 20;

  private final Semaphore memory = new Semaphore(MOST_BYTES, true);
  private final ObjectStore store;
  private final String bucket;

  Heads(ObjectStore store, String bucket) {
    this.store = store;
    this.bucket = bucket;
  }

  /** No job pins the head, so it may expire or be dropped before it is read. */
  Response loadCurrent(Parallel.Call<Head> current) throws IOException, InterruptedException {
    try {
      return load(current.run());
    } catch (RestError perhapsExpired) {
      return load(current.run());
    }
  }

  private Response load(Head head) throws IOException, InterruptedException {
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
      return Response.json(200, body);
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
