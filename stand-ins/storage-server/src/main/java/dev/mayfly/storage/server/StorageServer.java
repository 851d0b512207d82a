package dev.mayfly.storage.server;

import dev.mayfly.http.HttpServer;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.server.disk.DataFolder;
import dev.mayfly.storage.server.faults.FaultInjector;
import dev.mayfly.storage.server.faults.FaultProfile;
import dev.mayfly.storage.server.s3.S3Handler;
import dev.mayfly.storage.server.s3.Statistics;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running store. */
public final class StorageServer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StorageServer.class);
  private static final int SWEEP_SECONDS = 5;

  /** Many syncs at once let the file system serve them with one journal commit. */
  private static final int DISK_THREADS = 32;

  /** Beyond this, requests that need the disk are answered with 503 SlowDown. */
  private static final int MAX_WAITING_FOR_DISK = 8_192;

  private static final int MAX_NETWORK_THREADS = 16;

  private final DataFolder data;
  private final ThreadPoolExecutor diskThreads;
  private final S3Handler handler;
  private final HttpServer http;
  private final ScheduledExecutorService sweeper =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("storage-sweep").daemon().factory());

  private StorageServer(
      DataFolder data, Credentials credentials, HttpServer.Options options, FaultInjector faults)
      throws IOException {
    this.data = data;
    diskThreads =
        new ThreadPoolExecutor(
            DISK_THREADS,
            DISK_THREADS,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_WAITING_FOR_DISK),
            Thread.ofPlatform().name("storage-disk-", 1).factory());
    diskThreads.allowCoreThreadTimeOut(true);
    handler = new S3Handler(data, credentials, faults, diskThreads);
    http = HttpServer.start(options, handler);
    var _ = sweeper.scheduleWithFixedDelay(this::sweep, 0, SWEEP_SECONDS, TimeUnit.SECONDS);
  }

  private void sweep() {
    try {
      data.endAbandonedUploads();
    } catch (IOException e) {
      LOG.warn("An abandoned upload stays until the next start: {}", e.toString());
    }
  }

  /** Listening options with as many network threads as this machine warrants. */
  public static HttpServer.Options options(String bind, int port) {
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_NETWORK_THREADS);
    return HttpServer.Options.of("storage", bind, port).withThreads(threads);
  }

  /** Starts a store with no faults on a free loopback port. */
  public static StorageServer start(Path folder, Credentials credentials) throws IOException {
    return start(folder, credentials, options("127.0.0.1", 0), FaultProfile.NONE, 0);
  }

  public static StorageServer start(
      Path folder,
      Credentials credentials,
      HttpServer.Options options,
      FaultProfile profile,
      long seed)
      throws IOException {
    return start(folder, credentials, options, new FaultInjector(profile, null, seed));
  }

  public static StorageServer start(
      Path folder, Credentials credentials, HttpServer.Options options, FaultInjector faults)
      throws IOException {
    DataFolder data = new DataFolder(folder);
    try {
      return new StorageServer(data, credentials, options, faults);
    } catch (IOException | RuntimeException e) {
      data.close();
      throw e;
    }
  }

  public URI uri() {
    return http.uri();
  }

  /** Creates a bucket, unless it exists. */
  public void createBucket(String name) throws IOException {
    data.createBucket(name);
  }

  public Statistics statistics() {
    return handler.statistics();
  }

  @Override
  public void close() throws IOException {
    http.close();
    diskThreads.close();
    sweeper.close();
    data.close();
  }
}
