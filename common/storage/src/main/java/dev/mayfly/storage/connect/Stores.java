package dev.mayfly.storage.connect;

import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.minio.MinioStore;
import dev.mayfly.storage.s3.S3Store;
import dev.mayfly.storage.s3.S3Transport;

/** The one way to a bucket. Opening a store makes no connection. */
public final class Stores {
  private Stores() {}

  public static RemoteStore open(StorageSettings settings) {
    return open(settings, RetryLimits.DEFAULT);
  }

  public static RemoteStore open(StorageSettings settings, RetryLimits limits) {
    return settings.kind().isTrusted()
        ? new S3Store(new S3Transport(settings, limits))
        : MinioStore.open(settings, limits);
  }

  /** The store that this process's environment describes. */
  public static RemoteStore fromEnvironment() {
    return open(StorageSettings.fromEnvironment(System.getenv()));
  }
}
