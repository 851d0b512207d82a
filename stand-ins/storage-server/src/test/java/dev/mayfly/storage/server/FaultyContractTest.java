package dev.mayfly.storage.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.server.faults.FaultProfile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The contract through 503s, stalls and lost replies. Late writes would rightly undo its deletes.
 */
class FaultyContractTest extends StoreContract {
  @TempDir static Path folder;
  static StorageServer server;
  static RemoteStore store;

  @BeforeAll
  static void start() throws IOException {
    server =
        Fixtures.server(
            folder.resolve("shared"),
            "{\"slowDown\":0.1,\"lostReply\":0.2,\"stall\":0.02,\"jitter\":\"1ms\"}");
    store =
        Stores.open(
            Fixtures.settings(server.uri()),
            new RetryLimits(Duration.ofMillis(300), Duration.ofMinutes(2)));
  }

  @AfterAll
  static void stop() throws IOException {
    store.close();
    server.close();
    assertThat(server.statistics().faults()).containsKeys("slowDown", "lostReply", "stall");
  }

  @Override
  ObjectStore store() {
    return store;
  }

  @Test
  void aReadResumesFromWhereItWasCutOrStalled() throws IOException {
    Path own = folder.resolve("reads");
    byte[] bytes = Fixtures.random(100_000);
    try (var sound = Fixtures.server(own, "{}");
        var writer = Stores.open(Fixtures.settings(sound.uri()))) {
      writer.put("k", bytes);
    }
    for (String fault : List.of("lostReply", "stall")) {
      try (var cutting = Fixtures.server(own, "{\"" + fault + "\":1}");
          var reader =
              Stores.open(
                  Fixtures.settings(cutting.uri()),
                  new RetryLimits(Duration.ofMillis(100), Duration.ofMinutes(1)));
          InputStream in = reader.read("k", 0, bytes.length, null)) {
        assertThat(in.readNBytes(90_000)).isEqualTo(Arrays.copyOf(bytes, 90_000));
        assertThat(cutting.statistics().faults().get(fault)).isGreaterThanOrEqualTo(4);
      }
    }
  }

  @Test
  void aLateWriteLandsAfterItsWriterGaveUp() throws Exception {
    try (var late =
            Fixtures.server(folder.resolve("late"), "{\"lateWrite\":1,\"lateBy\":\"300ms\"}");
        var client = Stores.open(Fixtures.settings(late.uri()), Fixtures.BRIEF)) {
      assertThatThrownBy(() -> client.put("k", new byte[] {9}))
          .hasMessageContaining("storage failed");
      while (client.head("k").isEmpty()) {
        Thread.sleep(20);
      }
      assertThat(client.get("k")).containsExactly(9);
    }
  }

  @Test
  void aLateTryOfAStagedUploadNeverUndoesALaterOne() throws Exception {
    try (var late =
            Fixtures.server(folder.resolve("again"), "{\"lateWrite\":0.3,\"lateBy\":\"300ms\"}");
        var client = Stores.open(Fixtures.settings(late.uri()))) {
      for (int i = 0; i < 60; i++) {
        try (ObjectStore.Upload upload = client.upload("k" + i / 3)) {
          // The third has the first one's bytes, and so its ETag.
          upload.write(i % 3 % 2);
          upload.stage();
          upload.commit();
        }
      }
      Thread.sleep(600);
      for (int key = 0; key < 20; key++) {
        assertThat(client.get("k" + key)).containsExactly(0);
      }
      assertThat(late.statistics().faults().get("lateWrite")).isGreaterThan(10);
    }
  }

  @Test
  void aWrongProfileNamesItsMistake() {
    assertThatThrownBy(() -> FaultProfile.parse("{\"slowdown\":0.1}"))
        .hasMessageContaining("slowdown");
    assertThatThrownBy(() -> FaultProfile.parse("{\"stall\":5}")).hasMessageContaining("0 to 1");
  }
}
