package dev.mayfly.gateway.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.http.Response;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import java.io.IOException;
import java.io.InputStream;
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

  @Test
  void aDamagedHeadIsNotServed() throws Exception {
    store.put("head", "[]".getBytes(UTF_8));

    assertThatThrownBy(() -> heads.loadCurrent("ana", true, () -> emptyObjectAt("head")))
        .hasMessageContaining("fails its checksum");
  }
}
