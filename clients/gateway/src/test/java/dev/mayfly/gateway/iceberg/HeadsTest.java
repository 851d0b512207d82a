package dev.mayfly.gateway.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.http.Response;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeadsTest {
  private final MemoryStore store = new MemoryStore();
  private final Heads heads = new Heads(store, "lake");

  private static Head emptyObjectAt(String key) {
    CRC32C crc = new CRC32C();
    crc.update("{}".getBytes(UTF_8));
    return new Head(key, 2, (int) crc.getValue());
  }

  @Test
  void aHeadThatHasExpiredIsLookedUpAgain() throws Exception {
    store.put("new", "{}".getBytes(UTF_8));

    Response response =
        heads.loadCurrent(
            "ana", true, List.of(emptyObjectAt("old"), emptyObjectAt("new")).iterator()::next);

    assertThat(((Response.Bytes) response.body()).bytes())
        .asString(UTF_8)
        .isEqualTo("{\"metadata-location\":\"s3://lake/new\",\"metadata\":{}}");
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 48})
  @Timeout(120)
  void oneUsersSlowHeadsLeaveRoomForOthers(int megabytes) throws Exception {
    store.put("head", "{}".getBytes(UTF_8));
    var storageAnswers = new CompletableFuture<Void>();
    var shared =
        new Heads(
            new ForwardingStore(store) {
              @Override
              public InputStream read(String key, long offset, long length, String etag)
                  throws IOException {
                if (key.equals("slow")) {
                  storageAnswers.join();
                }
                return store.read(key, offset, length, etag);
              }
            },
            "lake");
    try {
      for (int count = 0; count < 10; count++) {
        Thread reader =
            Thread.startVirtualThread(
                new FutureTask<>(
                    () ->
                        shared.loadCurrent(
                            "ana", false, () -> new Head("slow", megabytes << 20, 0))));
        while (reader.getState() != Thread.State.WAITING) {
          Thread.sleep(1);
        }
      }
      assertThat(shared.loadCurrent("bo", false, () -> emptyObjectAt("head")).status())
          .isEqualTo(200);
      assertThatThrownBy(() -> shared.loadCurrent("bo", false, () -> new Head("gone", 48 << 20, 0)))
          .hasMessageContaining("is missing");
    } finally {
      storageAnswers.complete(null);
    }
  }

  /** Stores a part of a history that has one snapshot, and returns its location. */
  private String archiveOf(int id, Duration age, int padding) throws IOException {
    byte[] bytes = ("{" + historyOf(id, age) + " ".repeat(padding) + "}").getBytes(UTF_8);
    String key = "%d.%d.%08x.json".formatted(id, bytes.length, Hashes.crc32c(bytes));
    store.put(key, bytes);
    return "s3://lake/" + key;
  }

  private static String historyOf(int id, Duration age) {
    String entry =
        "[{'snapshot-id':%d,'timestamp-ms':%d}]"
            .formatted(id, Instant.now().minus(age).toEpochMilli());
    return ("'snapshots':" + entry + ",'snapshot-log':" + entry).replace('\'', '"');
  }

  private List<Integer> servedWith(String... archives) throws Exception {
    String properties =
        "'properties':{'mayfly.history':'%s'}".formatted(String.join(" ", archives));
    byte[] head =
        ("{" + historyOf(9, Duration.ZERO) + "," + properties.replace('\'', '"') + "}")
            .getBytes(UTF_8);
    store.put("head", head);
    Response answer =
        heads.loadCurrent(
            "ana", false, () -> new Head("head", head.length, (int) Hashes.crc32c(head)));
    var table = Json.MAPPER.readTree(((Response.Bytes) answer.body()).bytes()).path("metadata");
    assertThat(table.path("snapshot-log")).isEqualTo(table.path("snapshots"));
    return table
        .path("snapshots")
        .valueStream()
        .map(each -> each.path("snapshot-id").asInt())
        .toList();
  }

  @Test
  void aHeadIsServedWithAWeekOfItsArchivedSnapshotsIfThoseFit() throws Exception {
    String older = archiveOf(1, Duration.ofDays(9), 0);
    String current = archiveOf(2, Duration.ofDays(8), 0);
    String recent = archiveOf(4, Duration.ofDays(1), 0);

    assertThat(servedWith(older, current, recent)).containsExactly(2, 4, 9);
    assertThat(servedWith(current, archiveOf(3, Duration.ofDays(2), 8 << 20), recent))
        .containsExactly(4, 9);
    store.delete(List.of(recent.substring("s3://lake/".length())));
    assertThat(servedWith(current, recent)).containsExactly(9);
  }

  @Test
  void aDamagedHeadIsNotServed() throws Exception {
    store.put("head", "[]".getBytes(UTF_8));

    assertThatThrownBy(() -> heads.loadCurrent("ana", true, () -> emptyObjectAt("head")))
        .hasMessageContaining("fails its checksum");
  }
}
