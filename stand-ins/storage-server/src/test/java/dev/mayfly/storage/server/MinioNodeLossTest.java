package dev.mayfly.storage.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What survives the loss of one of four MinIO nodes. */
@Timeout(300)
class MinioNodeLossTest {
  @TempDir Path folder;
  private Minio minio;
  private RemoteStore store;

  @BeforeEach
  void start() throws IOException {
    minio = new Minio(folder);
    store = minio.startAll(4);
    Minio.writeAndCheck(store, "", 0, 8);
  }

  @AfterEach
  void stop() throws InterruptedException {
    minio.stopAll();
  }

  /** The second node keeps track of the walks of the whole bucket. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNodeIsKilledAndComesBackEmpty(int node) throws Exception {
    minio.killAndEmpty(node);
    Minio.writeAndCheck(store, "", 8, 16);
    minio.start(node);
    try (var emptied = Stores.open(Fixtures.settings(minio.endpoints.get(node)))) {
      emptied.ensureBucket();
    }
    Minio.writeAndCheck(store, "", 16, 24);
  }

  /** One process has no such fault: it takes disks that are reached over the network. */
  @Test
  void aWriteThatIsCutOffNeverUndoesItsTwin() throws Exception {
    RacingWrites.Outcome outcome = RacingWrites.run(store, 1500);
    assertThat(outcome.lost()).isEmpty();
    assertThat(outcome.cutOff()).isPositive();
  }
}
