package dev.mayfly.storage.minio;

import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.s3.AtOnce;
import dev.mayfly.storage.s3.S3Request;
import dev.mayfly.storage.s3.S3Transport;
import dev.mayfly.storage.s3.S3Upload;
import dev.mayfly.storage.s3.Xml;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * Knows which of a store's nodes are silent, and has MinIO's other nodes give up on those.
 *
 * <p>The kernel of a frozen process goes on accepting bytes, so its peers count its disk as there.
 * They wait 30 s for it in each read, and for good in each large write. But once a connection's
 * buffers have been full for {@code MINIO_CONN_USER_TIMEOUT}, a peer leaves that disk out until it
 * answers again. So each peer is sent a part that is large enough to fill them, and is then
 * discarded. Thread-safe.
 */
public final class NodeWatch implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(5);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);

  /** MinIO takes up to 30 s to give up on a peer's small requests, and no write begins sooner. */
  private static final RetryLimits PATIENT = new RetryLimits(Duration.ofSeconds(40), Duration.ZERO);

  /** A disk gets a third more than this, or up to twice as much, and MinIO's buffers hold 4 MiB. */
  private static final int BYTES_PER_NODE = 4 << 20;

  private static final int LARGEST_SET = 16;

  private final StorageSettings settings;
  private final BooleanSupplier wanted;
  private final List<Thread> threads = new ArrayList<>();
  private volatile List<String> silent = List.of();

  private NodeWatch(StorageSettings settings, BooleanSupplier wanted) {
    this.settings = settings;
    this.wanted = wanted;
  }

  /** Watches whenever it is wanted, until it is closed. One watch for each store is enough. */
  public static NodeWatch start(StorageSettings settings, BooleanSupplier wanted) {
    NodeWatch watch = new NodeWatch(settings, wanted);
    if (settings.endpoints().size() > 1) {
      Thread.Builder daemon = Thread.ofPlatform().name("storage-nodes").daemon();
      watch.threads.add(daemon.start(watch::probe));
      if (!settings.kind().isTrusted()) {
        watch.threads.add(daemon.start(watch::press));
      }
    }
    return watch;
  }

  /** The endpoints that neither answer nor refuse, while some other does. */
  public List<String> silent() {
    return silent;
  }

  private void probe() {
    S3Transport transport = new S3Transport(settings, PATIENT);
    try {
      List<String> before = List.of();
      while (pause(PERIOD)) {
        List<String> now = wanted.getAsBoolean() ? transport.silentEndpoints() : List.of();
        // A busy machine may miss one round, and if all are silent the fault may be this one's.
        silent =
            now.size() == transport.nodes()
                ? List.of()
                : now.stream().filter(before::contains).toList();
        before = now;
      }
    } catch (IOException interrupted) {
      // It has been closed.
    } finally {
      transport.close();
    }
  }

  /** Each round has a new key and other peers, since a large store has several erasure sets. */
  private void press() {
    List<String> pressed = List.of();
    Duration gap = FIRST_PAUSE;
    long dueNanos = 0;
    while (pause(PERIOD)) {
      List<String> now = silent;
      boolean isNew = !pressed.containsAll(now);
      pressed = now;
      if (isNew || (!now.isEmpty() && System.nanoTime() - dueNanos >= 0)) {
        gap = isNew ? FIRST_PAUSE : Collections.min(List.of(gap.multipliedBy(2), LONGEST_PAUSE));
        pressPeersOf(now);
        dueNanos = System.nanoTime() + gap.toNanos();
      }
    }
  }

  private void pressPeersOf(List<String> frozen) {
    List<String> peers = new ArrayList<>(settings.endpoints().stream().map(URI::toString).toList());
    byte[] part = new byte[BYTES_PER_NODE * Math.min(peers.size(), LARGEST_SET)];
    peers.removeAll(frozen);
    Collections.shuffle(peers);
    try {
      var _ =
          AtOnce.failing(
              peers.subList(0, Math.min(peers.size(), LARGEST_SET)),
              peer -> sendAndDiscard(peer, part));
    } catch (IOException interrupted) {
      // It has been closed.
    }
  }

  /** Returns whether the peer took it. The next round tries again anyway. */
  private boolean sendAndDiscard(String peer, byte[] part) {
    S3Transport transport = new S3Transport(settings.withEndpoint(URI.create(peer)), PATIENT);
    String key = "_mayfly/quorum-" + UUID.randomUUID();
    try {
      S3Request begin = new S3Request("POST", key).parameter("uploads", "");
      String id = Xml.required(transport.call(begin).text(), "UploadId");
      try {
        S3Request send = new S3Request("PUT", key).parameter("partNumber", "1");
        transport.call(send.parameter("uploadId", id).filler(part));
      } finally {
        S3Upload.abort(transport, key, id);
      }
      return true;
    } catch (IOException failed) {
      return false;
    } finally {
      transport.close();
    }
  }

  /** False once it has been closed. */
  private static boolean pause(Duration duration) {
    try {
      Thread.sleep(duration);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
