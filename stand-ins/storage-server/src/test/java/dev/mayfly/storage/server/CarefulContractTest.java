package dev.mayfly.storage.server;

import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The contract on the bundled store, for a cluster whose settings name no kind of store. */
class CarefulContractTest extends StoreContract {
  @TempDir static Path folder;
  static StorageServer server;
  static RemoteStore store;

  @BeforeAll
  static void start() throws IOException {
    server = Fixtures.server(folder, "{}");
    store = Stores.open(Fixtures.settings(server.uri()).withKind(StoreKind.MINIO));
  }

  @AfterAll
  static void stop() throws IOException {
    store.close();
    server.close();
  }

  @Override
  ObjectStore store() {
    return store;
  }
}
