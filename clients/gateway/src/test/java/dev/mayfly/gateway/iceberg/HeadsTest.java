package dev.mayfly.gateway.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.http.Response;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.storage.MemoryStore;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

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
        heads.loadCurrent(List.of(emptyObjectAt("old"), emptyObjectAt("new")).iterator()::next);

    assertThat(((Response.Bytes) response.body()).bytes())
        .asString(UTF_8)
        .isEqualTo("{\"metadata-location\":\"s3://lake/new\",\"metadata\":{}}");
  }

  @Test
  void aDamagedHeadIsNotServed() throws Exception {
    store.put("head", "[]".getBytes(UTF_8));

    assertThatThrownBy(() -> heads.loadCurrent(() -> emptyObjectAt("head")))
        .hasMessageContaining("fails its checksum");
  }
}
