package dev.mayfly.storage.server;

import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.S3Store;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract on one MinIO node with four disks. */
class MinioContractTest extends StoreContract {
  @TempDir static Path folder;
  static Minio minio;
  static S3Store store;

  @BeforeAll
  static void start() throws IOException {
    minio = new Minio(folder);
    store = minio.startAll(1);
  }

  @AfterAll
  static void stop() throws InterruptedException {
    minio.stopAll();
  }

  @Override
  ObjectStore store() {
    return store;
  }

  @Test
  void abortingRemovesOnlyThePartsUnderThePrefix() throws IOException {
    checkThatAbortingRemovesOnlyThePartsUnderThePrefix();
  }

  @Test
  void survivesAKillAndAnEmptiedDisk() throws Exception {
    Minio.writeAndCheck(store, "emptied/", 0, 8);
    minio.killAndEmpty(0);
    minio.start(0);
    Minio.writeAndCheck(store, "emptied/", 8, 16);
  }
}
